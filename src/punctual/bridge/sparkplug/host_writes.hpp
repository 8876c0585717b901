#pragma once

#include "punctual/bridge/sparkplug/metrics.hpp"
#include "punctual/bridge/write_queue.hpp"

namespace punctual::bridge::sparkplug {

/// Turns what hosts write to valves' metrics into commands. It does no I/O.
class HostWrites {
public:
    /// A broker that has stalled passes old commands on, and only their timestamps show that. This allows for the two
    /// machines' clocks.
    static constexpr Duration oldest = 2s;

    /// Sparkplug has no answer to a command, so `refuse` is told why one was not sent.
    HostWrites(WriteDispatcher& dispatcher, const PlantMetrics& metrics, std::function<void(std::string why)> refuse)
        : queue_(dispatcher), metrics_(metrics), refuse_(std::move(refuse)) {}

    /// Each valve is judged by itself, and a value that comes again begins its next command. Call `send` next.
    void take(const HostCommand& command, UtcTime today, const Reception& reception);
    /// Returns whether a command waits for its valve. If so, call it again shortly.
    bool send() { return queue_.send(); }

private:
    /// A valve's numbers, by their place in a command.
    using Written = std::map<std::size_t, std::optional<double>>;

    /// The valve and which of its values.
    [[nodiscard]] std::optional<std::pair<FlowId, std::size_t>> target_of(const Write& write) const;
    void add(FlowId valve, const Written& written, const Reception& reception);

    WriteQueue queue_;
    const PlantMetrics& metrics_;
    std::function<void(std::string)> refuse_;
};

}  // namespace punctual::bridge::sparkplug

#pragma once

#include "punctual/bridge/process_image.hpp"
#include "punctual/bridge/sparkplug/metrics.hpp"

namespace punctual::bridge::sparkplug {

/// Turns what hosts write to valves' metrics into commands. It does no I/O.
class HostWrites {
public:
    /// A broker that has stalled passes old commands on, and only their timestamps show that. This allows for the two
    /// machines' clocks.
    static constexpr Duration oldest = 2s;

    /// Sparkplug has no answer to a command, so `refuse` is told why one was not sent.
    HostWrites(ProcessImage& image, const PlantMetrics& metrics, std::function<void(std::string why)> refuse)
        : image_(image), metrics_(metrics), refuse_(std::move(refuse)) {}

    /// Each valve is judged by itself. Call `send` next.
    void take(const HostCommand& command, UtcTime today, const Reception& reception);
    /// Returns whether a command waits for its valve. If so, call it again shortly.
    bool send();

private:
    struct Waiting {
        Payload payload;
        Reception reception;
    };

    /// The valve and which of its values.
    [[nodiscard]] std::optional<std::pair<FlowId, std::size_t>> target_of(const Write& write) const;
    void refuse(FlowId valve, std::string_view why);

    ProcessImage& image_;
    const PlantMetrics& metrics_;
    std::function<void(std::string)> refuse_;
    std::map<FlowId, Waiting> waiting_;
};

}  // namespace punctual::bridge::sparkplug

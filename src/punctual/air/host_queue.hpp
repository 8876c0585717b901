#pragma once

#include <boost/circular_buffer.hpp>
#include <variant>

#include "punctual/air/air.hpp"
#include "punctual/air/layout.hpp"

namespace punctual {

struct Energy {
    Channel channel = lowest_channel;
    float dbm = 0;
};
using RadioEvent = std::variant<Reception, TransmitResult, Energy, WindowFailure>;

/// Events on their way from radios to hosts. A radio has at most its receive buffers and its answers in here.
class HostQueue {
public:
    HostQueue(const Layout& layout, Duration delay, AirListener& listener);

    [[nodiscard]] bool has_free_buffer(RadioId radio) const { return buffers_used_[radio] < receive_buffers; }
    void push(TrueTime now, RadioId radio, RadioEvent event);

    [[nodiscard]] TrueTime next() const { return queue_.empty() ? end_of_time : queue_.front().due; }
    /// The device of the event that has `ahead` others before it.
    [[nodiscard]] std::optional<std::size_t> upcoming(std::size_t ahead) const {
        return ahead < queue_.size() ? std::optional(queue_[ahead].place.device) : std::nullopt;
    }
    /// Takes the next event, and returns whether the listener was told of it.
    bool tell_next(TrueTime now);

    void set_paused(std::size_t device, bool paused, TrueTime now);
    /// Drops the device's events.
    void forget(std::size_t device);

private:
    static constexpr std::uint8_t receive_buffers = 4;
    static constexpr std::size_t roomy = 256;

    struct Entry {
        TrueTime due;
        RadioId radio = 0;
        RadioPlace place;
        RadioEvent event;
    };

    void make_room();

    const Layout& layout_;
    Duration delay_;
    AirListener& listener_;
    boost::circular_buffer<Entry> queue_;  ///< The delay is the same for all, so they are in order.
    std::vector<std::uint8_t> buffers_used_;
    std::vector<bool> paused_;
    std::vector<std::vector<Entry>> held_;  ///< For each device.
};

}  // namespace punctual

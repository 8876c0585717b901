#pragma once

#include <algorithm>
#include <span>

#include "punctual/mesh/old/frame/upkeep.hpp"

// A weak link may be faded on its receiver's own channel for seconds, and then nothing could ask for an appointment. So
// a node that another depends on listens out for it: for a moment in each round of its own uptime, and on another
// channel each time. The other knows that uptime from its hellos, and calls there.
namespace punctual::mesh::old {

/// How long a node waits on the channel that a visit names, and how long it listens out if the visit asks for that.
inline constexpr Duration meeting_time = 8ms;
inline constexpr Duration listening_out_life = 60s;

// These are for a frame that is handed to the radio at the receiver's `uptime`.
Channel call_channel(std::span<const Channel> band, Duration uptime);
/// Whether it may meet the receiver there, given what the two clocks may have drifted.
bool is_call_time(Duration uptime);
/// Until it is likeliest to.
Duration until_call(Duration uptime);

/// The receiver's half.
class CallEar {
public:
    struct Tuning {
        std::optional<Channel> channel;  ///< None while it is not away.
        Instant until = never;
    };

    /// Whether a visitor is about to send, on the channel that it named.
    [[nodiscard]] bool meets(Instant now) const { return now < meets_until_; }
    void on_visit(Instant now, Visit visit);
    void listen_out(Instant until) { listens_until_ = std::max(listens_until_, until); }
    [[nodiscard]] Tuning tuning(Instant now, std::span<const Channel> band, Duration uptime) const;

private:
    Channel meeting_ = 0;
    Instant meets_until_ = Instant::min();
    Instant listens_until_ = Instant::min();
};

}  // namespace punctual::mesh::old

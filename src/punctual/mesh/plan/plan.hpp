#pragma once

#include <optional>
#include <vector>

#include "punctual/core/few.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/mesh/plan/radio_id.hpp"
#include "punctual/mesh/plan/timing.hpp"

// A plan is data: when each node sends and listens in every cycle, to whom, and on which channel. The scheduler makes
// it and the slot runner follows it. No promise rests on it, so a stale or wrong one costs only share.
namespace punctual::mesh {

/// Some ticks of the cycle, which may reach over its end.
struct TickSpan {
    int start = 0;
    int length = 0;

    [[nodiscard]] bool holds(int tick) const { return (tick - start + 2 * cycle_ticks) % cycle_ticks < length; }
    [[nodiscard]] bool overlaps(TickSpan other) const {
        return length > 0 && other.length > 0 && (holds(other.start) || other.holds(start));
    }
};

/// A channel as one link uses it.
struct LinkChannel {
    Channel channel = 11;
    std::int8_t power_dbm = 0;
    /// The planned chance that a try is acknowledged, collisions included. The sender's measurements replace it.
    float success = 1;

    bool operator==(const LinkChannel&) const = default;
};

inline constexpr std::size_t most_appointment_channels = 4;

/// A slot that is reserved for one loaded upward link, as its sender holds it. Both ends begin on the first channel,
/// and each frame names the next cycle's.
struct Appointment {
    Tick start = 0;
    Tick length = 0;
    std::uint8_t far_radio = 0;
    Few<LinkChannel, most_appointment_channels> channels;
    /// From its end until a reading reaches a gateway, if no later try fails.
    Duration onward{};
    /// If not 0, the sender waits for polls, which may come from so many ticks before `start`. The slot is then only
    /// the last turn of that *span*, and `channels` are those of the span's phases.
    Tick early = 0;

    [[nodiscard]] bool is_polled() const { return early > 0; }
    bool operator==(const Appointment&) const = default;
};

/// The same slot as its receiver holds it.
struct IncomingAppointment {
    Address child{};
    Tick start = 0;
    Tick length = 0;
    std::uint8_t radio = 0;
    Few<Channel, most_appointment_channels> channels;
    Tick early = 0;

    [[nodiscard]] bool is_polled() const { return early > 0; }
    bool operator==(const IncomingAppointment&) const = default;
};

/// Polls begin at multiples of this, which is the time that a bare one takes with its child's turn to answer.
inline constexpr int poll_ticks = 10;
/// A gateway polls on one channel in each of so many parts of the cycle.
inline constexpr int poll_phases = 5;
constexpr int poll_phase(int tick) { return tick % cycle_ticks * poll_phases / cycle_ticks; }

/// All the time that an appointment takes of its sender.
constexpr TickSpan span_of(const auto& appointment) {
    return {(appointment.start - appointment.early + cycle_ticks) % cycle_ticks,
            appointment.early + appointment.length};
}

/// A receive window that a node opens in every cycle. It reserves no air, and several senders may share it.
struct Window {
    Tick start = 0;
    Channel channel = 11;
    std::uint8_t radio = 0;
    bool takes_readings = false;  ///< If so, its senders leave room for an acknowledgement with news.

    bool operator==(const Window&) const = default;
};

/// A neighbour's `Window`, as a sender holds it.
struct FarWindow {
    Tick start = 0;
    std::uint8_t radio = 0;  ///< The sender's own.
    std::uint8_t far_radio = 0;
    LinkChannel channel;
    /// The longest slot that touches no appointment of either end. It may be too short for any frame.
    Tick clear_length = 0;
    /// The longest that is allowed at a price: going down, a command pre-empts appointments; going up, a sender whose
    /// parent has failed uses the time of its own.
    Tick longest = 0;
    /// From `start` until a reading reaches a gateway, if no try fails. Zero going down.
    Duration onward{};

    bool operator==(const FarWindow&) const = default;
};

/// With so many windows beside its appointments, a link counts on them: a reading that has failed or come late goes on
/// in the same cycle. Fewer are only for overflow.
inline constexpr std::size_t ample_windows = 4;

/// A neighbour that a node may send to, for one purpose.
struct Link {
    enum class Use : std::uint8_t {
        parent,     ///< The planned way up.
        alternate,  ///< Another way up for leaves and overflow. It can't make a loop.
        rescue,     ///< A way up that avoids the parent, for when that has failed.
        down,       ///< For commands, and for parcels to a child.
    };

    Address neighbour{};
    std::optional<RadioGroup> gateway;  ///< If the neighbour is one.
    Use use = Use::parent;
    std::uint8_t hops = 0;                  ///< To a gateway, this link included. Zero going down.
    std::vector<Appointment> appointments;  ///< Only to the parent.
    std::vector<FarWindow> windows;

    bool operator==(const Link&) const = default;
};

/// Where a node passes one valve's commands. The valve's own device has none.
struct CommandRoute {
    struct Way {
        Address next{};         ///< A neighbour to which the node has a `down` link.
        std::uint8_t hops = 0;  ///< To the valve, that link included.

        bool operator==(const Way&) const = default;
    };

    FlowId flow{};
    Way way;
    /// Goes round `way.next`. It ends on a node that has a route of its own, so a command need not say that it took it.
    std::optional<Way> detour;

    bool operator==(const CommandRoute&) const = default;
};

/// As many as a device's plan can list. A valve that has no other relay then gets no route, and is refused.
inline constexpr std::size_t most_routes = 1023;

/// One device's or gateway's part of a plan. It needs nothing else to take its turns.
struct NodePlan {
    Address node{};
    std::vector<Link> links;  ///< A device's first is to its parent.
    std::vector<IncomingAppointment> incoming;
    std::vector<Window> windows;  ///< In the order of `start`, and at most `most_repeating_windows` for each radio.
    std::vector<CommandRoute> routes;
    std::int8_t ack_power_dbm = 0;

    bool operator==(const NodePlan&) const = default;
};

/// The parts of a region's gateways and of the devices that they can reach, in the order of `node`.
using Plan = std::vector<NodePlan>;

}  // namespace punctual::mesh

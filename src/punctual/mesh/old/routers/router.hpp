#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "punctual/core/evidence.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/old/admission/ration.hpp"
#include "punctual/mesh/old/backbone/place.hpp"
#include "punctual/mesh/old/graph/way.hpp"
#include "punctual/mesh/old/link/queue.hpp"

namespace punctual::mesh::old {

/// Of D, what a reading needs after a gateway has heard it.
inline constexpr Duration wired_time = 5ms;

/// What a router sees when it is asked something. There is always at least one way.
struct Outlook {
    Instant now;
    Direction direction = Direction::up;
    std::span<const Way> ways;
    std::span<const Queued> queue;
    bool gateway_died = false;  ///< There is recent news of it. Only `summarise` is told.
    bool is_valve = false;
    BackbonePlace place;
    Instant may_spill_at = Instant::min();
    Instant spills_rested_at = Instant::min();  ///< From then, it has all its tries by contention saved up.
    std::optional<Offered> offered;             ///< When a flow of readings is assessed.
};

/// A routing policy. The link layer does the rest: it finds the ways, packs frames, and tries until a message has been
/// acknowledged or has expired. Each node has one router, for both directions.
class Router {
public:
    virtual ~Router() = default;
    /// Whether commands with little time are passing, so that spare readings must not tie the radio down.
    [[nodiscard]] virtual bool must_listen(Instant /*now*/) const { return false; }

    /// Nothing if lesser messages may have all the air that they can get.
    virtual Ration* ration() { return nullptr; }

    /// Whether its nodes build a backbone.
    [[nodiscard]] virtual bool plans() const { return false; }
    /// The place in the queue of a message that has just arrived: earlier goes first.
    [[nodiscard]] virtual Instant turn(Instant now, const Message& message) const = 0;
    /// Whether its flow is being shed, so that it may have only the room that others leave.
    [[nodiscard]] virtual bool yields(const Message& /*message*/) const { return false; }
    /// A message has been queued: this node's own, or one to relay.
    virtual void on_arrival(Instant /*now*/, const Message& /*message*/, bool /*own*/) {}
    /// So many messages have run out of time here.
    virtual void on_late(Late /*messages*/) {}
    /// A try has failed or found the channel busy, and took this long.
    virtual void on_wasted(Instant /*now*/, Duration /*time*/) {}
    /// A frame of messages that go up has taken this long to receive, or to try.
    virtual void on_received(Instant /*now*/, Duration /*time*/) {}
    virtual void on_sent(Instant /*now*/, Duration /*time*/) {}
    /// A command has ended here.
    virtual void on_delivered(Instant /*now*/, const Message& /*command*/) {}
    /// Whether air is short on the way up, so that receipts should wait for one another.
    [[nodiscard]] virtual bool is_crowded() const { return true; }
    /// While it sheds for want of appointments, the messages a millisecond that they would have to carry. Else 0.
    [[nodiscard]] virtual double needed_capacity() const { return 0; }
    /// Until when the messages that go up should wait for others to share their frame.
    virtual Instant hold_until(const Outlook& outlook) { return outlook.now; }
    /// Whether the message may go through this neighbour now. No frame takes one that may not, whoever chose the way.
    [[nodiscard]] virtual bool fits(Instant /*now*/, const Way& /*way*/, const Message& /*message*/) const {
        return true;
    }
    /// Where the next try of `item` goes. Nothing gives the message up.
    virtual const Way* choose(const Outlook& outlook, const Queued& item) = 0;
    /// What this node tells others of its path.
    virtual RouterState summarise(const Outlook& outlook) = 0;
    /// The same for a gateway, where the way up ends.
    virtual RouterState summarise_end(Instant /*now*/, std::size_t /*radios*/) { return {}; }
    /// Whether a flow that starts here can be carried. The link layer fills in `hops` and `via`.
    virtual PathReport assess(const Outlook& outlook, const FlowSpec& flow) = 0;
};

/// `name` is one of `router_names()`.
std::unique_ptr<Router> make_router(std::string_view name, const Hardware& hardware);

}  // namespace punctual::mesh::old

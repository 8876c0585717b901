#pragma once

#include <functional>

#include "punctual/mesh/link/hop_watch.hpp"
#include "punctual/mesh/link/repeats.hpp"
#include "punctual/mesh/link/seen_messages.hpp"
#include "punctual/mesh/old/admission/anteroom.hpp"
#include "punctual/mesh/old/backbone/backbone.hpp"
#include "punctual/mesh/old/forward/descent.hpp"
#include "punctual/mesh/old/forward/spill_ration.hpp"
#include "punctual/mesh/old/forward/vigil.hpp"
#include "punctual/mesh/old/graph/topology.hpp"
#include "punctual/mesh/old/link/merging.hpp"
#include "punctual/mesh/old/link/radios.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {

/// A message's stay at one node, the same under every router. Copies are removed, the rest are queued, and they leave
/// packed into frames, each try going where the router says, until one is acknowledged or they expire.
class Forwarder {
public:
    /// Is given each message whose journey ends here.
    using Deliver = std::function<void(Instant now, const Message& message)>;

    Forwarder(const StationConfig& config, Router& router, Topology& topology, Radios& radios, HopWatch& watch,
              DropSink& drops, Deliver deliver);

    [[nodiscard]] bool plans() const { return router_->plans(); }
    void use(Backbone& backbone) { backbone_ = &backbone; }
    /// Sends what fits in an appointment, if only an empty frame.
    void depart(Instant now, const Advert& advert, Neighbour& to);
    [[nodiscard]] bool has_readings();
    Vigil& vigil() { return vigil_; }
    /// Whether a command that is here or overdue needs the radio, so that nothing else may be sent.
    [[nodiscard]] bool yields(Instant now) const;

    /// A message that starts here.
    void submit(Instant now, const Message& message);
    /// Whether a spare reading that starts here is within the ration. This node can't know what its relays have
    /// promised.
    bool admits_own(Instant now, const Message& message);
    /// The flow is promised, and its messages may pass those of this node.
    void on_promise(Instant now, FlowId flow, std::uint8_t priority);
    void take_in(Instant now, const Reception& reception, const Packet& packet);
    void expire(Instant now);
    /// Starts one frame if it can. `advert` is this node's way up.
    bool send(Instant now, const Advert& advert);
    /// Call this before the link's estimate has had the try.
    void on_try(Instant now, const Try& ended);

    /// When the messages that the last `send` held back are due.
    [[nodiscard]] Instant held_until() const { return std::min(held_until_, anteroom_.due()); }
    [[nodiscard]] std::size_t queued() const { return queue_.size(); }
    [[nodiscard]] bool idle() const { return queue_.size() + anteroom_.size() == 0; }
    /// Whether a message of this flow has been waiting here since before then.
    [[nodiscard]] bool has_waiting(FlowId flow, Instant since) const {
        return std::ranges::any_of(
            queue_.items(), [&](const Queued& item) { return item.message.flow == flow && item.arrived < since; });
    }
    /// Whether the way up may well fail for a second, and has room for more proofs of life.
    [[nodiscard]] bool is_shaky(Instant now) const { return topology_.uplinks().is_shaky(now) && !is_crowded(); }
    /// One of this node's own flows is failing.
    void on_trouble() { topology_.on_trouble(); }
    [[nodiscard]] bool is_crowded() const { return router_->is_crowded(); }
    Ways ways_up(Instant now) { return ways_for(now, Direction::up, {}); }
    /// What to tell others of these ways.
    Advert summarise(Instant now, Direction direction, const Ways& ways);
    /// What a gateway tells others.
    RouterState summarise_end(Instant now) {
        router_->on_late(queue_.take_late_readings());
        return router_->summarise_end(now, radios_.count());
    }
    /// The router's view of a flow that starts here, or nothing if there is no way for it.
    std::optional<PathReport> assess(Instant now, const FlowSpec& flow, std::optional<Offered> offered = {});

    [[gnu::always_inline]] void prefetch_tables() {
        __builtin_prefetch(router_);
        prefetch_bytes(std::as_bytes(queue_.items()));
    }

private:
    void time_hop(Instant now, const Try& ended);
    bool is_copy(Instant now, const Message& message, Address sender, const Packet& packet);
    [[nodiscard]] bool is_lesser(Instant now, const Message& message) const;
    void note_strain(Instant now, const Message& message, Instant arrived, Address sender);
    Address branch_of(Instant now, const Message& message);
    void drop_unaffordable(Instant now, std::uint8_t radio);
    void enqueue(Instant now, const Message& message, Address from);
    void admit_waiting(Instant now);
    void push(Instant now, const Message& message, Address from);
    Ways ways_for(Instant now, Direction direction, FlowId flow);
    Outlook outlook(Instant now, Direction direction, const Ways& ways);
    Step send_up(Instant now, std::size_t place, const Advert& advert);
    void pack(Instant now, const Way& way, std::size_t first, std::uint8_t radio, std::size_t body_bytes,
              Packet& packet);
    [[nodiscard]] std::size_t bits_going_up();

    Topology& topology_;
    Radios& radios_;
    HopWatch& watch_;
    DropSink& drops_;
    Deliver deliver_;
    Router* router_;
    Ration* ration_;
    Backbone* backbone_ = nullptr;
    Instant released_at_ = never;  ///< Since when the readings have been trying to go by contention.
    SpillRation spills_;
    Queue queue_;
    Anteroom anteroom_;
    SeenMessages seen_;
    Descent descent_;
    Vigil vigil_;
    Merging merging_;
    JustSent<Queued> just_sent_;
    Instant rests_until_ = Instant::min();  ///< After a failure, nothing goes up before this.
    Instant held_until_ = never;
};

}  // namespace punctual::mesh::old

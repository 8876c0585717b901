#pragma once

#include <functional>

#include "punctual/mesh/evidence/hop_watch.hpp"
#include "punctual/mesh/graph/topology.hpp"
#include "punctual/mesh/link/radios.hpp"
#include "punctual/mesh/link/repeats.hpp"
#include "punctual/mesh/routers/router.hpp"

namespace punctual::mesh {

/// Whether any of these ways down is not failing at the moment.
bool has_open_way(Instant now, const Ways& ways);

/// A message's stay at one node, the same under every router. Copies are removed, the rest are queued, and they leave
/// packed into frames, each try going where the router says, until one is acknowledged or they expire.
class Forwarder {
public:
    /// Is given each message whose journey ends here.
    using Deliver = std::function<void(Instant now, const Message& message)>;

    Forwarder(const StationConfig& config, Topology& topology, Radios& radios, HopWatch& watch, DropSink& drops,
              Deliver deliver);

    /// A message that starts here.
    void submit(Instant now, const Message& message);
    void take_in(Instant now, const Reception& reception, const Packet& packet);
    void expire(Instant now) { queue_.expire(now); }
    /// Starts one frame if it can. `advert` is this node's way up.
    bool send(Instant now, const Advert& advert);
    /// Call this before the link's estimate has had the try.
    void on_try(Instant now, const Try& ended);

    /// When the messages that the last `send` held back are due.
    [[nodiscard]] Instant held_until() const { return held_until_; }
    [[nodiscard]] std::size_t queued() const { return queue_.size(); }
    /// Whether the way up may well fail for a second, and has room for more proofs of life.
    [[nodiscard]] bool is_shaky(Instant now) const { return topology_.uplinks().is_shaky(now) && !is_crowded(); }
    /// One of this node's own flows is failing.
    void on_trouble() { topology_.on_trouble(); }
    [[nodiscard]] bool is_crowded() const { return router_->is_crowded(); }
    /// What to tell others of these ways.
    Advert summarise(Instant now, Direction direction, const Ways& ways);
    /// The router's view of a flow that starts here, or nothing if there is no way for it.
    std::optional<PathReport> assess(Instant now, const FlowSpec& flow, std::optional<Offered> offered = {});

    [[gnu::always_inline]] void prefetch_tables() {
        __builtin_prefetch(router_.get());
        prefetch_bytes(std::as_bytes(queue_.items()));
    }

private:
    bool is_copy(Instant now, const Message& message, Address sender, const Packet& packet);
    void enqueue(Instant now, const Message& message, Address from);
    Ways ways_for(Instant now, Direction direction, FlowId flow, Address avoid = broadcast);
    Outlook outlook(Instant now, Direction direction, const Ways& ways);
    const Way* choose(Instant now, const Queued& item, const Ways& ways);
    Neighbour* way_back(Instant now, const Queued& item, const Ways& ways);
    void pack(Instant now, const Neighbour& to, std::size_t first, std::uint8_t radio, Packet& packet);

    Topology& topology_;
    Radios& radios_;
    HopWatch& watch_;
    DropSink& drops_;
    Deliver deliver_;
    std::unique_ptr<Router> router_;
    Queue queue_;
    SeenMessages seen_;
    JustSent just_sent_;
    Instant rests_until_ = Instant::min();  ///< After a failure, nothing goes up before this.
    Instant held_until_ = never;
};

}  // namespace punctual::mesh

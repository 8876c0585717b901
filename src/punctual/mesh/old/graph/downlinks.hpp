#pragma once

#include <span>
#include <vector>

#include "punctual/mesh/old/graph/way.hpp"

namespace punctual::mesh::old {

/// The ways from this node down to valves. A valve offers itself to a few neighbours, and each passes the offer up to
/// a few parents, so that every hop of a corridor between the valve and a gateway has a choice. An offer also names
/// the others who get it: they are ways round a fade.
class Downlinks {
public:
    /// A device holds a thousand of these, so here and in `Route` small fields stand together.
    struct Hop {
        Address next{};
        Address offered_by{};  ///< Who made the offer that named it, or else `next`.
        Advert advert;
        Rank slack = 0;
        std::uint8_t level_steps = 0;
        bool sideways = false;  ///< It made no offer, but was named in one.
        bool visited = false;   ///< The last command has been there.
        Instant offered_at;
        Instant shunned_until = Instant::min();
    };
    struct Route {
        FlowId flow{};
        bool own = false;       ///< This device is the valve.
        Rank told = no_rank;    ///< What the parents were last offered.
        bool changed = false;   ///< It is far from that now.
        bool in_round = false;  ///< It belongs to the round of offers that is under way.
        Few<Hop, 8> hops;
        std::optional<Address> came_from;  ///< Who last passed a command of this flow down to here.
        Address went_to = broadcast;       ///< Who this node passed that one to.
        bool came_by_only_way = false;     ///< Its sender had no other sound link for it.
        Instant came_back_at = Instant::min();
        Few<Address, 8> holders;  ///< Those who were offered it, and have not been told that it has ended.
    };

    /// Past `capacity` routes, new offers are ignored.
    Downlinks(Neighbours& neighbours, std::size_t capacity) : neighbours_(neighbours), capacity_(capacity) {}

    void set_own(FlowId flow, bool own);
    /// Takes back a way that an earlier start knew.
    void resume(Instant now, FlowId flow, Hop hop) {
        hop.offered_by = hop.next;
        add_hop(now, add(flow), hop);
    }
    void on_offers(Instant now, Address from, const Packet& packet);
    /// A neighbour has restarted, and so forgotten the ways that it offered.
    void on_restart(Instant now, Address neighbour);
    /// Notes whether `parent` holds an offer of this route.
    void set_holder(FlowId flow, Address parent, bool holds);
    /// Notes who a command came from, in `packet`. It may have been `seen` here before. False for a mere copy.
    bool on_command(Instant now, FlowId flow, Address from, const Packet& packet, bool seen);
    /// A gateway has a new command. It keeps off ways that have lately sent one back, as long as `others_work`.
    void on_own_command(Instant now, FlowId flow, bool others_work);
    /// Avoids this way for a while.
    void shun(Instant now, FlowId flow, Address next);
    void on_forwarded(FlowId flow, Address to);
    /// A command has been acknowledged. If that was the valve, it is as good as a new offer, which may never get here.
    void on_taken(Instant now, FlowId flow, Address by);
    /// Forgets old offers, and tells the neighbour table which entries are needed. Call it once a second.
    void tidy(Instant now);

    enum class News : std::uint8_t { none, cheaper, dearer, vital };
    /// Marks the routes whose cost is far from what was last offered. Vital are a first way, and the end of the last.
    News mark_changes(Instant now);
    /// Puts the marked routes into the next round of offers, or `all`.
    void begin_round(Instant now, bool all);

    [[nodiscard]] Need need_for(Instant now, const Packet& packet) const;
    /// The ways that a command may take, but for the one through `avoid`.
    [[nodiscard]] Ways ways(Instant now, const Route& route, Address avoid = broadcast) const;
    /// The ways that an offer to `parent` may rest on.
    [[nodiscard]] Ways ways_to_offer(Instant now, const Route& route, Address parent) const;
    [[nodiscard]] bool has_own() const { return has_own_; }
    [[nodiscard]] const Route* find(FlowId flow) const;
    [[nodiscard]] std::span<const Route> routes() const { return routes_; }
    [[nodiscard]] static const Hop& hop_of(const Route& route, const Way& way);

private:
    [[nodiscard]] Rank rank_to_offer(Instant now, const Route& route) const;
    Route* edit(FlowId flow);
    Route& add(FlowId flow);
    void add_hop(Instant now, Route& route, const Hop& hop);

    Neighbours& neighbours_;
    std::size_t capacity_;
    bool has_own_ = false;
    std::vector<Route> routes_;  ///< Sorted by flow.
};

/// The slow cost of the path down through `way`, in ranks.
double rank_through(const Way& way);

}  // namespace punctual::mesh::old

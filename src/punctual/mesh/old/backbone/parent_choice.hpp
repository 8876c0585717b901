#pragma once

#include "punctual/mesh/old/backbone/demands.hpp"
#include "punctual/mesh/old/graph/topology.hpp"

namespace punctual::mesh::old {

/// Picks a node's parent in the backbone: the neighbour through which its load costs the mesh least.
///
/// Prices are hearsay, so it asks a rival afresh before it moves, and moves only for a plain gain. A parent must be
/// cheaper than the node itself has lately been, or else be one that the graph of ranks allows. So it is no descendant.
class ParentChoice {
public:
    struct Case {
        Neighbour* parent = nullptr;
        double load = 0;
        double utilisation = 0;  ///< The node's own, without its link up.
        double ticks = 0;        ///< What that link takes from the parent now.
        bool has_bookings = false;
        CycleName cycle = 0;
    };
    struct Prices {
        double light = 0;  ///< Of one more reading a cycle.
        double heavy = 0;  ///< The same, as one of several more.
    };
    struct Verdict {
        Neighbour* move_to = nullptr;
        Neighbour* ask = nullptr;  ///< For its prospect.
    };

    ParentChoice(Instant now, Topology& topology, const Demands& demands, Random& random)
        : topology_(topology), demands_(demands), random_(random), due_(now), priced_at_(now) {}

    /// What the node's own path costs. Call it whenever that may have changed.
    Prices price(Instant now, const Case& asked);
    Verdict review(Instant now, const Case& asked);
    /// In place of `review` during a turnover, when prices are those of the old tree. The node must be attached.
    Neighbour* follow_ranks(Instant now, Neighbour* parent, bool answers);
    [[nodiscard]] Instant due() const { return due_; }
    /// Until `review` is next called.
    void rest() { due_ = never; }
    /// After a gateway's death, old prices let loops form. Meanwhile no parent may be a hop further out by rank.
    void keep_to_ranks(bool ranked) { ranked_ = ranked; }
    void hurry(Instant now) { due_ = std::min(due_, now); }
    /// Whether it can be a parent at all. One that `answers` in appointments need not be reached by contention.
    [[nodiscard]] bool is_sound(const Neighbour& neighbour, bool answers = false) const;
    /// Makes a neighbour dearer for a while, by this many ticks a reading.
    static void blame(Instant now, Neighbour& neighbour, double ticks);

private:
    [[nodiscard]] double cost_through(Instant now, const Neighbour& neighbour, const Case& asked) const;
    [[nodiscard]] bool is_feasible(const Neighbour& neighbour, const Case& asked);

    Topology& topology_;
    const Demands& demands_;
    Random& random_;
    Instant due_;
    Duration gap_{};
    bool ranked_ = false;
    int questions_ = 0;  ///< In this review.
    double lowest_price_ = 0;
    double reviewed_price_ = 0;
    Instant priced_at_;
};

/// What an advert of the way up says that one more reading costs.
double price_of(const Advert& advert);

}  // namespace punctual::mesh::old

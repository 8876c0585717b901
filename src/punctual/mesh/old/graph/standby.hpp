#pragma once

#include "punctual/mesh/old/graph/survey.hpp"

namespace punctual::mesh::old {

/// Plans a node's way out: the neighbour to turn to, and the rank to take, if its gateway should die. Hellos tell it.
/// So the tree that a cell needs after a death is known beforehand, and its weak links have been surveyed.
class Standby {
public:
    Standby(Address self, Neighbours& neighbours, Survey& survey, Random& random)
        : self_(self), neighbours_(neighbours), survey_(survey), random_(random) {}

    /// Call this once a second, and when it is `due`. True if all neighbours must be told now.
    bool review(Instant now, const Advert& own);
    [[nodiscard]] Instant due() const { return due_; }
    /// Until `review` is next called.
    void rest() { due_ = never; }
    [[nodiscard]] WayOut told() const { return told_; }
    /// A node that lives on weak links may be needed by one that can't reach it on its own channel.
    [[nodiscard]] Instant listens_out_until() const { return listens_out_until_; }

    /// Beacons are lost, so those to whom the way matters get a hello of their own, until they acknowledge one.
    [[nodiscard]] Instant hello_due() const { return hello_at_; }
    Neighbour* take_hello(Instant now);
    /// True if the try was such a hello and failed, which says little of the link.
    bool on_try(const Try& ended);
    void on_hello(Instant now, Neighbour& sender);

    /// Whether a stranger's hello offers a better way out than the node has.
    [[nodiscard]] bool would_gain_by(const Packet& packet, double margin_db) const;

private:
    Neighbour* choose(Instant now);
    void listen_out(Instant now);
    /// Whether it is in another cell.
    [[nodiscard]] bool leads_out(const Neighbour& neighbour) const;
    [[nodiscard]] WayOut way_by(Instant now, const Neighbour& neighbour) const;
    /// Whether it counts on a better way through this node than there is.
    [[nodiscard]] bool is_misled(const Neighbour& neighbour) const;
    /// Whether nearly all its links are weak.
    [[nodiscard]] bool is_lonely() const;
    /// Whether it is time to tell the same again.
    bool repeats(Instant now);
    void greet(Instant now, Neighbour& neighbour);

    Address self_;
    Neighbours& neighbours_;
    Survey& survey_;
    Random& random_;
    Advert own_;
    WayOut way_;
    WayOut told_;
    bool stale_ = false;  ///< That was told under another gateway.
    // After the way has got worse.
    Instant held_until_ = Instant::min();
    Address held_via_{};
    int held_rank_ = 0;
    Instant due_ = never;
    Instant hello_at_ = never;
    Instant weak_since_ = never;  ///< Its best hope has been a weak link.
    Instant listens_out_until_ = Instant::min();
    Instant searching_since_;
    Duration repeat_gap_{};
    Instant repeat_at_ = Instant::min();
    bool greeting_ = false;
};

}  // namespace punctual::mesh::old

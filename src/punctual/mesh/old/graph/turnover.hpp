#pragma once

#include "punctual/mesh/old/graph/gateway_news.hpp"

namespace punctual::mesh::old {

/// The first seconds after the death of a node's gateway. The node takes the way out that it had planned, and takes it
/// that its neighbours do the same. It keeps to that way through fades and through their confusion, since a whole cell
/// that looks for ways at once makes loops, and follows whichever weak link happens to be up.
class Turnover {
public:
    Turnover(Address self, Neighbours& neighbours) : self_(self), neighbours_(neighbours) {}

    /// What to do if `gateway` dies.
    void plan(GatewayName gateway, WayOut way);
    /// Gives the neighbours whose gateways are `gone` their ways out as ranks. True if there were any.
    bool presume(Instant now, const GatewayNews::Names& gone);
    /// The parent that the node keeps to, if any. Call it after `presume`.
    Neighbour* parent(Instant now, const GatewayNews::Names& gone);
    /// A neighbour has named this node as its parent. True if the planned way has thereby proved to be a loop.
    bool on_child(Instant now, Address child);

    /// The parent may not have heard of the death, so it is sent hellos until it acknowledges one.
    [[nodiscard]] Instant hello_due() const { return hello_at_; }
    /// False if there is no such parent any more.
    bool take_hello(Instant now);
    void on_try(bool arrived);

    /// When the last one began.
    [[nodiscard]] Instant began() const { return began_; }
    [[nodiscard]] bool is_under_way(Instant now) const;
    [[nodiscard]] bool keeps_to_plan(Instant now) const { return keeps_ && is_under_way(now); }
    /// A planned link may be faded on the parent's own channel just then, so that one listens out for its new child.
    [[nodiscard]] Instant listens_out_until() const { return listens_out_until_; }

private:
    void amend_plan(const GatewayNews::Names& gone);

    Address self_;
    Neighbours& neighbours_;
    GatewayName gateway_ = 0;
    WayOut way_;
    Instant began_ = Instant::min();
    Instant listens_out_until_ = Instant::min();
    bool keeps_ = false;
    int first_rank_ = 0;  ///< The parent's.
    Instant hello_at_ = never;
    bool greeting_ = false;
};

/// Whether a neighbour that is presumed to take its way out says this only because it has not heard of the death yet.
bool is_behind_the_news(Instant now, const Neighbour& neighbour, const Advert& advert, bool names_the_dead);

}  // namespace punctual::mesh::old

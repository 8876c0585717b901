#include "punctual/mesh/join/way_news.hpp"

namespace punctual::mesh {
namespace {

/// A smaller gain is not worth a beacon on every channel.
constexpr int notable_gain = 3 * perfect_hop;
/// In cycles. An ask that is younger may still be on its way.
constexpr int ask_journey = 15;

}  // namespace

void WayNews::on_sent(Instant now, const Parcel& parcel) {
    if (parcel.direction != Direction::up || state_.runner.active() != nullptr || !state_.is_steady(now)) return;
    if (!ask_) told_rank_ = state_.rank(now);
    ask_ = parcel;
    asked_at_ = now;
}

void WayNews::on_neighbour_planned(Instant now, const Neighbour& neighbour) {
    if (&neighbour == state_.tables.front().best()) ask_again(now);
}

void WayNews::ask_again(Instant now) {
    if (!ask_ || now < asked_at_ + ask_journey * state_.timing.cycle() || parcels_.backlog() > 0) return;
    asked_at_ = now;
    parcels_.send(now, *ask_);
}

void WayNews::run(Instant now) {
    if (!ask_) return;
    if (!state_.is_steady(now)) return ask_.reset();
    if (const NodePlan* plan = state_.runner.active()) {
        ask_.reset();
        // In a crowd, the children have other neighbours to ask through.
        if (state_.caution() == 1 && std::ranges::count(plan->links, Link::Use::down, &Link::use) > 0)
            beacons_.announce(now, false);
        return;
    }
    const Rank rank = state_.rank(now);
    told_rank_ = std::max(told_rank_, rank);
    if (rank + notable_gain > told_rank_) return;
    told_rank_ = rank;
    beacons_.announce(now, false);
    ask_again(now);
}

}  // namespace punctual::mesh

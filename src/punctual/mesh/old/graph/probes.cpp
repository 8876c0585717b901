#include "punctual/mesh/old/graph/probes.hpp"

#include <cmath>

namespace punctual::mesh::old {
namespace {

/// Probes are rationed: plenty after joining, then a trickle.
constexpr double first_allowance = 24;
constexpr double allowance_per_s = 0.03;
constexpr double samples_to_know = 3;
/// Sooner than this, a second probe would only see the same fade.
constexpr Duration sample_gap = 2s;
constexpr Duration learning_gap = 300ms;
constexpr Duration refresh_gap = 25s;
constexpr Duration stale_after = 20s;

/// How far above this node's rank a path may be, at its most hopeful, and still be worth knowing.
constexpr double hopeful_ranks = 5;
constexpr double hope_db = 3;

}  // namespace

void Probes::restart(Instant now) {
    allowance_ = first_allowance;
    wake(now);
}

Neighbour* Probes::take(Instant now) {
    allowance_ =
        std::min(first_allowance, allowance_ + allowance_per_s * to_seconds(now - std::exchange(taken_at_, now)));
    if (allowance_ < 1) {
        due_ = now + from_ms(1000 * (1 - allowance_) / allowance_per_s) + random_.between(0s, 1s);
        return nullptr;
    }
    Neighbour* next = choose(now);
    if (next != nullptr) allowance_ -= 1;
    return next;
}

Neighbour* Probes::choose(Instant now) {
    Neighbour* unknown = nullptr;
    Neighbour* stalest = nullptr;
    bool learning = false;
    for (Neighbour& neighbour : neighbours_.all()) {
        const LinkEstimate& link = neighbour.link;
        const double hope =
            rank_cost(outage_of(link.margin_db() + hope_db / std::sqrt(link.samples()), samples_to_know));
        const bool way_up =
            uplinks_.is_usable(neighbour) && neighbour.advert.rank + hope <= uplinks_.rank() + hopeful_ranks;
        if (!way_up && neighbour.way_down_until <= now) continue;
        const Duration idle = now - link.tried_at();
        if (link.failures() < 3 && link.samples() < samples_to_know) {
            learning = true;
            const bool rested = idle >= sample_gap || link.failures() == 1;
            if (rested && (unknown == nullptr || link.samples() < unknown->link.samples())) unknown = &neighbour;
        } else if (idle >= stale_after && (stalest == nullptr || link.tried_at() < stalest->link.tried_at())) {
            stalest = &neighbour;
        }
    }
    const Duration gap = learning ? learning_gap : 3s;
    due_ = now + random_.between(gap / 2, gap * 3 / 2);
    if (unknown != nullptr || stalest == nullptr || now < next_refresh_) return unknown;
    next_refresh_ = now + refresh_gap;
    return stalest;
}

}  // namespace punctual::mesh::old

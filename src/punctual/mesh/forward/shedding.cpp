#include "punctual/mesh/forward/shedding.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// A relay sheds when it has lost this share in two reviews running, while it was over `full`.
constexpr double tolerated_loss = 0.03;
constexpr int reviews_to_shed = 2;
/// It sheds down to this share of its capacity. The rest is for the retries' backlog to drain.
constexpr double full = 0.9;
/// After about a second of calm it takes ranks back, up to this share.
constexpr double roomy = 0.8;
constexpr int reviews_to_recover = 4;
constexpr double crowded = 0.5;
/// How far each review moves the estimates of demand.
constexpr double gain = 0.4;
/// What is shed can't be seen, so its demand is taken to fade in about 30 s, and it is then tried again.
constexpr double kept_unseen = 0.99;

int live_ranks(int priority, Rank level) {
    return std::clamp(level + 1 - priority * ranks_per_priority, 0, ranks_per_priority);
}

}  // namespace

Rank rank_of(const FlowSpec& flow) {
    // Multiples of the golden ratio spread any run of numbers evenly.
    const std::uint32_t spread = (flow.loop != 0 ? flow.loop : number(flow.id)) * 0x9E3779B9U;
    const auto place = static_cast<int>(std::uint64_t{spread} * ranks_per_priority >> 32);
    return static_cast<Rank>(std::min(flow.priority, lowest_priority) * ranks_per_priority + place);
}

void Shedding::on_offered(const Message& message, std::size_t bits) {
    if (message.is_spare()) return;
    (message.has_deadline() ? offered_.at(message.priority) : unsheddable_) += static_cast<double>(bits);
}

Rank Shedding::level_for(double bits) const {
    bits -= other_demand_ + ranks_per_priority * rank_demand_[0];
    int level = ranks_per_priority - 1;
    while (level < last_rank && (bits -= rank_demand_.at((level + 1) / ranks_per_priority)) >= 0) ++level;
    return static_cast<Rank>(level);
}

void Shedding::review(double capacity, Rank obeyed) {
    // Windows may have carried more.
    capacity = std::max(capacity, carried_);
    double load = unsheddable_;
    other_demand_ += gain * (unsheddable_ - other_demand_);
    for (int priority = 0; priority <= lowest_priority; ++priority) {
        const double offered = offered_.at(priority);
        double& demand = rank_demand_.at(priority);
        const int ranks = live_ranks(priority, obeyed);
        const double seen = ranks > 0 ? offered / ranks : 0;
        // A few ranks are a poor sample of the rest, and an alarm's onset must not be averaged away.
        const double weight = seen > 2 * demand && ranks == ranks_per_priority ? 1 : gain * ranks / ranks_per_priority;
        demand = (demand + weight * (seen - demand)) * (ranks < ranks_per_priority ? kept_unseen : 1);
        load += offered;
    }
    const bool bad = lost_ > tolerated_loss * load && load > full * capacity;
    bad_reviews_ = bad ? std::min(bad_reviews_ + 1, reviews_to_shed) : 0;
    calm_reviews_ = bad ? 0 : calm_reviews_ + 1;
    if (bad_reviews_ == reviews_to_shed) level_ = std::min({level_, obeyed, level_for(full * capacity)});
    if (calm_reviews_ == reviews_to_recover) {
        level_ = std::max(level_, level_for(roomy * capacity));
        calm_reviews_ = 0;
    }
    crowded_ = load > crowded * capacity || obeyed < last_rank;
    offered_ = {};
    unsheddable_ = carried_ = lost_ = 0;
}

}  // namespace punctual::mesh

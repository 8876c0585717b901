#include "punctual/mesh/forward/shedding.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace punctual::mesh {
namespace {

/// The share of its capacity that a hop fills. The rest drains the backlog that a failed try leaves. More would shed
/// fewer flows, and cost the relay's valves commands (journal/mesh-even-loss.md).
constexpr double full = 0.92;
/// It takes ranks back only up to this share, so that chance does not move the level.
constexpr double roomy = 0.85;
constexpr double crowded = 0.5;
/// No queue can hold a burst of this much, so it is shed at once.
constexpr double flooded = 1.4;

/// Rates are averaged over about this time. A shorter one would take slow flows for bursts.
constexpr Duration rate_memory = 400ms;
/// Capacity is averaged over longer. On a lossy link it swings by a tenth, and each dip would shed flows for seconds.
constexpr Duration capacity_memory = 2s;
/// The weight of a review in which a flood begins.
constexpr double flood_gain = 0.8;
/// An overload that is over sooner is a fade, or a burst that the queue can hold.
constexpr Duration time_to_shed = 700ms;
/// Ranks in excess are not shed while they lose less than this share of the capacity.
constexpr double tolerated_loss = 0.02;
/// Short deadlines can't bear the queues of a hop that is nearly full. While the ranks that fit lose more than this
/// share of the capacity, each second takes the surplus off it, down to `least_timely_share`. Further shedding would
/// hardly shorten a queue.
constexpr double tolerated_lateness = 0.015;
constexpr double least_timely_share = 0.6;
constexpr Duration time_to_recover = 1s;
/// For a higher level to reach a source, and for its readings to come again.
constexpr Duration time_to_return = 3s;
/// What is shed can't be seen, and may have calmed down. An idle hop forgets it in about this time, and a full one
/// never. Forgetting sooner would try flows in vain more often.
constexpr Duration shed_memory = 3s;

/// They take 12 KiB. Further ranks are counted with the next that is listed.
constexpr std::size_t most_demands = 512;
constexpr float least_rate = 1;

double gain(Duration elapsed, Duration memory) { return -std::expm1(-to_seconds(elapsed) / to_seconds(memory)); }

}  // namespace

void Shedding::on_offered(FlowRank rank, std::size_t bits) {
    auto place = std::ranges::lower_bound(demands_, rank, {}, &Demand::rank);
    if (demands_.size() == most_demands) {
        place = std::min(place, std::prev(demands_.end()));
    } else if (place == demands_.end() || place->rank != rank) {
        place = demands_.insert(place, {rank});
    }
    place->offered += static_cast<float>(bits);
}

void Shedding::on_lost(FlowRank rank, double bits) {
    if (is_in_excess(rank) && rank <= level_) lost_ += bits;
    if (!is_in_excess(rank) && class_of(rank) < last_class) late_ += bits;
}

FlowRank Shedding::last_within(double room, float Demand::*demand) const {
    for (const Demand& next : demands_) {
        const double rate = std::max(next.rate, next.*demand);
        // The last rank keeps no room for others, which matters if one flow fills the hop.
        if (full * rate > room) return std::max<FlowRank>(next.rank, 1) - 1;
        room -= rate;
    }
    return last_rank;
}

void Shedding::update_demands(Duration elapsed, FlowRank obeyed) {
    double offered = 0;
    double known = 0;
    for (const Demand& demand : demands_) {
        offered += demand.offered / to_seconds(elapsed);
        known += demand.rate;
    }
    const double weight = offered > flooded * std::max(capacity_, known) ? flood_gain : gain(elapsed, rate_memory);
    const double idle = std::max(0.0, 1 - load_ / (roomy * capacity_));
    const auto kept = static_cast<float>(1 - gain(scaled(elapsed, idle), shed_memory));
    load_ = 0;
    for (Demand& demand : demands_) {
        const double seen = std::exchange(demand.offered, 0) / to_seconds(elapsed);
        demand.rate += static_cast<float>(weight * (seen - demand.rate));
        demand.awaited = demand.rank > obeyed ? time_to_return : std::max(demand.awaited - elapsed, 0us);
        if (demand.rank > obeyed) demand.remembered *= kept;
        demand.stopped = demand.awaited > 0us && (demand.stopped || seen == 0);
        if (!demand.stopped) demand.remembered = demand.rate;
        load_ += demand.rank > obeyed ? demand.rate : std::max(demand.rate, demand.remembered);
    }
    std::erase_if(demands_, [](const Demand& demand) { return std::max(demand.remembered, demand.rate) < least_rate; });
}

void Shedding::update_timely_share(Duration elapsed, double capacity) {
    // As a burst begins, ranks that are still taken to fit are lost for want of room.
    double overflow = -capacity * to_seconds(elapsed);
    for (const Demand& demand : demands_) overflow += is_in_excess(demand.rank) ? 0 : demand.offered;
    const double late = std::max(std::exchange(late_, 0) - std::max(overflow, 0.0), 0.0) / capacity;
    timely_share_ =
        std::clamp(timely_share_ - late + tolerated_lateness * to_seconds(elapsed), least_timely_share, 1.0);
}

void Shedding::review(Duration elapsed, double capacity, FlowRank obeyed) {
    // Windows may have carried more.
    capacity = std::max({capacity, std::exchange(carried_, 0) / to_seconds(elapsed), 1.0});
    update_timely_share(elapsed, capacity);
    capacity *= timely_share_;
    capacity_ += (capacity_ == 0 ? 1 : gain(elapsed, capacity_memory)) * (capacity - capacity_);
    update_demands(elapsed, obeyed);
    fitting_ = last_within(full * capacity_, &Demand::rate);
    crowded_ = load_ > crowded * capacity_ || obeyed < last_rank;

    overloaded_for_ = fitting_ < level_ ? overloaded_for_ + elapsed : 0us;
    if (overloaded_for_ >= time_to_shed || last_within(flooded * capacity_, &Demand::rate) < level_) {
        if (lost_ > tolerated_loss * capacity_ * to_seconds(time_to_shed)) {
            level_ = fitting_;
        } else if (overloaded_for_ >= time_to_shed) {
            overloaded_for_ = 0us;
        }
    }
    if (overloaded_for_ == 0us) lost_ = 0;

    room_until_ = std::min(room_until_, last_within(roomy * capacity_, &Demand::remembered));
    room_for_ += elapsed;
    if (room_for_ >= time_to_recover || room_until_ <= level_) {
        level_ = std::max(level_, std::exchange(room_until_, last_rank));
        room_for_ = 0us;
    }
}

}  // namespace punctual::mesh

#include "punctual/mesh/forward/ways_up.hpp"

#include <numeric>

#include "punctual/mesh/link/acknowledger.hpp"

namespace punctual::mesh {
namespace {

/// A closed way is asked about again within this time.
constexpr Duration closed_life = 4s;

/// The planned delay on this link of a reading that comes at this place in the cycle.
Duration planned_delay(const LinkState& link, Duration phase, const Timing& timing) {
    Duration least = ClassBounds::none;
    const auto consider = [&](Tick start, Duration onward) {
        // It must be there by the time that the slot's frame is ordered.
        const Duration ordered = start * timing.tick + timing.guard;
        least = std::min(least, (ordered - phase + timing.cycle()) % timing.cycle() - timing.guard + onward);
    };
    for (const Appointment& slot : link.plan.appointments)
        consider(slot.start, slot.length * timing.tick + slot.onward);
    const bool is_rescue = link.plan.use == Link::Use::rescue;
    for (std::size_t index = 0; index < link.windows.size(); ++index) {
        const LinkState::WindowState& window = link.windows[index];
        if (byte_bits * (is_rescue ? window.most_bytes : window.clear_bytes) > 2 * data_overhead_bits)
            consider(link.plan.windows[index].start, link.plan.windows[index].onward);
    }
    return std::max(least, 0us);
}

double room_in(std::size_t body_bytes) {
    return static_cast<double>(std::max(byte_bits * body_bytes, data_overhead_bits) - data_overhead_bits);
}

}  // namespace

Duration hop_toll(Instant now, const HopGuard& guard, const LinkState& link) {
    // Each is spread evenly up to its most.
    return (brief_time_unit + guard.clock_doubt(now, link.plan.neighbour).value_or(0us)) / 2;
}

PlannedDelays planned_delays(const LinkState& link, const Timing& timing) {
    PlannedDelays delays{};
    for (int phase = 0; phase < sampled_phases; ++phase)
        delays.at(phase) = planned_delay(link, timing.cycle() * phase / sampled_phases, timing);
    std::ranges::sort(delays);
    return delays;
}

void WaysUp::set_links(std::span<LinkState> links) {
    const Timing& timing = clock_.timing;
    ways_.clear();
    for (LinkState& link : links) {
        if (link.goes_down()) continue;
        const PlannedDelays delays = planned_delays(link, timing);
        ways_.push_back({&link, std::reduce(delays.begin(), delays.end()) / std::ssize(delays)});
        if (ways_.size() > 1) continue;
        capacity_ = 1;
        for (const Appointment& slot : link.plan.appointments)
            capacity_ += room_in(timing.body_bytes_in(slot.length, 0));
        for (const LinkState::WindowState& window : link.windows)
            capacity_ += room_in(appointed() ? 0 : window.clear_bytes);
        // Windows overlap, and others send in them too. So only one is counted on.
        const bool has_reserve = appointed() != nullptr && link.windows.size() >= ample_windows;
        reserve_ = has_reserve
                       ? room_in(std::ranges::max(link.windows, {}, &LinkState::WindowState::clear_bytes).clear_bytes)
                       : 0;
    }
}

LinkState* WaysUp::appointed() const {
    return !ways_.empty() && !ways_.front().link->appointments.empty() ? ways_.front().link : nullptr;
}

Slot WaysUp::appointment_slot(std::size_t index, SlotClock::Turn turn) const {
    const Timing& timing = clock_.timing;
    LinkState& link = *ways_.front().link;
    const Appointment& appointment = link.plan.appointments[index];
    // The acknowledgement is loaded by the cycle, and a slot may end in the next.
    const int every = link.plan.gateway ? cycles_per_gateway_news : cycles_per_long_ack;
    const bool has_news = is_news_cycle(link.plan.neighbour, turn.cycle, every) ||
                          (appointment.start + appointment.length > cycle_ticks &&
                           is_news_cycle(link.plan.neighbour, turn.cycle + 1, every));
    return {.link = &link,
            .index = static_cast<std::uint8_t>(index),
            .appointed = true,
            .cycle = turn.cycle,
            .first_bit = turn.first_bit,
            .body_bytes = timing.body_bytes_in(appointment.length, has_news ? long_ack_bytes : 0),
            .arrival = turn.first_bit - timing.first_bit(0) + appointment.length * timing.tick + appointment.onward};
}

bool WaysUp::has_clock(Instant now, const LinkState& link) const {
    return guard_.clock_doubt(now, link.plan.neighbour).has_value();
}

bool WaysUp::is_closed(Instant now, const LinkState& link) {
    return link.news.closed && now < link.news_at + closed_life;
}

bool WaysUp::works(Instant now, const LinkState& link) const {
    return !link.is_broken() && !is_closed(now, link) && has_clock(now, link);
}

const WaysUp::Way* WaysUp::present(Instant now) const {
    if (ways_.empty()) return nullptr;
    if (works(now, *ways_.front().link)) return &ways_.front();
    const Way& best = *std::ranges::min_element(ways_, {}, [&](const Way& way) {
        return std::tuple(!has_clock(now, *way.link), !works(now, *way.link), way.link->is_broken(), way.planned);
    });
    return has_clock(now, *best.link) ? &best : nullptr;
}

Instant WaysUp::cut_off_since() const {
    Instant since = ways_.empty() ? never : Instant::min();
    for (const Way& way : ways_) since = std::max(since, way.link->failing_since());
    return since;
}

FlowRank WaysUp::level(Instant now, const LinkState& link) {
    return now < link.news_at + level_life ? link.news.level : last_rank;
}

}  // namespace punctual::mesh

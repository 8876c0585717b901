#include "punctual/mesh/forward/ways_up.hpp"

#include "punctual/mesh/link/acknowledger.hpp"

namespace punctual::mesh {
namespace {

/// A retry costs a reading about a cycle, and a path that fits has time for two or three.
constexpr double theta_per_cycle = 2;
/// Of a hop that has sent no news yet.
constexpr double usual_success = 0.98;
/// From a gateway's radio to two disks and the controller, until the gateway says otherwise.
constexpr Delay usual_wired{.mean = 3.5F, .variance = 1, .tail_mean = 3.6F};
/// A slow sensor hears news with one heartbeat in four.
constexpr Duration news_life = 20s;
/// A closed way is asked about again within this time.
constexpr Duration closed_life = 4s;
constexpr int sampled_phases = 66;
/// A reading that is held up for longer counts as dropped. One such delay would otherwise decide the hop's moments.
constexpr int outlier_cycles = 4;
/// A new way's first failures are those of neighbours that have not yet switched.
constexpr int settling_cycles = 30;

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

double planned_success(const Link& link) {
    float best = 0;
    for (const Appointment& appointment : link.appointments) {
        for (const LinkChannel& channel : appointment.channels) best = std::max(best, channel.success);
    }
    for (const FarWindow& window : link.windows) best = std::max(best, window.channel.success);
    return best;
}

}  // namespace

Delay hop_toll(Instant now, const HopGuard& guard, const LinkState& link) {
    // Each is spread evenly up to its most.
    return Delay::fixed((brief_time_unit + guard.clock_doubt(now, link.plan.neighbour).value_or(0us)) / 2);
}

WaysUp::WaysUp(const SlotClock& clock, const HopGuard& guard)
    : theta{static_cast<float>(theta_per_cycle / to_ms(clock.timing.cycle()))},
      clock_(clock),
      guard_(guard),
      usual_hop_(planned_hop(brief_time_unit, clock.timing.cycle(), usual_success, theta).delay(theta)) {}

void WaysUp::set_links(std::span<LinkState> links) {
    const Timing& timing = clock_.timing;
    ways_.clear();
    for (LinkState& link : links) {
        if (link.goes_down()) continue;
        DelaySamples samples;
        std::array<Duration, sampled_phases> delays{};
        for (int phase = 0; phase < sampled_phases; ++phase)
            samples.add(delays.at(phase) = planned_delay(link, timing.cycle() * phase / sampled_phases, timing), theta);
        ways_.push_back({&link, samples.delay(theta)});
        std::ranges::sort(delays);
        auto& longest = ways_.back().longest;
        for (std::size_t share = 0; share < longest.size(); ++share) {
            const std::size_t last = (share + 1) * sampled_phases / longest.size() - 1;
            longest.at(share) = delays.at(last) + timing.cycle() / sampled_phases;
        }
        if (ways_.size() > 1) continue;
        // A failed try costs a whole wait for the next relay's turn, unless another window comes before that.
        // Failures come in runs, so each further window helps less.
        const std::size_t chances = link.appointments.empty() ? std::max<std::size_t>(link.windows.size(), 1) : 1;
        const double in_time = 1 - (1 - planned_success(link.plan)) / std::sqrt(static_cast<double>(chances));
        const DelaySamples prior = planned_hop({}, delays.back() - delays.front(), in_time, theta);
        meter.set_prior(prior, theta);
        planned_hop_ = prior.delay(theta);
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

void WaysUp::add_sample(Instant now, Duration excess) {
    settled_at_ = std::min(settled_at_, now + settling_cycles * clock_.timing.cycle());
    if (now < settled_at_) return;
    if (excess > outlier_cycles * clock_.timing.cycle()) return meter.add_drop(now);
    meter.add(now, excess > clock_.timing.tick ? excess : 0us);
}

LinkState* WaysUp::appointed() const {
    return !ways_.empty() && !ways_.front().link->appointments.empty() ? ways_.front().link : nullptr;
}

Slot WaysUp::appointment_slot(std::size_t index, SlotClock::Turn turn) const {
    const Timing& timing = clock_.timing;
    LinkState& link = *ways_.front().link;
    const Appointment& appointment = link.plan.appointments[index];
    // The acknowledgement is loaded by the cycle, and a slot may end in the next.
    const bool has_news =
        !link.plan.gateway &&
        (is_news_cycle(link.plan.neighbour, turn.cycle) ||
         (appointment.start + appointment.length > cycle_ticks && is_news_cycle(link.plan.neighbour, turn.cycle + 1)));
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
        return std::tuple(!has_clock(now, *way.link), !works(now, *way.link), way.link->is_broken(), way.planned.mean);
    });
    return has_clock(now, *best.link) ? &best : nullptr;
}

Instant WaysUp::cut_off_since() const {
    Instant since = ways_.empty() ? never : Instant::min();
    for (const Way& way : ways_) since = std::max(since, way.link->failing_since());
    return since;
}

Delay WaysUp::planned_beyond(const LinkState& link) const {
    return std::max(link.plan.hops - 1, 0) * usual_hop_ + usual_wired;
}

Delay WaysUp::excess(Instant now, const LinkState& link) const { return meter.delay(now) + beyond(now, link); }

ClassBounds WaysUp::class_bounds(Instant now, const LinkState& link) const {
    if (!works(now, link)) return {};
    const DelaySamples own = meter.samples(now);
    const Delay rest = beyond(now, link);
    ClassBounds bounds(own.delay(theta) + rest, theta);
    bounds.tighten(own.prompt() + rest, theta);
    return bounds;
}

Delay WaysUp::beyond(Instant now, const LinkState& link) const {
    return hop_toll(now, guard_, link) + (now < link.news_at + news_life ? link.news.excess : planned_beyond(link));
}

Delay WaysUp::planned_excess(const LinkState& link) const { return planned_hop_ + planned_beyond(link); }

std::optional<Duration> WaysUp::bound(const Way& way, const Delay& excess, double q) const {
    // The wait for a slot has no tail, so where little else varies, its longest is less than its variance would add.
    return std::min(delay_bound(way.planned + excess, theta, q),
                    delay_bound(Delay::fixed(way.longest.back()) + excess, theta, q));
}

double WaysUp::chance_late(const Way& way, const Delay& excess, Duration deadline) const {
    double sum = 0;
    for (const Duration planned : way.longest) sum += chance_over(excess, theta, deadline - planned);
    return sum / static_cast<double>(way.longest.size());
}

FlowRank WaysUp::level(Instant now, const LinkState& link) {
    return now < link.news_at + level_life ? link.news.level : last_rank;
}

}  // namespace punctual::mesh

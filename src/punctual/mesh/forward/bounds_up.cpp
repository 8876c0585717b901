#include "punctual/mesh/forward/bounds_up.hpp"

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
/// A reading that is held up for longer counts as dropped. One such delay would otherwise decide the hop's moments.
constexpr int outlier_cycles = 4;
/// A new way's first failures are those of neighbours that have not yet switched.
constexpr int settling_cycles = 30;
/// A link that fails more than this is to blame for a bound that does not fit.
constexpr double weak_success = 0.8;

double planned_success(const Link& link) {
    float best = 0;
    for (const Appointment& appointment : link.appointments) {
        for (const LinkChannel& channel : appointment.channels) best = std::max(best, channel.success);
    }
    for (const FarWindow& window : link.windows) best = std::max(best, window.channel.success);
    return best;
}

}  // namespace

BoundsUp::BoundsUp(const SlotClock& clock, const HopGuard& guard, const WaysUp& ways, const Fitted::Upward& fitted)
    : theta{static_cast<float>(theta_per_cycle / to_ms(clock.timing.cycle()))},
      clock_(clock),
      guard_(guard),
      ways_(ways),
      fitted_(fitted),
      usual_hop_(planned_hop(brief_time_unit, clock.timing.cycle(), usual_success, theta).delay(theta)) {}

void BoundsUp::forget_tries() {
    meter_ = {};
    settled_at_ = planned_.empty() ? Instant::min() : never;
}

void BoundsUp::on_plan(bool is_whole) {
    const Timing& timing = clock_.timing;
    planned_.clear();
    for (const WaysUp::Way& way : ways_.all()) {
        LinkState& link = *way.link;
        if (is_whole) link.news.excess = planned_beyond(link);
        const PlannedDelays delays = planned_delays(link, timing);
        DelaySamples samples;
        for (const Duration delay : delays) samples.add(delay, theta);
        auto& longest = planned_.emplace_back(samples.delay(theta)).longest;
        for (std::size_t share = 0; share < longest.size(); ++share) {
            const std::size_t last = (share + 1) * sampled_phases / longest.size() - 1;
            longest.at(share) = delays.at(last) + timing.cycle() / sampled_phases;
        }
        if (planned_.size() > 1) continue;
        // A failed try costs a whole wait for the next relay's turn, unless another window comes before that.
        // Failures come in runs, so each further window helps less.
        const std::size_t chances = link.appointments.empty() ? std::max<std::size_t>(link.windows.size(), 1) : 1;
        const double in_time = 1 - (1 - planned_success(link.plan)) / std::sqrt(static_cast<double>(chances));
        const DelaySamples prior = planned_hop({}, delays.back() - delays.front(), in_time, theta);
        meter_.set_prior(prior, theta);
        planned_hop_ = prior.delay(theta);
    }
}

void BoundsUp::on_try(Instant now, const Slot& slot, Queued& item, bool delivered) {
    if (delivered) measure(now, item, slot.arrival - item.planned_arrival);
}

void BoundsUp::on_left_behind(Instant now, const Slot& slot, Queued& item) {
    if (item.planned_arrival != never) measure(now, item, slot.arrival - item.planned_arrival);
}

void BoundsUp::on_expired(Instant now, const Queued& item) {
    // It would have taken at least this much longer, and a message with more time would still be waiting.
    if (item.has_fitted() && !item.measured && item.planned_arrival != never)
        add_sample(now, std::max(now - item.planned_arrival, 0us) + clock_.timing.cycle());
}

void BoundsUp::measure(Instant now, Queued& item, Duration excess) {
    // Every message that was tried counts. Otherwise a bound that is too high would keep away its own correction.
    const bool counts = item.has_fitted() || item.tries > 0;
    // One that did not count at its first turn has since waited for room, which is no delay of the hop.
    if (!std::exchange(item.measured, true) && counts) add_sample(now, excess);
}

void BoundsUp::add_sample(Instant now, Duration excess) {
    settled_at_ = std::min(settled_at_, now + settling_cycles * clock_.timing.cycle());
    if (now < settled_at_) return;
    if (excess > outlier_cycles * clock_.timing.cycle()) return meter_.add_drop(now);
    meter_.add(now, excess > clock_.timing.tick ? excess : 0us);
}

Delay BoundsUp::planned_beyond(const LinkState& link) const {
    return std::max(link.plan.hops - 1, 0) * usual_hop_ + usual_wired;
}

Delay BoundsUp::excess(Instant now, const LinkState& link) const { return meter_.delay(now) + beyond(now, link); }

ClassBounds BoundsUp::class_bounds(Instant now, const LinkState& link) const {
    if (!ways_.works(now, link)) return {};
    const DelaySamples own = meter_.samples(now);
    const Delay rest = beyond(now, link);
    ClassBounds bounds(own.delay(theta) + rest, theta);
    bounds.tighten(own.prompt() + rest, theta);
    return bounds;
}

Delay BoundsUp::beyond(Instant now, const LinkState& link) const {
    return hop_toll(now, guard_, link) + (now < link.news_at + news_life ? link.news.excess : planned_beyond(link));
}

Delay BoundsUp::planned_excess(const LinkState& link) const { return planned_hop_ + planned_beyond(link); }

std::optional<Duration> BoundsUp::bound(const Planned& way, const Delay& excess, double q) const {
    // The wait for a slot has no tail, so where little else varies, its longest is less than its variance would add.
    return std::min(delay_bound(way.delay + excess, theta, q),
                    delay_bound(Delay::fixed(way.longest.back()) + excess, theta, q));
}

double BoundsUp::chance_late(const Planned& way, const Delay& excess, Duration deadline) const {
    double sum = 0;
    for (const Duration planned : way.longest) sum += chance_over(excess, theta, deadline - planned);
    return sum / static_cast<double>(way.longest.size());
}

Delay BoundsUp::news(Instant now, const WaysUp::Way& way) const {
    return excess(now, *way.link) + Delay::fixed(std::max(way.planned - ways_.all().front().planned, 0us));
}

PathReport BoundsUp::assess(Instant now, const WaysUp::Way& way, Duration wait, const FlowSpec& flow,
                            Duration pace) const {
    const LinkState& link = *way.link;
    const Planned& planned = planned_.at(&way - ways_.all().data());
    const Delay whole = excess(now, link) + Delay::fixed(wait);
    PathReport report{.bound = bound(planned, whole, flow.q), .hops = link.plan.hops, .via = link.plan.neighbour};
    const auto fits = [&](const std::optional<Duration>& bound) { return bound && *bound <= flow.deadline; };
    if (!fits(report.bound) && chance_late(planned, whole, flow.deadline) <= 1 - flow.q) report.bound = flow.deadline;
    if (fits(report.bound)) return report;
    report.strict_verdict = !fits(bound(planned, planned_excess(link), flow.q)) ? Verdict::path_too_slow
                            : ways_.success < weak_success                      ? Verdict::weak_link
                                                                                : Verdict::busy_relay;
    if (!fits(bound(planned, whole, verdict_q(std::min(flow.q, fitted_.hopeful_q), pace))))
        report.verdict = report.strict_verdict;
    return report;
}

}  // namespace punctual::mesh

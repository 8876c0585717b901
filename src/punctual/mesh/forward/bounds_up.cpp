#include "punctual/mesh/forward/bounds_up.hpp"

namespace punctual::mesh {
namespace {

/// A failure costs a reading a whole cycle, or less on the last hop and where a link has several slots.
constexpr int steps_per_cycle = 4;
/// Of a hop that has sent no news yet.
constexpr float usual_success = 0.98F;
/// From a gateway's radio to two disks and the controller, until the gateway says otherwise.
constexpr PathDelay usual_wired{5ms};
/// A slow sensor hears news with one heartbeat in four.
constexpr Duration news_life = 20s;
/// Plans give their times in steps of ten ticks, so slots that lead to the same frame may seem that far apart.
constexpr int rounded_ticks = 11;
/// A new way's first failures are those of neighbours that have not yet switched.
constexpr int settling_cycles = 30;
/// Of the misses that a flow may have, its bound counts on this share. The rest is for the error of measured chances.
constexpr double trusted_share = 0.8;
/// A link that fails more than this is to blame for a bound that does not fit.
constexpr double weak_success = 0.8;

/// A report is that long. Its frame misses windows that a reading makes, so its delay says nothing of a reading's. A
/// sensor in doubt repeats its report, and on a quiet path the doubt would feed itself.
bool is_long_proof(const Message& message) {
    constexpr std::size_t most_short_bytes = 16;
    return message.kind == Kind::proof && message.payload.size() > most_short_bytes;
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

BoundsUp::BoundsUp(const SlotClock& clock, const HopGuard& guard, const WaysUp& ways, const Fitted::Upward& fitted)
    : clock_(clock), guard_(guard), ways_(ways), fitted_(fitted) {}

Duration BoundsUp::step() const { return clock_.timing.cycle() / steps_per_cycle; }

void BoundsUp::forget_tries() {
    settled_at_ = hops_.empty() ? Instant::min() : never;
    hops_.clear();
}

void BoundsUp::on_plan(bool is_whole) {
    const Timing& timing = clock_.timing;
    const std::vector<Hop> before = std::exchange(hops_, {});
    hops_.reserve(ways_.all().size());
    for (const WaysUp::Way& way : ways_.all()) {
        LinkState& link = *way.link;
        if (is_whole) link.news.excess = planned_beyond(link);
        const auto old = std::ranges::find(before, link.plan.neighbour, &Hop::neighbour);
        Hop& hop = hops_.emplace_back(old != before.end() ? *old : Hop{link.plan.neighbour});
        const PlannedDelays delays = planned_delays(link, timing);
        for (std::size_t share = 0; share < hop.longest.size(); ++share) {
            const std::size_t last = (share + 1) * sampled_phases / hop.longest.size() - 1;
            hop.longest.at(share) = delays.at(last) + timing.cycle() / sampled_phases;
        }
        // A failed try costs a whole wait for the next relay's turn, unless another window comes before that.
        // Failures come in runs, so each further window helps less.
        const std::size_t chances = link.appointments.empty() ? std::max<std::size_t>(link.windows.size(), 1) : 1;
        const double in_time = 1 - (1 - planned_success(link.plan)) / std::sqrt(static_cast<double>(chances));
        const Duration gap = std::min(delays.back() - delays.front(), steps_per_cycle * step());
        hop.meter.set_plan({.gap = gap, .success = static_cast<float>(in_time)}, step());
        hop.read_at = Instant::min();
    }
}

std::size_t BoundsUp::place_of(Address neighbour) const {
    const auto found = std::ranges::find(hops_, neighbour, &Hop::neighbour);
    return found != hops_.end() ? found - hops_.begin() : 0;
}

void BoundsUp::on_try(Instant now, const Slot& slot, Queued& item, bool delivered) {
    const LinkState& link = *slot.link;
    if (item.first_tried == broadcast) item.first_tried = link.plan.neighbour;
    UnansweredTries& unanswered = hops_.at(place_of(link.plan.neighbour)).unanswered;
    unanswered.on_try(slot.first_bit, delivered);
    measure(now, item, slot.arrival - item.planned_arrival,
            delivered ? 1 : unanswered.chance_arrived(link.news.repeats));
}

void BoundsUp::on_left_behind(Instant now, const Slot& slot, Queued& item) {
    if (item.planned_arrival != never) measure(now, item, slot.arrival - item.planned_arrival);
}

void BoundsUp::on_expired(Instant now, const Queued& item) {
    // It would have taken at least this much longer, and a message with more time would still be waiting.
    if (item.has_fitted() && item.planned_arrival != never)
        add_sample(now, item, std::max(now - item.planned_arrival, 0us) + clock_.timing.cycle(), item.unmeasured);
}

void BoundsUp::on_pushed_out(Instant now) {
    if (const WaysUp::Way* way = ways_.present(now)) hops_.at(place_of(way->link->plan.neighbour)).meter.add_drop(now);
}

void BoundsUp::measure(Instant now, Queued& item, Duration excess, float share) {
    const float weight = share * item.unmeasured;
    // One that did not count at its first turn has since waited for room, which is no delay of the hop.
    item.unmeasured -= weight;
    // Every message that was tried counts. Otherwise a bound that is too high would keep away its own correction.
    if (item.has_fitted() || item.tries > 0) add_sample(now, item, excess, weight);
}

void BoundsUp::add_sample(Instant now, const Queued& item, Duration excess, float weight) {
    if (weight <= 0 || hops_.empty() || is_long_proof(item.message)) return;
    settled_at_ = std::min(settled_at_, now + settling_cycles * clock_.timing.cycle());
    if (now < settled_at_) return;
    hops_[place_of(item.first_tried)].meter.add(now, excess - rounded_ticks * clock_.timing.tick, weight);
}

PathDelay BoundsUp::planned_beyond(const LinkState& link) const {
    const PlannedHop usual{brief_time_unit, steps_per_cycle * step(), usual_success};
    return std::max(link.plan.hops - 1, 0) * usual.delay(step()) + usual_wired;
}

PathDelay BoundsUp::excess(Instant now, const LinkState& link) const {
    const Hop& hop = hops_.at(place_of(link.plan.neighbour));
    if (now >= hop.read_at + DelayMeter::tick) {
        hop.read_at = now;
        hop.delay = hop.meter.chances(now).as_setbacks();
    }
    return hop.delay + PathDelay{hop_toll(now, guard_, link)} +
           (now < link.news_at + news_life ? link.news.excess : planned_beyond(link));
}

LateChances BoundsUp::chances_of(const PathDelay& delay) const {
    return fitted_.chebyshev > 0 ? LateChances::chebyshev(delay, step()) : LateChances(delay, step());
}

LateChances BoundsUp::late_chances(Instant now, const LinkState& link) const { return chances_of(excess(now, link)); }

ClassBounds BoundsUp::class_bounds(Instant now, const LinkState& link) const {
    if (!ways_.works(now, link)) return {};
    const Hop& hop = hops_.at(place_of(link.plan.neighbour));
    const PathDelay path = excess(now, link);
    const PathDelay setbacks{.rates = path.rates, .has_drops = path.has_drops};
    if (std::exchange(hop.setbacks, setbacks) != setbacks) hop.bounds = ClassBounds(chances_of(setbacks));
    return hop.bounds.plus(path.base);
}

PathDelay BoundsUp::news(Instant now, const WaysUp::Way& way) const {
    return excess(now, *way.link) + PathDelay{std::max(way.planned - ways_.all().front().planned, 0us)};
}

std::optional<Duration> BoundsUp::bound(const Hop& hop, const LateChances& excess, double q) {
    const auto is_enough = [&](Duration time) {
        double sum = 0;
        for (const Duration planned : hop.longest) sum += excess.over(time - planned);
        return sum <= (1 - q) * static_cast<double>(hop.longest.size());
    };
    Duration enough = hop.longest.back() + excess.longest();
    if (enough >= ClassBounds::none || !is_enough(enough)) return std::nullopt;
    for (Duration too_short{}; enough - too_short > 100us;) {
        const Duration middle = (too_short + enough) / 2;
        (is_enough(middle) ? enough : too_short) = middle;
    }
    return enough;
}

PathReport BoundsUp::assess(Instant now, const WaysUp::Way& way, Duration wait, const FlowSpec& flow,
                            Duration pace) const {
    const LinkState& link = *way.link;
    const Hop& hop = hops_.at(place_of(link.plan.neighbour));
    const LateChances chances = chances_of(excess(now, link) + PathDelay{wait});
    const double cautious_q = 1 - trusted_share * (1 - flow.q);
    PathReport report{.bound = bound(hop, chances, cautious_q), .hops = link.plan.hops, .via = link.plan.neighbour};
    const auto fits = [&](const std::optional<Duration>& time) { return time && *time <= flow.deadline; };
    if (fits(report.bound)) return report;
    const LateChances idle = chances_of(hop.meter.plan().delay(step()) + planned_beyond(link));
    report.strict_verdict = !fits(bound(hop, idle, flow.q)) ? Verdict::path_too_slow
                            : ways_.success < weak_success  ? Verdict::weak_link
                                                            : Verdict::busy_relay;
    if (!fits(bound(hop, chances, verdict_q(std::min(flow.q, fitted_.hopeful_q), pace))))
        report.verdict = report.strict_verdict;
    return report;
}

}  // namespace punctual::mesh

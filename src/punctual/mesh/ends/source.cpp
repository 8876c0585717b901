#include "punctual/mesh/ends/source.hpp"

#include "punctual/mesh/admission/grant_issuer.hpp"

namespace punctual::mesh {
namespace {

constexpr int burst_messages = 4;
/// So many readings over the declared rate are still carried, while the report of it is on its way.
constexpr int spared_messages = 16;
/// Clocks and timers may run this much fast.
constexpr double rate_tolerance = 1.1;
constexpr Duration over_rate_memory = 2s;
constexpr Duration assess_gap = 100ms;
/// A bound that is over D for less than this is a passing queue, not a verdict.
constexpr Duration time_to_give_up = 900ms;
constexpr Duration tight_time_to_give_up = 400ms;
constexpr Duration time_to_resume = 1s;
/// After a start or a gap, gateways get this many readings to find the serial by before any is brief.
constexpr int readings_before_brief = 16;
/// The longest life of a brief reading, in the flow's shortest periods. No more can overtake it than a gateway expects.
constexpr int brief_life_periods = most_overtakers - burst_messages - 1;

}  // namespace

Source::Source(Instant now, const FlowSpec& flow, Serial first_serial, const EndContext& context,
               DeviceListener& listener)
    : flow_(flow),
      context_(context),
      listener_(listener),
      reporter_(now, flow, context.forwarder, context.key, context.random),
      next_serial_(first_serial),
      paid_until_(now),
      offered_at_(now - flow.period),
      gap_(flow.period),
      last_fitted_(now) {}

void Source::change(Instant now, const FlowSpec& flow) {
    if (flow.min_period != flow_.min_period) paid_until_ = now;
    flow_ = flow;
    reporter_.change(flow);
    reporter_.hurry(now);
    assess_at_ = now;
}

std::optional<PathReport> Source::assess(Instant now) {
    if (now < assess_at_ && path_) return path_;
    assess_at_ = now + assess_gap;
    path_ = context_.forwarder.assess(now, flow_, Offered{std::max(gap_, now - offered_at_), grant_.spare});
    if (!path_) return path_;
    const Verdict before = verdict_;
    const FirstHop::Prospect hop = context_.forwarder.first_hop(flow_);
    // A few lucky tries don't undo a verdict.
    if (before != Verdict::fits && path_->verdict == Verdict::fits &&
        (hop.lasting || (before == Verdict::weak_link && hop.doubtful)))
        path_->verdict = Verdict::weak_link;
    if (path_->verdict == Verdict::fits) {
        if (!still_in_doubt(hop)) last_fitted_ = now;
        if (now >= last_unfit_ + time_to_resume) verdict_ = Verdict::fits;
    } else {
        // A slow flow is assessed seldom, so one bad look counts only from when it was taken.
        if (last_unfit_ < last_fitted_) last_fitted_ = now;
        last_unfit_ = now;
        const bool hasty =
            path_->verdict == Verdict::weak_link && FirstHop::is_tight(flow_.deadline - wired_time, flow_.q);
        const Duration patience = hasty ? tight_time_to_give_up : time_to_give_up;
        if (now - last_fitted_ >= patience || path_->verdict == Verdict::shed) verdict_ = path_->verdict;
    }
    if (verdict_ != Verdict::fits && verdict_ != Verdict::over_rate) context_.forwarder.on_trouble();
    if (now < over_rate_until_) verdict_ = Verdict::over_rate;
    path_->verdict = verdict_;
    if (verdict_ != before) reporter_.hurry(now);
    return path_;
}

bool Source::still_in_doubt(const FirstHop::Prospect& hop) const { return hop.doubtful && last_unfit_ >= last_fitted_; }

void Source::send(Instant now, const Payload& payload) {
    const Serial serial = next_serial_++;
    gap_ = now - std::exchange(offered_at_, now);
    context_.blocks.enter(next_serial_ / serial_block);
    const bool over_rate = paid_until_ - now > burst_messages * flow_.min_period;
    if (over_rate && std::exchange(over_rate_until_, now + over_rate_memory) <= now) {
        // Each reading that is dropped before the controller knows is a promised miss.
        assess_at_ = now;
        reporter_.hurry(now);
        reporter_.send(now, serial, assess(now));
        spared_ = 0;
    }
    if (over_rate && spared_++ >= spared_messages) {
        context_.drops.on_drop(flow_.id, DropReason::over_rate);
        return;
    }
    if (!over_rate) paid_until_ = std::max(paid_until_, now) + scaled(flow_.min_period, 1 / rate_tolerance);
    assess(now);
    steady_readings_ = path_ && verdict_ == Verdict::fits ? std::min(steady_readings_ + 1, readings_before_brief) : 0;
    if (verdict_ == Verdict::shed) {
        context_.drops.on_drop(flow_.id, DropReason::shed);
        return;
    }
    // Once the excess is dropped, the reports of it have had their time.
    if (verdict_ != Verdict::over_rate || spared_ <= spared_messages) reporter_.tell_of_gap(now, serial, gap_);
    Kind kind = verdict_ == Verdict::fits && !grant_.spare ? Kind::reading : Kind::spare_reading;
    if (kind == Kind::reading && reporter_.wants_proof(now, gap_)) {
        kind = Kind::vital_reading;
        reporter_.on_proof_sent(now);
    }
    // The clocks that count its life down may all run slow.
    const Duration life = scaled(life_of(kind, flow_), 1 - 2e-6 * context_.clock_ppm);
    Message reading = make_message(kind, flow_, serial, payload, now + life, context_.key);
    reading.urgent = reporter_.urgent() && !reading.is_spare();
    reading.brief = kind == Kind::reading && steady_readings_ == readings_before_brief &&
                    life <= brief_life_periods * flow_.min_period;
    context_.forwarder.submit(now, reading);
    if (reporter_.wants_company(now)) reporter_.send(now, next_serial_, path_);
}

void Source::on_grant(Instant now, const Grant& grant) {
    grant_ = grant;
    grant_expires_ = now + grant_life;
}

void Source::on_wakeup(Instant now) {
    if (now >= grant_expires_) on_grant(now, {flow_.id});
    if (std::exchange(told_state_, grant_.state) != grant_.state) listener_.on_state(now, flow_.id, grant_.state);
    // A slow flow's own readings would take seconds to settle the matter. Each report is a few more tries.
    if (verdict_ == Verdict::fits) {
        const FirstHop::Prospect hop = context_.forwarder.first_hop(flow_);
        if (hop.suspect || still_in_doubt(hop)) reporter_.hurry(now);
    }
    if (now >= reporter_.due()) reporter_.send(now, next_serial_, assess(now));
}

}  // namespace punctual::mesh

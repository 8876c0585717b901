#include "punctual/controller/promise/path_news.hpp"

namespace punctual::control {
namespace {

// Of the 2 s in which a flow that does not fit must be marked, the rest is the router's to find that out.
constexpr Duration valve_grace = 1s;
// A sensor has already waited for its verdict to last.
constexpr Duration sensor_grace = 550ms;
constexpr Duration verdict_life = 2500ms;
// Messages under a forecast earn and cost as they do in the ledger. At 1 they have refuted it, and they keep enough
// more to pay for one miss.
constexpr double most_credit = 2;
// A bound that is higher by no more than this is the same forecast.
constexpr double bound_wavers = 1.25;
// A path that drops too much to have a bound counts as having one above all others.
constexpr Duration no_bound = 1h;

}  // namespace

Cause cause_of(Verdict verdict) {
    switch (verdict) {
        case Verdict::fits:
            return Cause::none;
        case Verdict::path_too_slow:
            return Cause::path_too_slow;
        case Verdict::weak_link:
            return Cause::weak_link;
        case Verdict::busy_relay:
            return Cause::busy_relay;
        case Verdict::shed:
            return Cause::shed;
        case Verdict::over_rate:
            return Cause::over_rate;
    }
    return Cause::none;
}

void PathNews::on_report(Instant at, const PathReport& report) {
    if (at < report_at_) return;
    report_at_ = at;
    report_ = report;
    // A message that overtook the report has told of a bad verdict, but not which.
    // A report's time is rounded further down than a reading's, and word of a broken rate can't wait for the next.
    const bool stands =
        report.verdict == Verdict::over_rate || (cause_ != Cause::none && report.verdict != Verdict::fits);
    on_verdict(stands ? std::max(at, verdict_at_) : at, cause_of(report.verdict));
}

void PathNews::on_verdict(Instant at, Cause cause) {
    if (at < verdict_at_) return;
    if (cause_ == Cause::none) unfit_since_ = at;
    verdict_at_ = at;
    cause_ = cause;
}

void PathNews::on_message(Instant at, bool fits) {
    const Cause unfit = cause_ != Cause::none ? cause_ : Cause::busy_relay;
    on_verdict(at, fits ? Cause::none : unfit);
}

void PathNews::on_sign_of_life(Instant at) {
    if (at > verdict_at_ + verdict_life) cause_ = Cause::none;
}

void PathNews::on_time(double q, bool admitted) {
    if (!is_forecast(cause_)) return;
    // Under a promise, one message that gets through must not vouch for a bound that has leapt.
    if (report_ && (!admitted || !refuted()))
        refuted_bound_ = std::max(credit_ > 0 ? refuted_bound_ : 0us, report_->bound.value_or(no_bound));
    credit_ = std::min(credit_ + 1 - q, most_credit);
}

bool PathNews::has_leapt() const {
    return report_ && refuted_bound_ > 0us && report_->bound.value_or(no_bound) > scaled(refuted_bound_, bound_wavers);
}

void PathNews::missed(std::int64_t count) { credit_ = std::max(0.0, credit_ - static_cast<double>(count)); }

Cause PathNews::trouble(Lookout& lookout, Direction direction, bool admitted, bool failing_over) const {
    // The other verdicts are measured, or mean that messages are being thrown away: waiting would only spend the
    // budget.
    const bool may_pass =
        admitted && (is_forecast(cause_) || cause_ == Cause::no_route || (failing_over && cause_ == Cause::weak_link));
    const Duration grace = direction == Direction::up ? sensor_grace : valve_grace;
    return may_pass && !lookout.passed(unfit_since_ + grace) ? Cause::none : cause_;
}

}  // namespace punctual::control

#pragma once

#include <optional>
#include <vector>

#include "punctual/report/breaches.hpp"
#include "punctual/report/flow_rows.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::report {

inline constexpr std::size_t window_messages = 2000;
/// The promised misses that a window may hold.
inline std::size_t miss_budget(double q) { return static_cast<std::size_t>((1 - q) * window_messages + 1e-6); }
/// The time that a mark may take.
inline constexpr Duration notice = 2s;
/// A receipt may come this long after the deadline.
inline constexpr Duration receipt_wait = 1s;
/// The time allowed for news to reach the controller's application.
inline constexpr Duration telling = 250ms;

/// The chance of `misses` or more among `total` independent messages.
double binomial_tail(std::uint64_t total, std::uint64_t misses, double chance);

/// What became of one message that was sent.
struct Fate {
    bool promised = false;
    bool on_time = false;
    /// If it was handed over within D. A command that has this may still miss, for want of a receipt.
    std::optional<Duration> delay;

    [[nodiscard]] bool promised_miss() const { return promised && !on_time; }
};

/// Gateway outages, cut short where the applications stop sending.
struct Blackouts {
    Spans dark;  ///< Fewer than two gateways run.
    Spans deaf;  ///< The controller can hear none.
};

Blackouts blackouts_of(const Directory& directory, const Scenario& scenario);

/// The spans between one change of the scenario and the next, from its start to where the applications stop sending.
Spans unchanging_spans(const Scenario& scenario);
/// The same, less the time that a plant may take to settle.
Spans steady_stretches(const Scenario& scenario);

/// `span`, cut short where the applications stop sending.
inline Span clipped(Span span, const Scenario& scenario) {
    return {std::min(span.from, end_of_sending(scenario)), std::min(span.until, end_of_sending(scenario))};
}

/// All that is known of one flow, for the checks.
struct FlowCase {
    const FlowEntry& flow;
    const Scenario& scenario;
    const Blackouts& blackouts;
    FlowEvents events;
    FlowRows rows;

    // Filled in by `check_delivery`.
    PagedVector<Fate> fates;  ///< One for each of `rows.sent`.
    std::uint64_t receipts = 0;
    std::uint64_t prompt_receipts = 0;  ///< Back within D.

    // Filled in by `check_probability`.
    std::uint64_t promised = 0;
    std::uint64_t excused = 0;  ///< Promised misses shortly before a degraded mark.
    std::uint64_t unexcused = 0;
};

/// Delivery is clean, and acknowledged means safe. Comes before the other checks.
void check_delivery(FlowCase& flow, Breaches& breaches);
/// The stated probability holds.
void check_probability(FlowCase& flow, Breaches& breaches);
/// Marks are no excuse for ever.
void check_relapses(const FlowCase& flow, const Spans& steady, Breaches& breaches);
/// No flow misses silently.
void check_status(const FlowCase& flow, Breaches& breaches);
/// The applications sent what the scenario asks for.
void check_offered(const FlowCase& flow, Breaches& breaches);

}  // namespace punctual::report

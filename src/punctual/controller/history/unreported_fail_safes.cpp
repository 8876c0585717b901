#include "punctual/controller/history/unreported_fail_safes.hpp"

#include <fmt/format.h>

#include "punctual/controller/history/stored_rows.hpp"

namespace punctual::control {
namespace {

/// For the errors of the last receipt's date.
constexpr Duration date_margin = 1s;
constexpr std::size_t most_named_valves = 5;

}  // namespace

void add_unreported_fail_safes(std::vector<HistoryGap>& gaps, Controller& controller, const NumberSet& valves,
                               wire::TimeSpan asked) {
    const UtcTime today = controller.history_date();
    HistoryGap gap{.cause = HistoryGap::Cause::unreported_fail_safes, .span = {today, today}};
    std::vector<std::string_view> names;
    for (const auto& [name, loop, spec] : controller.directory().flows) {
        if (spec.direction != Direction::down || !valves.contains(number(spec.id))) continue;
        const FlowStatus status = controller.status(spec.id);
        if (status.fail_safe || !status.watchdog_ran_out) continue;
        // No answer is sure to have the rows of the last moments.
        const Duration age = controller.now() - *status.watchdog_ran_out;
        const wire::TimeSpan silence{today - age - date_margin, today};
        if (age < writing_time || !silence.overlaps(asked)) continue;
        gap.span = gap.span.joined(silence);
        gap.flows.push_back(spec.id);
        if (names.size() < most_named_valves) names.emplace_back(name);
    }
    if (gap.flows.empty()) return;
    gap.reason = fmt::format(
        "the watchdog of {}{} ran out, and no report of a fail-safe action has come yet", fmt::join(names, ", "),
        gap.flows.size() > names.size() ? fmt::format(" and {} more", gap.flows.size() - names.size()) : "");
    gaps.push_back(std::move(gap));
}

}  // namespace punctual::control

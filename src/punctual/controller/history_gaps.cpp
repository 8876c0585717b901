#include "punctual/controller/history_gaps.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace punctual {

void add_gap(std::vector<HistoryGap>& gaps, HistoryGap gap) {
    const auto alike = std::ranges::find_if(gaps, [&](const HistoryGap& other) {
        return std::tie(other.cause, other.reason, other.flows) == std::tie(gap.cause, gap.reason, gap.flows);
    });
    if (alike == gaps.end()) return gaps.push_back(std::move(gap));
    alike->span = alike->span.joined(gap.span);
}

std::string reasons_of(const std::vector<HistoryGap>& gaps) {
    std::vector<std::string_view> reasons;
    reasons.reserve(gaps.size());
    for (const HistoryGap& gap : gaps) reasons.emplace_back(gap.reason);
    return fmt::format("{}", fmt::join(reasons, "; "));
}

HistoryGap gap_of(const wire::HistoryRow& dropped) {
    HistoryGap gap{HistoryGap::Cause::never_stored,
                   "a controller could store no rows for so long that it dropped some of this time",
                   {dropped.at, dropped.at + dropped.uncertainty},
                   {dropped.flow}};
    if (dropped.code == number(wire::RowKind::fail_safe)) {
        gap.cause = HistoryGap::Cause::forgotten_fail_safes;
        gap.reason = dropped.text == "removed"
                         ? "the valve was removed, and has not reported whether it failed safe at this time"
                         : "the valve restarted, or was long cut off, and forgot fail-safe actions of this time";
    } else if (dropped.text == "unknown") {
        gap.reason =
            "a controller and a gateway failed together, so commands that were sent at this time may be missing";
    }
    return gap;
}

}  // namespace punctual

#include "punctual/values/quality.hpp"

#include <array>

namespace punctual {

std::string_view name(Quality quality) {
    constexpr std::array<std::string_view, 6> names{"none", "good", "degraded", "stale", "fault", "fail_safe"};
    return names.at(number(quality));
}

Quality quality_of(const Values& values, bool fresh, FlowState state) {
    if (!fresh) return Quality::stale;
    if (!values.fault.empty()) return Quality::fault;
    return state == FlowState::admitted ? Quality::good : Quality::degraded;
}

Quality quality_of(const Values& values, const wire::HistoryRow& row, Direction direction) {
    if (row.kind == wire::RowKind::fail_safe) return Quality::fail_safe;
    return quality_of(values, true,
                      direction == Direction::up ? static_cast<FlowState>(row.code) : FlowState::admitted);
}

}  // namespace punctual

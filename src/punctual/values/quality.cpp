#include "punctual/values/quality.hpp"

#include <array>

namespace punctual {

std::string_view name(Quality quality) {
    constexpr std::array<std::string_view, 5> names{"none", "good", "degraded", "stale", "fault"};
    return names.at(number(quality));
}

Quality quality_of(const Values& values, bool fresh, FlowState state) {
    if (!fresh) return Quality::stale;
    if (!values.fault.empty()) return Quality::fault;
    return state == FlowState::admitted ? Quality::good : Quality::degraded;
}

}  // namespace punctual

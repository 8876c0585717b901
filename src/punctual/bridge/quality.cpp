#include "punctual/bridge/quality.hpp"

#include <array>

#include "punctual/client/value.hpp"

namespace punctual::bridge {

std::string_view name(Quality quality) {
    constexpr std::array<std::string_view, 5> names{"none", "good", "degraded", "stale", "fault"};
    return names.at(number(quality));
}

Quality quality_of(const Payload& payload, bool fresh, const ValueRange& range, FlowState state) {
    if (!fresh) return Quality::stale;
    if (!client::is_sound(payload) || !range.contains(client::value_of(payload))) return Quality::fault;
    return state == FlowState::admitted ? Quality::good : Quality::degraded;
}

}  // namespace punctual::bridge

#include "punctual/controller/status.hpp"

#include <fmt/format.h>

#include <array>

namespace punctual {

std::string_view name(FlowState state) {
    constexpr std::array names{"pending", "admitted", "degraded", "refused", "closed"};
    return names.at(number(state));
}

std::string_view name(Cause cause) {
    constexpr std::array names{"none",         "no_gateway",    "no_replica",   "never_heard",      "device_silent",
                               "no_route",     "path_too_slow", "weak_link",    "busy_relay",       "shed",
                               "over_rate",    "missing",       "budget_spent", "other_controller", "on_trial",
                               "gateway_lost", "slow_disk",     "boot_counter"};
    static_assert(names.size() == number(Cause::count));
    return names.at(number(cause));
}

std::string_view name(CommandOutcome outcome) {
    constexpr std::array names{"confirmed", "not_sent", "unknown"};
    return names.at(number(outcome));
}

std::string obstacle_to_commanded(const FlowStatus& valve, const FlowSpec& wanted) {
    // Only its controller sees a valve's delays. It tells others no more than the bound for the q in force.
    if (wanted.q > valve.q) return "a valve's q can be raised only while no controller commands it";
    if (valve.bound && *valve.bound <= wanted.deadline) return {};
    return fmt::format("its controller's bound is {:g} ms", to_ms(valve.bound.value_or(valve.deadline)));
}

}  // namespace punctual

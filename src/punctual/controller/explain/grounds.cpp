#include "punctual/controller/explain/grounds.hpp"

#include "punctual/controller/explain/culprit.hpp"

namespace punctual::control {

Grounds grounds_of(Cause cause, Address device, const Surroundings& around) {
    Grounds grounds;
    if (cause == Cause::device_silent) grounds.silent = around.roster.first_silent(around.now, device, around.gateways);
    if (cause == Cause::no_replica) grounds.gateways = around.gateway_states.without_disk(around.now, around.gateways);
    if (is_of_the_path(cause) || cause == Cause::never_heard || cause == Cause::device_silent) {
        const auto& outages = around.outages.latest();
        const auto lasting = std::ranges::find(outages, never, [](const auto& each) { return each.second.until; });
        if (lasting != outages.end()) grounds.gateways = {lasting->first};
    }
    return grounds;
}

}  // namespace punctual::control

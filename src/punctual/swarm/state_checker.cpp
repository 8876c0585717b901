#include "punctual/swarm/state_checker.hpp"

#include <utility>

namespace punctual::swarm {
namespace {

constexpr Duration least_mark = 2s;

}  // namespace

sim::MakeControlProgram StateChecker::watch(sim::MakeControlProgram make) {
    return [this, make = std::move(make)](Instant now, const ApplicationSetting& setting, ControlPort& port) {
        told_.clear();
        port.subscribe(*this);
        return make(now, setting, port);
    };
}

void StateChecker::on_status(const FlowStatus& status) {
    using enum FlowState;
    Told& told = told_[status.flow];
    const FlowState old = std::exchange(told.state, status.state);
    if (old == status.state) return;
    const auto fail = [&](const std::string& kind) {
        failures_.add(kind, fmt::format("flow {} goes from {} to {} at the {}: {}", number(status.flow), name(old),
                                        name(status.state), controller_, status.reason));
    };
    if ((status.state == pending && old != closed) || (status.state == refused && old == admitted)) fail("bad_state");
    if (status.state == admitted && told.marked && status.since - *told.marked < least_mark) fail("flicker");
    if (status.state == degraded && !told.marked) told.marked = status.since;
    if (status.state == admitted || status.state == closed) told.marked.reset();
}

}  // namespace punctual::swarm

#include "punctual/mesh/join/clock_calls.hpp"

namespace punctual::mesh {
namespace {

/// The neighbours' may collide.
constexpr int greetings = 3;
constexpr std::size_t most_windows_to_hear_calls = 12;

}  // namespace

void ClockCalls::on_notice(Instant now) {
    const NodePlan* plan = state_.runner.active();
    greetings_left_ =
        !state_.is_gateway && plan != nullptr && plan->windows.size() > most_windows_to_hear_calls ? greetings : 0;
    greet_at_ = now + state_.random.between(state_.timing.cycle(), 3 * state_.timing.cycle());
}

Instant ClockCalls::run_greetings(Instant now) {
    if (greetings_left_ == 0 || !state_.synced) return never;
    if (now < greet_at_) return greet_at_;
    --greetings_left_;
    const Neighbour* idle = nullptr;
    for (const Neighbour& one : state_.tables.front().all()) {
        const bool is_unplanned = one.gateway && state_.planned_link(one.address) == nullptr;
        if (is_unplanned && (idle == nullptr || one.mean_dbm > idle->mean_dbm)) idle = &one;
    }
    if (idle == nullptr || state_.runner.active() == nullptr) return greetings_left_ = 0, never;
    beacons_.greet(now, state_.synced->timetable.home({idle->address}, 1, state_.network(now)).channel);
    return greet_at_ = now + state_.random.between(state_.timing.cycle(), 3 * state_.timing.cycle());
}

Instant ClockCalls::run(Instant now) { return std::min({run_greetings(now), run_calls(now)}); }

Instant ClockCalls::run_calls(Instant now) {
    const std::vector<Address> missing = state_.runner.missing_clocks(now);
    if (missing.empty() || !state_.synced || !caller_.is_free()) return call_at_ = never;
    // Siblings get the notice together, and must not call in step.
    if (call_at_ == never) call_at_ = now + state_.random.between(0us, state_.timing.cycle() / std::ssize(missing));
    if (now < call_at_) return call_at_;
    // A node's first radio has the same home channel, however many it has.
    const Address neighbour = missing[state_.random.below(missing.size())];
    caller_.call(now, neighbour, state_.synced->timetable.home({neighbour}, 1, state_.network(now)).channel);
    return call_at_ = never;
}

}  // namespace punctual::mesh

#include "punctual/mesh/join/clock_calls.hpp"

namespace punctual::mesh {

Instant ClockCalls::run(Instant now) {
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

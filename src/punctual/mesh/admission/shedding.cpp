#include "punctual/mesh/admission/shedding.hpp"

#include "punctual/mesh/admission/standing.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration first_penalty = 1s;
constexpr Duration longest_penalty = 16s;
constexpr Duration penalty_memory = 60s;

}  // namespace

bool Shedding::is_shed(Instant now, FlowId flow, double standing, double level) {
    State& state = flows_[flow];
    if (state.shed) {
        state.shed = now < state.out_until || level > std::max(0.0, standing - KNOB(HYST, 8));
    } else if (level > standing) {
        const bool again = now < state.out_until + penalty_memory;
        state.penalty = again ? std::min(int(KNOB(PEN, 4)) * state.penalty, longest_penalty) : first_penalty;
        state.out_until = now + state.penalty;
        state.shed = true;
    }
    return state.shed;
}

}  // namespace punctual::mesh

#include "punctual/mesh/old/admission/shedding.hpp"

#include <algorithm>

namespace punctual::mesh::old {
namespace {

/// In steps of the level.
constexpr double return_margin = 3;
/// An alarm's first seconds shed more than must stay out, so the first return is quick.
constexpr Duration first_penalty = 1s;
constexpr int penalty_growth = 2;
/// Every flow is to be back within 30 s of an overload's end, its trial included.
constexpr Duration longest_penalty = 16s;
constexpr Duration penalty_memory = 60s;

}  // namespace

bool Shedding::is_shed(Instant now, FlowId flow, double standing, double level, bool harmless) {
    State& state = flows_[flow];
    if (state.shed) {
        state.shed = now < state.out_until || level > std::max(0.0, standing - (harmless ? 0 : return_margin));
    } else if (level > standing) {
        const bool again = !harmless && now < state.out_until + penalty_memory;
        state.penalty = again ? std::min(penalty_growth * state.penalty, longest_penalty) : first_penalty;
        state.out_until = now + state.penalty;
        state.shed = true;
    }
    return state.shed;
}

}  // namespace punctual::mesh::old

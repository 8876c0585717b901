#include "punctual/mesh/admission/shedding.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {
namespace {

/// Of priorities 1 to 3. On an overloaded path they are lower, and priorities count for more.
constexpr std::array<double, lowest_priority> usual_limits{1.17, 0.95, 0.81};
constexpr std::array<double, lowest_priority> wary_limits{0.92, 0.54, 0.13};
/// Of spare flows, whatever their priority.
constexpr double usual_spare_limit = 0.5;
constexpr double wary_spare_limit = 0.1;
/// The highest standing bears e to this power times as much as the lowest.
constexpr double standing_spread = 0.25;

/// Stopping a flow that is slower than this frees little air. So it waits to see whether the fast ones are enough, and
/// is the last of its priority to go.
constexpr Duration light_pace = 300ms;
constexpr double light_patience = 1.5;
constexpr double light_allowance = 1.3;
/// A lost gateway's flows that are slower than this take as much air as a few of its fast ones, and are all that
/// shows most of its area.
constexpr Duration away_pace = 200ms;
constexpr double away_limit = 1.5;
/// Few of its fast flows can be carried, so the air goes to those with time to spare. One whose bound is this share of
/// its deadline bears the usual waste, and others by the cube of how much better or worse theirs is.
constexpr double usual_bound_share = 0.9;
constexpr double most_away_allowance = 2;

// Loads are shares of a flow's limit. Rates are of pressure per second, and half of all flows move by a pressure of
// 0.7.
constexpr double gross_load = 2;
constexpr double slight_weight = 0.55;
/// Any faster, and more flows leave than must. Any slower, and those that stay spend their budgets in the first
/// seconds.
constexpr double leave_rate = 3;
constexpr double fastest_leave_rate = 6;
/// Without an alarm, the load has not risen. A peak is then likelier to be a fade or a repair, which will pass.
constexpr double calm_haste = 0.2;
constexpr double calm_patience = 1;
constexpr double pressure_leak = 0.1;
constexpr double return_below = 0.5;
constexpr double return_rate = 0.16;
constexpr Duration calm_time = 10s;
/// Below this the overload is plainly over: flows return quickly, and a long penalty is cut short.
constexpr double idle_below = 0.1;
constexpr double idle_return_rate = 0.8;
/// Between these times after an overload, flows return in the order of their standing at any load under their limit.
constexpr Duration shortest_caution = 4s;
constexpr Duration longest_caution = 14s;
/// The same on a better path. All at once, they would overload it before its links are known.
constexpr Duration shortest_move = 1500ms;
constexpr Duration longest_move = 7500ms;

/// A flow that is shed again stays out for longer.
constexpr Duration first_penalty = 2s;
constexpr Duration longest_penalty = 16s;
constexpr Duration penalty_memory = 90s;

/// Between 0 and 1. Multiples of the golden ratio spread any run of numbers evenly.
double standing_of(const FlowSpec& flow) {
    const double place = std::fmod((flow.loop != 0 ? flow.loop : number(flow.id)) * std::numbers::phi, 1.0);
    return 0.03 + 0.94 * place;
}

Duration wait_of(const FlowSpec& flow, Duration shortest, Duration longest) {
    return longest - scaled(longest - shortest, standing_of(flow));
}

/// A loop is no use in part, so its slow flows go with its fast ones.
bool is_light(const Shedding::Case& asked) { return asked.pace > light_pace && asked.flow.loop == 0; }

double allowance_of(const Shedding::Case& asked) {
    if (asked.evacuated) {
        const double room = usual_bound_share * to_ms(asked.flow.deadline) / to_ms(asked.bound);
        return std::min(room * room * room, most_away_allowance);
    }
    return is_light(asked) && asked.flow.priority < lowest_priority ? light_allowance : 1;
}

double limit_of(const Shedding::Case& asked) {
    const double spread = std::exp(standing_spread * (standing_of(asked.flow) - 0.5));
    if (asked.spare) return (asked.path.overloaded() ? wary_spare_limit : usual_spare_limit) * spread;
    if (asked.away && asked.pace > away_pace) return away_limit;
    const std::uint8_t priority = std::min(asked.flow.priority, lowest_priority);
    return (asked.path.overloaded() ? wary_limits : usual_limits).at(priority - 1U) * allowance_of(asked) * spread;
}

}  // namespace

bool Shedding::is_shed(Instant now, const Case& asked) {
    if (asked.flow.priority == 0 && !asked.spare) return false;
    const State fresh{.asked_at = now, .out_until = now, .calm_since = now};
    State& state = flows_.try_emplace(asked.flow.id, fresh).first->second;
    const double seconds = to_seconds(now - std::exchange(state.asked_at, now));
    if (!state.shed) {
        weigh_leaving(now, state, seconds, asked);
    } else if (state.freed_at != never) {
        if (now >= state.freed_at + wait_of(asked.flow, shortest_move, longest_move)) state = fresh;
    } else if (may_return(now, state, seconds, asked)) {
        state.pressure = 0;
        state.shed = false;
    }
    return state.shed;
}

void Shedding::on_better_path(Instant now) {
    for (auto& [flow, state] : flows_) {
        state.penalty = {};
        if (state.shed) state.freed_at = std::min(state.freed_at, now);
    }
}

void Shedding::weigh_leaving(Instant now, State& state, double seconds, const Case& asked) {
    const double limit = limit_of(asked);
    const double passing = asked.path.passing_waste() / limit;
    const double lasting = std::min(passing, asked.path.lasting_waste() / limit);
    // A gross overload is met at once, and a slight one only if it lasts.
    const double excess = std::max(passing - gross_load, slight_weight * (lasting - 1));
    const bool sudden = asked.path.in_alarm(now) || asked.path.overloaded();
    const double rate =
        excess > 0 ? std::min(leave_rate * excess, fastest_leave_rate) * (sudden ? 1 : calm_haste) : -pressure_leak;
    state.pressure = std::max(0.0, state.pressure + seconds * rate);
    const double patience = (is_light(asked) ? light_patience : 0) + (sudden ? 0 : calm_patience);
    if (state.pressure < patience - std::log(1 - standing_of(asked.flow))) return;
    const bool again = state.penalty > 0s && now - state.out_until < penalty_memory;
    state.penalty = again ? std::min(4 * state.penalty, longest_penalty) : first_penalty;
    state.out_until = now + state.penalty;
    state.calm_since = now;
    state.pressure = 0;
    state.shed = true;
}

bool Shedding::may_return(Instant now, State& state, double seconds, const Case& asked) {
    const Congestion& path = asked.path;
    const double limit = limit_of(asked);
    const Instant cautious_until =
        std::max(state.out_until, path.wary_until()) + wait_of(asked.flow, shortest_caution, longest_caution);
    if (!path.overloaded() && now >= cautious_until && path.lasting_waste() < limit) return true;
    const double load = path.passing_waste() / limit;
    if (load > return_below) state.calm_since = now;
    if (load < idle_below) state.out_until = std::min(state.out_until, now + first_penalty);
    if (now < state.out_until || load > return_below) return false;
    // Flows come back slowly at first, and ever faster for as long as that does no harm.
    const double calm = to_seconds(now - state.calm_since) / to_seconds(calm_time);
    state.pressure += seconds * (return_rate * (1 - load / return_below) * (1 + calm * calm) +
                                 idle_return_rate * std::max(0.0, 1 - load / idle_below));
    return state.pressure >= -std::log(standing_of(asked.flow));
}

}  // namespace punctual::mesh

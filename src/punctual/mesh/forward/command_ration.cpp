#include "punctual/mesh/forward/command_ration.hpp"

#include <utility>

#include "punctual/core/instrument.hpp"
#include "punctual/mesh/ends/trial_share.hpp"

namespace punctual::mesh {
namespace {

/// Of a radio's time: a dozen short commands a second. A valve that asks for less goes on working while it is degraded,
/// unless it has stopped answering. The others share this much between them.
constexpr double trickle = 0.006;
/// Of a radio's time. While all its commands take less, a gateway thins none for a valve that answers.
constexpr double quiet_share = 0.05;
/// Of the band's time, for the failed tries of one gateway's commands. Beyond it, further commands mostly make others
/// fail. Two thirds of it gained no more.
constexpr double most_waste = 0.045;
/// Valves that are not admitted may waste this much whatever the others do, so that marked ones can return.
constexpr double least_waste = 0.024;
constexpr Duration saved_trickle = 500ms;
constexpr Duration review_gap = 100ms;

}  // namespace

bool CommandRation::admits(Instant now, const FlowSpec& valve, Message& command, Duration waste) {
    review(now);
    const Duration air = air_of(valve.payload_bytes);
    if (!command.on_trial && !command.is_spare()) {
        command.tenure = tenure_of(valve);
        all_.on_offered(rank_of(command), air.count());
        promised_waste_.add(now, to_ms(waste));
        return true;
    }
    command.tenure = air > scaled(valve.period, most_for_a_trial_in_rank) ? Tenure::heavy_newcomer : Tenure::newcomer;
    return has_radio_time(now, valve, command) && has_air(now, valve, rank_of(command), waste);
}

bool CommandRation::has_radio_time(Instant now, const FlowSpec& valve, const Message& command) {
    const bool heavy = command.tenure == Tenure::heavy_newcomer;
    const FlowRank rank = rank_of(command);
    if (!command.unanswered) all_.on_offered(rank, air_of(valve.payload_bytes).count());
    if (command.is_spare() && !command.unanswered && !heavy && !all_.is_in_excess(rank)) return true;
    const bool may_be_admitted = !command.is_spare() && miss_budget(valve.q) > 0;
    // A missing receipt does not show that the valve has stopped answering: the ration may have shed that command.
    return (may_be_admitted && has_turn_on_trial(valve, rank)) ||
           trickles(now, valve, !command.unanswered || may_be_admitted);
}

bool CommandRation::has_air(Instant now, const FlowSpec& valve, FlowRank rank, Duration waste) {
    // A valve that wastes more than the least share has its turn too.
    band_.on_offered(rank, std::min(waste, scaled(valve.min_period, least_waste * 3 / 4)).count());
    Instant& fed_until = fed_until_.try_emplace(valve.id, now).first->second;
    if (band_.is_in_excess(rank) && now < fed_until) return false;
    // It can then lose one, even if each comes a whole period after it was due.
    fed_until = now + (default_watchdog(valve) - valve.period) / 3;
    return true;
}

void CommandRation::review(Instant now) {
    reviewed_at_ = std::min(reviewed_at_, now);
    if (now < reviewed_at_ + review_gap) return;
    const Duration elapsed = now - std::exchange(reviewed_at_, now);
    const auto capacity = [](double share) { return static_cast<double>(scaled(1s, share).count()); };
    trials_.review(elapsed, capacity(most_for_a_trial), last_rank);
    all_.review(elapsed, capacity(quiet_share), last_rank);
    band_.review(elapsed, capacity(std::max(most_waste - promised_waste_.at(now), least_waste)), last_rank);
}

bool CommandRation::has_turn_on_trial(const FlowSpec& valve, FlowRank rank) {
    // A valve that needs more than the whole share is tried too, but with no other like it.
    const Duration air = std::min(air_of(valve.payload_bytes), scaled(valve.period, most_for_a_trial * 3 / 4));
    trials_.on_offered(rank, air.count());
    return !trials_.is_in_excess(rank);
}

bool CommandRation::trickles(Instant now, const FlowSpec& valve, bool is_answering) {
    const Duration air = air_of(valve.payload_bytes);
    if (air <= scaled(valve.period, trickle) && is_answering) return true;
    std::erase_if(paid_until_, [&](const auto& entry) { return entry.second < now; });
    Instant& paid_until = paid_until_.try_emplace(valve.id, now).first->second;
    if (paid_until > now + saved_trickle) return false;
    paid_until += scaled(air, static_cast<double>(paid_until_.size()) / trickle);
    return true;
}

}  // namespace punctual::mesh

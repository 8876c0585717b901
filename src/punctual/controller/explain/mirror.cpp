#include "punctual/controller/explain/mirror.hpp"

#include "punctual/controller/explain/hearsay.hpp"
#include "punctual/core/names.hpp"
#include "punctual/wire/peer_clock.hpp"

namespace punctual::control {
namespace {

constexpr Duration round_time = 2s;
// A keeper speaks at every beat. This is well inside the 2 s in which a flow has to be marked.
constexpr Duration keeper_silence = 1s;
// After this, another keeper is believed. A standby takes longer to take over.
constexpr Duration keeper_pause = 400ms;
constexpr Duration listening_time = round_time + keeper_silence;
// After a longer gap between the observer's own beats, a keeper would seem silent, and gateways stop passing it on.
constexpr Duration longest_stall = keeper_silence - 2 * beat_period;
// A word that is late by no more than this may have come a slow way, rather than lain in a socket.
constexpr Duration slowest_way = 2 * hearsay_life;
// A mark is dated by the beat before it.
constexpr Duration lasting_mark = shortest_mark + beat_period;

bool is_left(const wire::StatedStatus& stated) {
    return stated.state == number(FlowState::closed) || stated.cause == number(Cause::other_controller);
}

}  // namespace

void StatusFeed::add(const FlowStatus& status, Serial serial) {
    const wire::StatedStatus& stated = changes_.emplace_back(wire::StatedStatus{
        status.flow, serial, number(status.state), number(status.cause), status.blame, status.reason});
    if (is_left(stated)) {
        stated_.erase(status.flow);
    } else {
        stated_[status.flow] = stated;
    }
}

std::vector<wire::StatedStatus> StatusFeed::take() {
    std::vector<wire::StatedStatus> rows = std::exchange(changes_, {});
    const auto beats = static_cast<std::size_t>(round_time / beat_period);
    auto each = stated_.lower_bound(next_);
    for (std::size_t left = (stated_.size() + beats - 1) / beats; left > 0; --left, ++each) {
        if (each == stated_.end()) each = stated_.begin();
        rows.push_back(each->second);
    }
    next_ = each == stated_.end() ? FlowId{} : each->first;
    return rows;
}

Mirror::Mirror(Instant now) : reviewed_(now), deaf_since_(now), listening_until_(now + listening_time) {}

void Mirror::set_directory(const Directory& directory) {
    for (const RemovedFlow& removed : directory.past.flows) taken_.erase(removed.id);
    std::map<std::string, std::vector<FlowId>> valves;
    for (const auto& [name, loop, spec] : directory.flows) {
        if (!loop.empty() && spec.direction == Direction::down) valves[folded(loop)].push_back(spec.id);
    }
    valves_of_loop_.clear();
    for (const auto& [name, loop, spec] : directory.flows) {
        for (const FlowId valve : valves[folded(loop)]) valves_of_loop_.emplace(spec.id, valve);
    }
}

Mirror::Authority Mirror::authority(std::uint64_t keeper, const wire::StatedStatus& stated) const {
    if (stated.in_charge) return Authority::in_charge;
    if (stated.state == number(FlowState::pending)) return Authority::undecided;
    const auto known = keepers_.find(keeper);
    const auto [first, last] = valves_of_loop_.equal_range(stated.flow);
    const auto has = [&](const auto& valve) { return known->second.valves.contains(valve.second); };
    if (known != keepers_.end() && std::any_of(first, last, has)) return Authority::has_a_valve_of_the_loop;
    return stated.state == number(FlowState::admitted) ? Authority::admitted : Authority::marked;
}

bool Mirror::heard(Instant now, const wire::Statuses& statuses) {
    late_ = statuses.sent_after < now - hearsay_life;
    if (!late_) {
        keepers_[statuses.keeper].heard = now;
        return true;
    }
    if (const auto known = keepers_.find(statuses.keeper); known != keepers_.end()) known->second.heard_late = now;
    // What waited for the observer comes to an end, but a slow way does not.
    if (listening_ && statuses.sent_after < caught_up_) listening_until_ = now + listening_time;
    return statuses.sent_after >= now - slowest_way;
}

bool Mirror::take(Instant now, std::uint64_t keeper, const wire::StatedStatus& stated) {
    if (stated.state > number(FlowState::closed) || stated.cause >= number(Cause::count)) return false;
    if (const auto speaker = keepers_.find(keeper); speaker != keepers_.end() && !late_) {
        speaker->second.valves.erase(stated.flow);
        if (stated.in_charge) speaker->second.valves.insert(stated.flow);
    }
    const auto known = taken_.find(stated.flow);
    if (known != taken_.end()) {
        Taken& taken = known->second;
        if (late_ && !taken.doubted) return false;
        if (taken.keeper != keeper) {
            const auto holder = keepers_.find(taken.keeper);
            const bool speaks = late_ ? now - taken.heard <= listening_time
                                      : holder != keepers_.end() && holder->second.heard > now - keeper_pause;
            if (is_left(stated) || (speaks && authority(keeper, stated) <= authority(taken.keeper, taken.stated)))
                return false;
        } else if (stated.serial < taken.stated.serial) {
            return false;
        } else if (stated.serial == taken.stated.serial && taken.doubted == late_ && !is_left(stated)) {
            taken.stated = stated;
            taken.heard = now;
            return false;
        }
    }
    if (is_left(stated)) {
        if (known != taken_.end()) released_[stated.flow] = now;
        return taken_.erase(stated.flow) > 0;
    }
    if (late_) released_[stated.flow] = now;
    taken_[stated.flow] = {keeper, stated, now, now, late_};
    return true;
}

void Mirror::listen_afresh(Instant now, Instant deaf_since) {
    deaf_since_ = deaf_since;
    caught_up_ = now;
    listening_until_ = now + listening_time;
    keepers_.clear();
    for (auto& [flow, taken] : taken_) taken.doubted = true;
}

bool Mirror::review(Instant now, bool hears_gateways) {
    const Instant before = std::exchange(reviewed_, now);
    const auto silent = [&](const auto& keeper) { return keeper.second.heard < now - keeper_silence; };
    const auto only_late = [&](const auto& keeper) {
        return silent(keeper) && keeper.second.heard_late > keeper.second.heard;
    };
    const bool stalled = now - before > longest_stall;
    const bool behind = stalled || std::ranges::any_of(keepers_, only_late);
    if (behind) listen_afresh(now, stalled ? before : now);
    std::erase_if(keepers_, silent);

    bool changed = behind;
    if (std::exchange(listening_, now < listening_until_) != listening_) changed = true;
    if (std::exchange(hears_gateways_, hears_gateways) != hears_gateways) changed = true;
    std::erase_if(taken_, [&](const auto& each) {
        const auto& [flow, taken] = each;
        if (taken.doubted ? listening_ || now - taken.heard <= listening_time
                          : keepers_.contains(taken.keeper) && now - taken.heard <= 3 * round_time)
            return false;
        released_[flow] = now;
        return changed = true;
    });
    const auto has_lasted = [&](FlowId flow) { return now >= told_.at(flow).at + lasting_mark; };
    return std::erase_if(young_marks_, has_lasted) > 0 || changed;
}

const Mirror::Taken* Mirror::believed(FlowId flow) const {
    const auto found = taken_.find(flow);
    if (found == taken_.end()) return nullptr;
    // A keeper that has yet to decide a sensor's flow takes nothing away from the observer's own judgement.
    if (const auto told = told_.find(flow);
        told != told_.end() && authority(found->second.keeper, found->second.stated) == Authority::undecided) {
        const FlowStatus& shown = told->second.status;
        const bool judged = shown.state != FlowState::pending && shown.cause != Cause::other_controller;
        if (judged && !told->second.speaker) return nullptr;
    }
    return !found->second.doubted || found->second.stated.cause != number(Cause::none) ? &found->second : nullptr;
}

FlowStatus Mirror::stepped(FlowStatus next) const {
    const auto found = told_.find(next.flow);
    if (found == told_.end() || next.state == FlowState::degraded) return next;
    const FlowStatus& told = found->second.status;
    if (told.state == FlowState::refused && next.state == FlowState::pending) {
        std::tie(next.state, next.cause, next.blame, next.reason, next.since) =
            std::tie(told.state, told.cause, told.blame, told.reason, told.since);
    }
    if (told.state != FlowState::admitted && told.state != FlowState::degraded) return next;
    // A keeper's own mark has lasted by its clock.
    const Taken* taken = believed(next.flow);
    const bool cut_short =
        young_marks_.contains(next.flow) && (taken == nullptr || found->second.keeper != taken->keeper);
    if (next.state == FlowState::admitted && !cut_short) return next;

    const bool stands = next.state == FlowState::admitted || outlasts_its_controller(told.cause);
    if (next.state != FlowState::refused && told.state == FlowState::degraded && stands) {
        next.cause = told.cause;
        next.blame = told.blame;
        next.reason = told.reason;
        next.since = told.since;
    } else if (next.state == FlowState::pending) {
        next.cause = Cause::on_trial;
        next.reason = "the controller that had promised it has gone, and no other has admitted it yet";
        if (told.cause == Cause::on_trial) next.since = told.since;
    }
    next.state = FlowState::degraded;
    return next;
}

FlowStatus Mirror::shown(FlowStatus own) const {
    if (own.state == FlowState::closed) return own;
    const Taken* taken = believed(own.flow);
    const bool marked_for_deafness = own.cause == Cause::no_gateway && own.since <= caught_up_ && hears_gateways_;
    if (taken != nullptr) {
        own.state = static_cast<FlowState>(taken->stated.state);
        own.cause = static_cast<Cause>(taken->stated.cause);
        own.blame = taken->stated.blame;
        own.reason = taken->stated.reason;
        // A valve's comes more often, with its claims.
        if (!taken->stated.in_charge) own.budget_left = taken->stated.budget_left;
        if (!taken->stated.change_waiting.empty()) own.change_waiting = taken->stated.change_waiting;
        own.since = taken->since;
    } else if (listening_ || marked_for_deafness) {
        own.state = FlowState::pending;
        own.cause = Cause::none;
        own.blame.reset();
        own.reason = caught_up_ == long_ago ? "" : "this observer fell behind, and does not know the flow's state yet";
        own.since = deaf_since_;
        return own;
    } else {
        const auto released = released_.find(own.flow);
        own.since = std::max({own.since, listening_until_, released != released_.end() ? released->second : long_ago});
    }
    return stepped(std::move(own));
}

bool Mirror::tells(FlowStatus& change) {
    change = shown(change);
    Told& told = told_[change.flow];
    const Taken* taken = believed(change.flow);
    const auto spoke_before = std::exchange(told.speaker, taken ? std::optional(taken->keeper) : std::nullopt);
    if (told.status.state != change.state) {
        const bool keepers_own =
            taken != nullptr && spoke_before == taken->keeper && taken->stated.state == number(change.state);
        told.keeper = keepers_own ? told.speaker : std::nullopt;
        told.at = reviewed_;
        young_marks_.erase(change.flow);
        if (change.state == FlowState::degraded) young_marks_.insert(change.flow);
    }
    const FlowStatus before = std::exchange(told.status, change);
    return before.state != change.state || before.reason != change.reason;
}

}  // namespace punctual::control

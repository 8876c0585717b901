#include "punctual/controller/explain/mirror.hpp"

#include "punctual/wire/peer_clock.hpp"

namespace punctual::control {
namespace {

constexpr Duration round_time = 2s;
// A keeper speaks at every beat. This is well inside the 2 s in which a flow has to be marked.
constexpr Duration keeper_silence = 1s;
// After this, another keeper is believed. A standby takes longer to take over.
constexpr Duration keeper_pause = 400ms;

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

std::vector<wire::StatedStatus> StatusFeed::take(bool keeper) {
    std::vector<wire::StatedStatus> rows = std::exchange(changes_, {});
    if (!keeper) return {};
    const auto beats = static_cast<std::size_t>(round_time / beat_period);
    auto each = stated_.lower_bound(next_);
    for (std::size_t left = (stated_.size() + beats - 1) / beats; left > 0; --left, ++each) {
        if (each == stated_.end()) each = stated_.begin();
        rows.push_back(each->second);
    }
    next_ = each == stated_.end() ? FlowId{} : each->first;
    return rows;
}

Mirror::Mirror(Instant now) : started_(now) {}

bool Mirror::take(Instant now, std::uint64_t keeper, const wire::StatedStatus& stated) {
    if (stated.state > number(FlowState::closed) || stated.cause >= number(Cause::count)) return false;
    const auto known = taken_.find(stated.flow);
    if (known != taken_.end()) {
        Taken& taken = known->second;
        if (taken.keeper != keeper) {
            if (keepers_.at(taken.keeper) > now - keeper_pause) return false;
        } else if (stated.serial <= taken.stated.serial) {
            taken.heard = now;
            return false;
        }
    }
    if (is_left(stated)) return taken_.erase(stated.flow) > 0;
    taken_[stated.flow] = {keeper, stated, now, now};
    return true;
}

bool Mirror::lapse(Instant now) {
    std::erase_if(keepers_, [&](const auto& keeper) { return now - keeper.second > keeper_silence; });
    const auto lapsed = std::erase_if(taken_, [&](const auto& flow) {
        return !keepers_.contains(flow.second.keeper) || now - flow.second.heard > 3 * round_time;
    });
    const bool was_listening = std::exchange(listening_, now < started_ + round_time + keeper_silence);
    return lapsed > 0 || was_listening != listening_;
}

FlowStatus Mirror::shown(FlowStatus own) const {
    const auto found = taken_.find(own.flow);
    if (own.state == FlowState::closed || (found == taken_.end() && !listening_)) return own;
    const Taken& taken = found != taken_.end() ? found->second : Taken{.since = started_};
    own.state = static_cast<FlowState>(taken.stated.state);
    own.cause = static_cast<Cause>(taken.stated.cause);
    own.blame = taken.stated.blame;
    own.reason = taken.stated.reason;
    own.since = taken.since;
    return own;
}

bool Mirror::tells(FlowStatus& change) {
    change = shown(change);
    const std::pair now{change.state, change.reason};
    return std::exchange(told_[change.flow], now) != now;
}

}  // namespace punctual::control

#include "punctual/controller/delivery/valve_state.hpp"

#include <algorithm>
#include <utility>

#include "punctual/wire/fail_safe_rows.hpp"

namespace punctual::control {
namespace {

// More than one report of a valve can hold.
constexpr std::size_t most_known = 32;
// A gateway may remember an action and not the receipts that followed it, so the others get this long to tell of those.
constexpr Duration all_recall_within = 200ms;

FailSafe fail_safe_of(const wire::HistoryRow& action) {
    return {action.flow, action.at, action.uncertainty, action.payload};
}

}  // namespace

void ValveState::on_receipt(const wire::HistoryRow& receipt, Instant obeyed) {
    receipt_given_after_ = std::max(receipt_given_after_, obeyed);
    if (receipt_ && receipt.serial < receipt_->serial + (is_recalled_ ? 0 : 1)) return;
    receipt_ = receipt;
    obeyed_ = obeyed;
    is_recalled_ = false;
}

void ValveState::on_recalled_receipt(const wire::HistoryRow& receipt, Instant obeyed) {
    if (!receipt_ || receipt.serial > receipt_->serial ||
        (receipt.serial == receipt_->serial && receipt_->payload.empty())) {
        receipt_ = receipt;
        // A gateway of 0.4.0 recalls only the serial and the date.
        obeyed_ = receipt.payload.empty() ? std::nullopt : std::optional(obeyed);
        is_recalled_ = true;
    } else if (receipt.serial == receipt_->serial && is_recalled_ && obeyed_ && !receipt.payload.empty()) {
        obeyed_ = std::min(*obeyed_, obeyed);
    }
}

bool ValveState::learn(Instant now, const wire::HistoryRow& action, Instant happened) {
    if (std::ranges::count(known_, action.serial, &Known::id) > 0) return false;
    if (known_.size() == most_known) {
        forgotten_to_ = known_.front().heard;
        known_.pop_front();
    }
    known_.push_back({action.serial, now});
    const auto is_later = [&](const Untold& other) { return wire::supersedes(other.action, action); };
    untold_.insert(std::ranges::find_if(untold_, is_later), {action, happened});
    if (!action_ || wire::supersedes(action, *action_)) {
        action_ = action;
        action_heard_ = now;
    }
    return true;
}

void ValveState::on_action(Instant now, const wire::HistoryRow& action) {
    if (learn(now, action, never)) tell_at_ = now;
}

void ValveState::on_recalled_action(Instant now, const wire::HistoryRow& action, Instant happened) {
    const bool may_be_forgotten = happened <= forgotten_to_ && action_ && !wire::supersedes(action, *action_);
    if (!may_be_forgotten && learn(now, action, happened)) tell_at_ = now + all_recall_within;
}

void ValveState::on_open() {
    if (action_ && (untold_.empty() || untold_.back().action.serial != action_->serial))
        untold_.push_back({*action_, Instant::min()});
}

const wire::HistoryRow* ValveState::in_force(Duration deadline) const {
    // The first test needs no time of day, which may have been set back.
    if (!action_ || receipt_given_after_ > action_heard_) return nullptr;
    return receipt_ && wire::comes_after(*receipt_, *action_, deadline) ? nullptr : &*action_;
}

void ValveState::describe(FlowStatus& status, Instant now, Duration deadline, Duration watchdog) const {
    const wire::HistoryRow* action = in_force(deadline);
    status.fail_safe = action != nullptr ? std::optional(fail_safe_of(*action)) : std::nullopt;
    status.last_confirmed.reset();
    status.watchdog_ran_out.reset();
    if (!receipt_ || !obeyed_) return;
    if (action != nullptr || now >= *obeyed_ + watchdog) {
        status.watchdog_ran_out = std::min(now, *obeyed_ + watchdog);
    } else {
        status.last_confirmed = {receipt_->payload, *obeyed_};
    }
}

std::vector<FailSafe> ValveState::take_news(Lookout& lookout, Duration deadline, std::optional<Instant> opened) {
    std::vector<FailSafe> news;
    if (untold_.empty() || !lookout.passed(tell_at_)) return news;
    const wire::HistoryRow* holding = in_force(deadline);
    for (const auto& [action, happened] : std::exchange(untold_, {})) {
        if (opened && (happened >= *opened || (holding != nullptr && holding->serial == action.serial)))
            news.push_back(fail_safe_of(action));
    }
    return news;
}

}  // namespace punctual::control

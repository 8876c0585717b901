#include "punctual/controller/delivery/fail_safe_watch.hpp"

#include "punctual/wire/fail_safe_rows.hpp"

namespace punctual::control {
namespace {

// More than one report of a valve can hold.
constexpr std::size_t most_known = 32;

}  // namespace

bool FailSafeWatch::on_action(Instant now, const wire::HistoryRow& action) {
    if (std::ranges::count(known_, action.serial) > 0) return false;
    if (known_.size() == most_known) known_.pop_front();
    known_.push_back(action.serial);
    if (!action_ || wire::supersedes(action, *action_)) {
        action_ = action;
        action_heard_ = now;
    }
    return true;
}

void FailSafeWatch::on_receipt(const wire::HistoryRow& receipt, Instant given_after) {
    if (!receipt_ || receipt.serial > receipt_->serial) receipt_ = receipt;
    receipt_given_after_ = std::max(receipt_given_after_, given_after);
}

std::optional<FailSafe> FailSafeWatch::in_force(Duration deadline) const {
    // The first test needs no time of day, which may have been set back.
    if (!action_ || receipt_given_after_ > action_heard_) return std::nullopt;
    if (receipt_ && wire::comes_after(*receipt_, *action_, deadline)) return std::nullopt;
    return fail_safe_of(*action_);
}

FailSafe fail_safe_of(const wire::HistoryRow& action) {
    return {action.flow, action.at, action.uncertainty, action.payload};
}

}  // namespace punctual::control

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

/// A gateway that can't tell a row's age gives one of decades.
bool is_timed(Instant happened, Instant now) { return happened > now - std::chrono::years{10}; }

/// The row with a date by this clock, which is never stepped. An action's instant is the end of its interval.
wire::HistoryRow by_own_clock(wire::HistoryRow row, Instant happened) {
    row.at = UtcTime{happened.time_since_epoch()} - (row.kind == wire::RowKind::fail_safe ? row.uncertainty : 0us);
    return row;
}

bool is_later(const wire::HistoryRow& action, Instant happened, const wire::HistoryRow& other, Instant others,
              Instant now) {
    if (is_timed(happened, now) != is_timed(others, now)) return is_timed(happened, now);
    return is_timed(happened, now) ? wire::supersedes(by_own_clock(action, happened), by_own_clock(other, others))
                                   : wire::supersedes(action, other);
}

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

bool ValveState::learn(Instant now, const Untold& news) {
    const wire::HistoryRow& action = news.action;
    if (action_ && action_->serial == action.serial && is_timed(news.happened, now))
        action_happened_ = is_timed(action_happened_, now) ? std::min(action_happened_, news.happened) : news.happened;
    if (std::ranges::count(known_, action.serial, &Known::id) > 0) return false;
    if (known_.size() == most_known) {
        forgotten_to_ = known_.front().heard;
        known_.pop_front();
    }
    known_.push_back({action.serial, now});
    const auto follows = [&](const Untold& other) {
        return is_later(other.action, other.happened, action, news.happened, now);
    };
    untold_.insert(std::ranges::find_if(untold_, follows), news);
    if (!action_ || is_later(action, news.happened, *action_, action_happened_, now)) {
        action_ = action;
        action_heard_ = now;
        action_happened_ = news.happened;
    }
    return true;
}

void ValveState::on_action(Instant now, const wire::HistoryRow& action, Instant happened) {
    if (learn(now, {action, happened, false})) tell_at_ = now;
}

void ValveState::on_recalled_action(Instant now, const wire::HistoryRow& action, Instant happened) {
    const bool may_be_forgotten = happened <= forgotten_to_ && action_ && action_->serial != action.serial &&
                                  !is_later(action, happened, *action_, action_happened_, now);
    if (!may_be_forgotten && learn(now, {action, happened})) tell_at_ = now + all_recall_within;
}

void ValveState::on_start(Serial id, Instant at) {
    if (id == start_ ? at >= started_ : at <= started_) return;
    start_ = id;
    started_ = at;
}

void ValveState::on_open() {
    if (action_ && (untold_.empty() || untold_.back().action.serial != action_->serial))
        untold_.push_back({*action_, Instant::min()});
}

const wire::HistoryRow* ValveState::in_force(Instant now, Duration deadline) const {
    if (!action_ || receipt_given_after_ > action_heard_) return nullptr;
    if (!receipt_) return &*action_;
    // The time of day may have been stepped between the two, so their dates are the last resort.
    const bool has_ended =
        obeyed_ && is_timed(*obeyed_, now) && is_timed(action_happened_, now)
            ? wire::comes_after(by_own_clock(*receipt_, *obeyed_), by_own_clock(*action_, action_happened_), deadline)
            : wire::comes_after(*receipt_, *action_, deadline);
    return has_ended ? nullptr : &*action_;
}

void ValveState::describe(FlowStatus& status, Instant now, Duration deadline, Duration watchdog) const {
    const wire::HistoryRow* action = in_force(now, deadline);
    status.fail_safe = action != nullptr ? std::optional(fail_safe_of(*action)) : std::nullopt;
    status.last_confirmed.reset();
    status.watchdog_ran_out.reset();
    if (!receipt_ || !obeyed_) return;
    if (action != nullptr || now >= *obeyed_ + watchdog) {
        status.watchdog_ran_out = std::min(now, *obeyed_ + watchdog);
    } else if (*obeyed_ > started_) {
        status.last_confirmed = {receipt_->payload, *obeyed_};
    }
}

std::vector<FailSafe> ValveState::take_news(Lookout& lookout, Duration deadline, std::optional<Instant> opened) {
    std::vector<FailSafe> news;
    if (untold_.empty() || !lookout.passed(tell_at_)) return news;
    const wire::HistoryRow* holding = in_force(lookout.now(), deadline);
    for (const auto& [action, happened, is_recalled] : std::exchange(untold_, {})) {
        if (opened && (!is_recalled || happened >= *opened || (holding != nullptr && holding->serial == action.serial)))
            news.push_back(fail_safe_of(action));
    }
    return news;
}

}  // namespace punctual::control

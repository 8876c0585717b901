#pragma once

#include <functional>

#include "punctual/controller/controller.hpp"
#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/controller/standby/others.hpp"
#include "punctual/controller/standby/saved_budget.hpp"

namespace punctual::control {

/// The `counted_to` of a valve's account, as a controller in this role writes it.
constexpr Serial none_offered(ControllerRole role) { return role == ControllerRole::primary ? 1 : Serial{1} << 40; }

/// What other controllers have spent of one flow's budget. Each writes only its own account and passes the rest on, so
/// whenever two can hear each other, each gets the other's last word, and no miss counts twice or is lost.
///
/// A valve's controllers send different commands, so their misses add up. Of a sensor, only the further misses are
/// here: see `Succession`.
///
/// A primary's own record lacks its standby's commands, and the reverse, and each must keep the window too. So the
/// misses of an earlier controller in the same role are no older than the commands that this role has offered since.
class Accounts {
public:
    explicit Accounts(Direction direction, std::optional<ControllerRole> role = {})
        : direction_(direction), role_(role) {}

    /// Takes all of a checkpoint's accounts but this controller's. Returns true if any was news.
    bool merge(const SavedBudget& saved, std::uint64_t instance);
    /// Writes into the accounts what is known of their writers' ends. Returns true if any has changed.
    bool settle(const Others& others);
    /// This controller has sent a command.
    void age();
    /// Its application has offered one, whether that is sent or not.
    void on_offered();
    /// The checkpoint's writer went on to send this many commands without saving.
    void age_by_writer(const SavedBudget& saved, std::int64_t commands);
    /// The sensor has sent every reading below this serial. Returns true if further misses have left the window.
    bool count_to(Serial next);
    /// Shows `visit` each account that has further misses in the window, and their number.
    void for_each_open(const std::function<void(Account&, int)>& visit);
    /// The sensor's serials start afresh.
    void forget_serials();

    /// Of a valve: those that the next command could share a window with, assumed ones included.
    [[nodiscard]] int misses() const;
    /// Of those, the ones that no controller has counted.
    [[nodiscard]] int assumed() const;
    /// Adds them all to a checkpoint. The oldest are made one, until it is small enough for a gateway to keep.
    void pass_on(SavedBudget& saving);

private:
    bool merge(const Account& account);
    [[nodiscard]] bool is_empty(const Account& account) const;
    /// No more than so many messages count as having followed the account, to a controller in this role.
    [[nodiscard]] std::int64_t most_later(const Account& account, std::optional<ControllerRole> role) const;
    void fold_oldest();

    Direction direction_;
    std::optional<ControllerRole> role_;
    std::vector<Account> accounts_;  ///< In the order of their last news.
    std::uint64_t settled_by_ = 0;   ///< The version of `Others`.
};

/// The account has no more further misses than this. Returns true if that is news.
bool limit(Account& account, int further);

/// A checkpoint's copy of this controller's account. An empty one if it has none.
Account copy_in(const SavedBudget& saved, std::uint64_t instance);

}  // namespace punctual::control

#pragma once

#include "punctual/controller/standby/saved_budget.hpp"
#include "punctual/controller/standby/stops.hpp"

namespace punctual::control {

/// What other controllers have spent of one valve's budget. Each writes only its own account and passes the rest on, so
/// whenever two can hear each other, each gets the other's last word, and no miss counts twice or is lost.
class Accounts {
public:
    /// Returns true if that was news.
    bool merge(const Account& account);
    /// This controller has sent a command.
    void age();
    /// The writer went on to send this many commands without saving.
    void age_by_writer(std::uint64_t writer, std::int64_t commands);
    /// The writer may have had gateways that this controller can't hear, and so have gone on for a whole outage.
    void charge_at_least(std::uint64_t writer, int misses);

    /// Those that the next command could share a window with, estimates included.
    [[nodiscard]] int misses(const Stops& stops) const;
    [[nodiscard]] const std::vector<Account>& all() const { return accounts_; }

private:
    std::vector<Account> accounts_;  ///< In the order of their last news.
};

}  // namespace punctual::control

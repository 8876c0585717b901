#include "punctual/controller/standby/accounts.hpp"

#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {
namespace {

// An account with nothing in it is kept for a while, so that an old copy on some gateway can't take its place.
constexpr std::ptrdiff_t most_empty = 8;

int misses_in(const Account& account, int unsaved) {
    if (account.later > window_messages - 2) return 0;
    const auto in_window = [&](std::uint16_t age) { return age + account.later <= window_messages - 2; };
    return static_cast<int>(std::ranges::count_if(account.miss_ages, in_window)) + unsaved;
}

bool is_empty(const Account& account) { return misses_in(account, account.if_cut_off) == 0; }

}  // namespace

bool Accounts::merge(const Account& account) {
    const auto known = std::ranges::find(accounts_, account.writer, &Account::writer);
    if (known != accounts_.end()) {
        if (std::pair(account.stamp, account.later) <= std::pair(known->stamp, known->later)) return false;
        accounts_.erase(known);
    }
    accounts_.push_back(account);
    if (std::ranges::count_if(accounts_, is_empty) > most_empty)
        accounts_.erase(std::ranges::find_if(accounts_, is_empty));
    return true;
}

void Accounts::age() {
    for (Account& account : accounts_) {
        if (account.later < window_messages && ++account.later == window_messages) account.miss_ages.clear();
    }
}

void Accounts::age_by_writer(std::uint64_t writer, std::int64_t commands) {
    for (Account& account : accounts_) {
        if (account.writer == writer) {
            account.miss_ages = MissWindow(account.miss_ages, commands).ages();
        } else {
            account.later = static_cast<std::uint16_t>(std::min(account.later + commands, window_messages));
        }
    }
}

void Accounts::charge_at_least(std::uint64_t writer, int misses) {
    const auto account = std::ranges::find(accounts_, writer, &Account::writer);
    if (account == accounts_.end() || account->if_cut_off == account->if_stopped) return;
    account->if_cut_off = std::max(account->if_cut_off, static_cast<std::uint16_t>(misses));
}

int Accounts::misses(const Stops& stops) const {
    int misses = 0;
    for (const Account& account : accounts_)
        misses += misses_in(account, stops.seen(account.writer) ? account.if_stopped : account.if_cut_off);
    return misses;
}

}  // namespace punctual::control

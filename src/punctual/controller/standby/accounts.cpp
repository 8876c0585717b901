#include "punctual/controller/standby/accounts.hpp"

#include "punctual/core/flow.hpp"

namespace punctual::control {
namespace {

// An account with nothing in it is kept for a while, so that an old copy on some gateway can't take its place.
constexpr std::ptrdiff_t most_empty = 8;
constexpr std::int64_t oldest_age = window_messages - 2;

std::optional<ControllerRole> role_of(const Account& valves) {
    if (valves.counted_to == 0) return std::nullopt;
    return valves.counted_to < none_offered(ControllerRole::standby) ? ControllerRole::primary
                                                                     : ControllerRole::standby;
}

std::uint16_t aged(std::int64_t age, std::int64_t by) {
    return static_cast<std::uint16_t>(std::min(age + by, window_messages));
}

/// So many `messages` have followed its checkpoint, and so many of them its writer's last promise.
void add_later(Account& account, std::int64_t messages, std::int64_t after_end) {
    account.later = aged(account.later, messages);
    if (account.gone_for) account.gone_for = aged(*account.gone_for, after_end);
}

/// A controller in this role has offered so many more commands.
void add_offered(Account& account, std::optional<ControllerRole> role, std::int64_t commands) {
    if (role && role == role_of(account)) account.counted_to += static_cast<Serial>(commands);
}

int counted_in(const Account& account, std::int64_t most_later = window_messages) {
    const std::int64_t later = std::min<std::int64_t>(account.later, most_later);
    const auto in_window = [&](std::uint16_t age) { return age + later <= oldest_age; };
    return static_cast<int>(std::ranges::count_if(account.miss_ages, in_window));
}

/// How many messages have followed the misses that its writer could not save.
std::uint16_t age_of_further(const Account& account) { return account.gone_for.value_or(0); }

int further_in(const Account& account, std::int64_t most_later = window_messages) {
    const std::int64_t age = std::min<std::int64_t>(age_of_further(account), most_later);
    return age <= oldest_age ? std::max(account.if_cut_off, account.if_alarm) : 0;
}

std::vector<std::uint16_t> ages_in(const Account& account) {
    std::vector<std::uint16_t> ages = MissWindow(account.miss_ages, account.later).ages();
    ages.insert(ages.end(), further_in(account), age_of_further(account));
    return ages;
}

}  // namespace

bool Accounts::is_empty(const Account& account) const {
    const std::int64_t later = most_later(account, role_of(account));
    return further_in(account, later) == 0 && counted_in(account, later) == 0;
}

std::int64_t Accounts::most_later(const Account& account, std::optional<ControllerRole> role) const {
    if (direction_ == Direction::up || !role || role != role_of(account)) return window_messages;
    return static_cast<std::int64_t>(std::min<Serial>(account.counted_to - none_offered(*role), window_messages));
}

bool Accounts::merge(const SavedBudget& saved, std::uint64_t instance) {
    bool news = false;
    for (const Account& account : saved.others) news = (account.writer != instance && merge(account)) || news;
    news = (saved.own.writer != instance && merge(saved.own)) || news;
    if (news) settled_by_ = 0;
    return news;
}

bool Accounts::merge(const Account& account) {
    Account merged = account;
    const auto known = std::ranges::find(accounts_, account.writer, &Account::writer);
    if (known != accounts_.end()) {
        if (account.stamp < known->stamp) return false;
        if (account.stamp == known->stamp) {
            if (account.later <= known->later) merged = *known;
            if (direction_ == Direction::down) merged.counted_to = std::max(account.counted_to, known->counted_to);
            merged.if_cut_off = std::min(account.if_cut_off, known->if_cut_off);
            merged.if_stopped = std::min(account.if_stopped, known->if_stopped);
            merged.if_alarm = std::min(account.if_alarm, known->if_alarm);
            if (!merged.gone_for && (account.gone_for || known->gone_for)) merged.gone_for = 0;
            merged.stopped = account.stopped || known->stopped;
            merged.succeeded_at = known->succeeded_at ? known->succeeded_at : account.succeeded_at;
            if (known->open) merged.open = known->open;
            if (merged.open && account.open && account.open->until) merged.open->end_before(*account.open->until);
            const auto progress = [](const Account& one) {
                return std::tuple(one.later, one.if_cut_off, one.if_alarm, one.gone_for, one.stopped, one.succeeded_at,
                                  one.open ? one.open->until : std::nullopt);
            };
            if (progress(merged) == progress(*known)) return false;
        }
        accounts_.erase(known);
    }
    accounts_.push_back(std::move(merged));
    const auto empty = [this](const Account& each) { return is_empty(each); };
    if (std::ranges::count_if(accounts_, empty) > most_empty) accounts_.erase(std::ranges::find_if(accounts_, empty));
    return true;
}

bool Accounts::settle(const Others& others) {
    if (std::exchange(settled_by_, others.version()) == others.version()) return false;
    bool changed = false;
    for (Account& account : accounts_) {
        if (further_in(account) == 0) continue;
        if (!account.stopped && others.stopped(account.writer)) {
            account.stopped = true;
            account.if_cut_off = std::min(account.if_cut_off, account.if_stopped);
            changed = true;
        }
        if (!account.gone_for && others.gone(account.writer)) {
            account.gone_for = 0;
            changed = true;
        }
    }
    return changed;
}

void Accounts::age() {
    for (Account& account : accounts_) add_later(account, 1, 1);
}

void Accounts::on_offered() {
    for (Account& account : accounts_) add_offered(account, role_, 1);
}

void Accounts::age_by_writer(const SavedBudget& saved, std::int64_t commands) {
    for (Account& account : accounts_) {
        if (account.writer == saved.own.writer) {
            account.miss_ages = MissWindow(account.miss_ages, commands).ages();
            continue;
        }
        // They followed an account's further misses only if their sender had found its writer gone.
        const Account copy = copy_in(saved, account.writer);
        add_later(account, commands, copy.gone_for && copy.stamp == account.stamp ? commands : 0);
        add_offered(account, role_of(saved.own), commands);
    }
}

bool Accounts::count_to(Serial next) {
    bool left = false;
    for (Account& account : accounts_) {
        // Its writer may be a few readings ahead. One that is a block ahead wrote of another transmitter.
        if (account.counted_to >= next && account.counted_to - next < serial_block) continue;
        const int before = further_in(account);
        const Serial from = std::exchange(account.counted_to, next);
        // Its writer may have promised for hours since it saved, so only readings from after its end age the further
        // misses.
        const Serial after_end = account.open ? std::max(from, account.open->until.value_or(next)) : from;
        add_later(account, sent_between(from, next), sent_between(after_end, next));
        left = left || further_in(account) != before;
    }
    return left;
}

void Accounts::for_each_open(const std::function<void(Account&, int)>& visit) {
    for (Account& account : accounts_) {
        if (const int further = further_in(account); further > 0) visit(account, further);
    }
}

void Accounts::forget_serials() {
    for (Account& account : accounts_) {
        account.counted_to = 0;
        account.open.reset();
    }
}

int Accounts::misses() const {
    int misses = 0;
    for (const Account& account : accounts_) misses += counted_in(account, most_later(account, role_));
    return misses + assumed();
}

int Accounts::assumed() const {
    int misses = 0;
    for (const Account& account : accounts_) misses += further_in(account, most_later(account, role_));
    return misses;
}

void Accounts::pass_on(SavedBudget& saving) {
    for (Account& account : accounts_) {
        if (counted_in(account, most_later(account, role_of(account))) == 0) account.miss_ages.clear();
    }
    saving.others = accounts_;
    while (accounts_.size() > 1 && encoded(saving).size() > wire::max_checkpoint_bytes) {
        fold_oldest();
        saving.others = accounts_;
    }
}

void Accounts::fold_oldest() {
    const Account& first = accounts_[0];
    const Account& second = accounts_[1];
    std::vector<std::uint16_t> ages = ages_in(first);
    const std::vector<std::uint16_t> more = ages_in(second);
    ages.insert(ages.end(), more.begin(), more.end());
    ages = MissWindow(ages, 0).ages();
    if (std::ssize(ages) > window_messages) ages.erase(ages.begin(), ages.end() - window_messages);
    // It has a name of its own, so that no later word of either writer can take its place.
    Account both{.writer = first.writer * 31 + second.writer + first.stamp,
                 .counted_to = std::max(first.counted_to, second.counted_to)};
    if (direction_ == Direction::down) {
        both.miss_ages = std::move(ages);
    } else if (!ages.empty()) {
        both.if_cut_off = both.if_stopped = static_cast<std::uint16_t>(ages.size());
        both.gone_for = ages.back();
    }
    accounts_[1] = std::move(both);
    accounts_.erase(accounts_.begin());
}

bool limit(Account& account, int further) {
    if (further >= std::max(account.if_cut_off, account.if_alarm)) return false;
    for (std::uint16_t* misses : {&account.if_cut_off, &account.if_stopped, &account.if_alarm})
        *misses = std::min(*misses, static_cast<std::uint16_t>(further));
    return true;
}

Account copy_in(const SavedBudget& saved, std::uint64_t instance) {
    const auto copy = std::ranges::find(saved.others, instance, &Account::writer);
    return copy != saved.others.end() ? *copy : Account{};
}

}  // namespace punctual::control

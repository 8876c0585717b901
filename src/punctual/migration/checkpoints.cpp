#include "punctual/migration/checkpoints.hpp"

namespace punctual::control {
namespace {

struct OldAccount : Account {
    static auto fields(auto& self) {
        return std::tie(self.writer, self.stamp, self.miss_ages, self.if_cut_off, self.if_stopped, self.later);
    }
};

/// It has one account, into which each writer took its predecessors' misses.
struct Format3 {
    std::uint8_t version = 3;
    OldAccount own;
    std::uint16_t left_open = 0;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;

    static auto fields(auto& self) {
        return std::tie(self.version, self.own.writer, self.own.miss_ages, self.own.if_cut_off, self.left_open,
                        self.messages, self.misses);
    }
};

/// Only a valve has `others`.
struct Format4 {
    std::uint8_t version = 4;
    OldAccount own;
    std::vector<OldAccount> others;
    /// For a sensor, `if_cut_off` of the primary in whose place a standby wrote.
    std::uint16_t left_open = 0;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;
    std::uint32_t debt = 0;
    Duration trial{};

    static auto fields(auto& self) {
        return std::tie(self.version, self.own, self.others, self.left_open, self.messages, self.misses, self.debt,
                        self.trial);
    }
};

struct Account5 : Account {
    Serial open_from = 0;
    std::uint16_t if_calm = 0;
    std::uint16_t own_misses = 0;

    static auto fields(auto& self) {
        return std::tie(self.writer, self.stamp, self.miss_ages, self.if_cut_off, self.if_stopped, self.later,
                        self.counted_to, self.gone_for, self.open_from, self.if_calm, self.if_alarm, self.own_misses);
    }
};

/// A sensor's accounts are whole windows, each with a copy of what its writer took from the others.
struct Format5 {
    std::uint8_t version = 5;
    Account5 own;
    std::vector<Account5> others;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;
    std::uint32_t debt = 0;
    Duration trial{};
    SinceLoss since_loss;
    std::vector<SavedStretch> stretches;

    static auto fields(auto& self) {
        return std::tie(self.version, self.own, self.others, self.messages, self.misses, self.debt, self.trial,
                        self.since_loss, self.stretches);
    }
};

/// It has no proof of a sensor's path.
struct Format6 : SavedBudget {
    Format6() { version = 6; }

    static auto fields(auto& self) {
        return std::tie(self.version, self.own, self.others, self.messages, self.misses, self.debt, self.trial,
                        self.since_loss, self.stretches, self.hardware, self.missed, self.life);
    }
};

std::optional<Format4> read_format_4(const wire::Checkpoint& checkpoint) {
    std::optional<Format3> old = read_as<Format3>(checkpoint);
    if (!old) return read_as<Format4>(checkpoint);
    // Under one name, a later one takes the place of an earlier, and no miss counts twice.
    old->own.writer = 0;
    old->own.stamp = checkpoint.next_serial;
    old->own.if_stopped = old->own.if_cut_off;
    return Format4{.own = old->own, .left_open = old->left_open, .messages = old->messages, .misses = old->misses};
}

std::optional<Format5> read_format_5(const wire::Checkpoint& checkpoint) {
    const std::optional<Format4> old = read_format_4(checkpoint);
    if (!old) return read_as<Format5>(checkpoint);
    Format5 saved{.own = {old->own}, .messages = old->messages, .misses = old->misses, .debt = old->debt};
    saved.trial = old->trial;
    for (const OldAccount& account : old->others) saved.others.push_back({account});
    saved.own.counted_to = saved.own.open_from = checkpoint.next_serial;
    if (old->left_open > 0) {
        Account5& primarys = saved.others.emplace_back(saved.own);
        primarys.writer = ~primarys.writer;
        primarys.if_cut_off = primarys.if_stopped = old->left_open;
    }
    return saved;
}

Account upgraded(const Account5& old) {
    Account account = static_cast<const Account&>(old);
    if (old.gone_for) {
        // Its successors have copies of its further misses, so those become ages too, and the worst window counts.
        account.miss_ages = MissWindow(old.miss_ages, old.later).ages();
        account.miss_ages.insert(account.miss_ages.end(), std::max(old.if_cut_off, old.if_alarm), *old.gone_for);
        account.later = account.if_cut_off = account.if_stopped = account.if_alarm = 0;
    } else if (old.open_from > 0) {
        // A lease, and the second for which readings may have been waiting behind a gap.
        account.open = {.from = old.open_from, .length = notice + 1s};
        // Only a planned exit brought this figure below two.
        account.undated_exit = old.if_calm == 1 && old.if_cut_off > 0;
    } else if (old.counted_to == 0 && old.later > 0) {
        // These formats age a valve's further misses by `later`.
        account.gone_for = old.later;
    }
    return account;
}

std::optional<SavedBudget> read_format_6(const wire::Checkpoint& checkpoint) {
    std::optional<Format5> old = read_format_5(checkpoint);
    if (!old) return read_as<Format6>(checkpoint);
    SavedBudget saved{.own = upgraded(old->own),
                      .messages = old->messages,
                      .misses = old->misses,
                      .debt = old->debt,
                      .trial = old->trial,
                      .since_loss = old->since_loss,
                      .stretches = std::move(old->stretches)};
    std::ranges::transform(old->others, std::back_inserter(saved.others), upgraded);
    return saved;
}

}  // namespace

std::optional<SavedBudget> read_earlier_format(const wire::Checkpoint& checkpoint) {
    std::optional<SavedBudget> saved = read_format_6(checkpoint);
    if (saved) saved->version = SavedBudget::current_version;
    return saved;
}

}  // namespace punctual::control

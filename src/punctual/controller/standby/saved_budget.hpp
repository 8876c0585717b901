#pragma once

#include <optional>

#include "punctual/wire/control.hpp"

namespace punctual::control {

/// The promised misses of one controller, as it last saved them.
struct Account {
    std::uint64_t writer = 0;  ///< The controller's instance.
    std::uint64_t stamp = 0;   ///< Goes up each time that it saves.
    std::vector<std::uint16_t> miss_ages;
    /// The most further misses, if the writer is cut off before it saves again.
    std::uint16_t if_cut_off = 0;
    /// The same if it only stops, so that all that it has sent arrives.
    std::uint16_t if_stopped = 0;
    /// The messages that its successors have sent since. Its ages leave these out.
    std::uint16_t later = 0;

    static auto fields(auto& self) {
        return std::tie(self.writer, self.stamp, self.miss_ages, self.if_cut_off, self.if_stopped, self.later);
    }
};

/// The state in a checkpoint: what has been spent of a flow's budget, for whoever promises next.
struct SavedBudget {
    static constexpr std::uint8_t current_version = 4;

    std::uint8_t version = current_version;
    Account own;
    /// For a valve, the accounts of the controllers that had it before.
    std::vector<Account> others;
    /// For a sensor, `if_cut_off` of the primary in whose place a standby writes.
    std::uint16_t left_open = 0;
    /// These four are its `Ledger`.
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;
    std::uint32_t debt = 0;
    Duration trial{};

    static auto fields(auto& self) {
        return std::tie(self.version, self.own, self.others, self.left_open, self.messages, self.misses, self.debt,
                        self.trial);
    }
};

/// Reads format 3 too. Nothing if it is malformed or of another format.
std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint);

/// How many messages are sure to have been sent from one serial to another. Across a restart, serials don't say.
std::int64_t sent_between(Serial from, std::optional<Serial> until);

}  // namespace punctual::control

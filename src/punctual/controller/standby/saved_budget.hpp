#pragma once

#include <optional>

#include "punctual/wire/control.hpp"

namespace punctual::control {

/// The state in a checkpoint: what a controller has spent of a flow's budget, for its successor.
struct SavedBudget {
    static constexpr std::uint8_t current_version = 3;

    std::uint8_t version = current_version;
    std::uint64_t writer = 0;  ///< The controller's instance.
    std::vector<std::uint16_t> miss_ages;
    /// The most promised misses that go unrecorded if the writer dies before its next checkpoint.
    std::uint16_t unaccounted = 0;
    /// The same for the primary in whose place a standby writes.
    std::uint16_t left_open = 0;
    /// Its `Tally`.
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;

    static auto fields(auto& self) {
        return std::tie(self.version, self.writer, self.miss_ages, self.unaccounted, self.left_open, self.messages,
                        self.misses);
    }
};

/// Nothing if it is malformed or of another version.
std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint);

/// How many messages are sure to have been sent from one serial to another. Across a restart, serials don't say.
std::int64_t sent_between(Serial from, std::optional<Serial> until);

}  // namespace punctual::control

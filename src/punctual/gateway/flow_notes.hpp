#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// It is encoded as a list of the checkpoints themselves.
using CheckpointRefs = std::vector<std::reference_wrapper<const wire::Checkpoint>>;

/// For each flow, the checkpoint with the highest serial and revision, in memory and a little later on the disk.
class FlowNotes {
public:
    /// Loads the notes whose names start with `prefix`.
    FlowNotes(std::string prefix, const Notes& notes, BatchLog& log);

    /// Of equals, the later call counts. Returns whether anything changed.
    bool keep(const wire::Checkpoint& checkpoint);
    /// Writes a few of the changes, so that no sync gets much longer.
    void save_some();
    void save_all() {
        while (!changed_groups_.empty()) save_some();
    }

    [[nodiscard]] const wire::Checkpoint* find(FlowId flow) const;
    /// How often `keep` has changed something, and how many of those changes, from the first on, the log has been
    /// given.
    [[nodiscard]] std::uint64_t changes() const { return changes_; }
    [[nodiscard]] std::uint64_t changes_in_log() const;
    /// A list for each group of flows that has any. Gateways that keep the same checkpoints give the same lists.
    [[nodiscard]] std::vector<std::vector<wire::Checkpoint>> all() const;
    /// One more than the highest flow number that is kept.
    [[nodiscard]] std::uint32_t end() const { return end_; }

private:
    static constexpr std::size_t flows_per_note = 128;
    using Group = std::array<std::optional<wire::Checkpoint>, flows_per_note>;

    std::string prefix_;
    BatchLog& log_;
    std::map<std::size_t, Group> kept_;
    std::map<std::size_t, std::uint64_t> changed_groups_;  ///< With the count of changes before the first.
    std::uint64_t changes_ = 0;
    std::size_t next_group_ = 0;
    std::uint32_t end_ = 0;
};

}  // namespace punctual

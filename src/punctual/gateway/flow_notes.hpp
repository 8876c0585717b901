#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// For each flow, the checkpoint with the highest serial and revision, in memory and a little later on the disk.
class FlowNotes {
public:
    /// Loads the notes whose names start with `prefix`.
    FlowNotes(std::string prefix, const Notes& notes, BatchLog& log);

    /// Of equals, the later call counts. Returns whether anything changed.
    bool keep(const wire::Checkpoint& checkpoint);
    /// Takes another gateway's, which may be the earlier of two equals. Returns whether it was news.
    bool keep_if_later(const wire::Checkpoint& checkpoint);
    /// Writes a few of the changes, so that no sync gets much longer.
    void save_some();
    void save_all() {
        while (!changed_groups_.empty()) save_some();
    }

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
    std::set<std::size_t> changed_groups_;
    std::size_t next_group_ = 0;
    std::uint32_t end_ = 0;
};

}  // namespace punctual

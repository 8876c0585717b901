#pragma once

#include <boost/dynamic_bitset.hpp>
#include <deque>

#include "punctual/gateway/flow_notes.hpp"

namespace punctual {

/// A gateway's checkpoints, and how far its disk has them.
///
/// Each sync appends the changes since the last one to a journal, so its cost is that of the changes. The notes that
/// hold whole groups of flows follow a few at a time, and then the journal's entries are removed.
/// Every gateway takes every checkpoint of the plant, so saving one allocates nothing.
class CheckpointStore {
public:
    /// The number of changes so far.
    using Mark = std::uint64_t;

    /// Removes any of its notes that is damaged.
    CheckpointStore(const Notes& notes, BatchLog& log);

    /// As those of `FlowNotes`.
    bool keep(const wire::Checkpoint& checkpoint);
    bool keep_if_later(const wire::Checkpoint& checkpoint);

    /// Call it before the log is flushed. It appends the changes if the log is about to start a write.
    void advance();
    /// The changes so far go with the log's next write.
    void append();
    void tick() { groups_.save_some(); }

    [[nodiscard]] Mark mark() const { return groups_.changes(); }
    [[nodiscard]] bool has_synced(Mark mark) const { return mark <= synced_; }
    /// Whether the start found a damaged note, and so may have lost checkpoints.
    [[nodiscard]] bool was_damaged() const { return damaged_; }
    [[nodiscard]] const FlowNotes& kept() const { return groups_; }

private:
    struct Entry {
        std::string name;
        Mark through = 0;
        Mark groups_through = 0;  ///< The groups' notes had the changes so far by the same write.
    };

    BatchLog& log_;
    FlowNotes groups_;
    boost::dynamic_bitset<> changed_;  ///< By flow, since the last entry. Empty if none has.
    std::deque<Entry> journal_;
    std::uint64_t next_number_ = 0;
    Mark synced_ = 0;
    Mark groups_synced_ = 0;
    bool damaged_ = false;
};

}  // namespace punctual

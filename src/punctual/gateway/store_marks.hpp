#pragma once

#include <map>
#include <vector>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// Finds rollbacks. A disk lists its starts, and how far each came. Each peer keeps the last mark that it has seen of
/// the disk, and hands it back: one that the list does not account for shows that the disk has gone back.
class StoreMarks {
public:
    StoreMarks(std::uint64_t life, const Notes& notes, BatchLog& log);

    /// Whether this start is on the disk's list. No mark may be given out before, or a crash would pass for a rollback.
    [[nodiscard]] bool saved() const;
    [[nodiscard]] wire::StoreMark own(wire::StoreId store, Address address) const;
    [[nodiscard]] std::uint64_t life() const { return starts_.list.back().life; }
    [[nodiscard]] bool accounts_for(const wire::StoreMark& mark) const;
    /// Notes where the log ends, so that the disk is its own witness.
    void close();
    /// The disk has less than it had when it was closed.
    [[nodiscard]] bool fell_short() const { return fell_short_; }

    /// The mark of another start replaces the one that is kept only once the peer has `checked` that.
    void witness(const wire::StoreMark& mark, const std::optional<wire::StoreMark>& checked);
    [[nodiscard]] const std::map<Address, wire::StoreMark>& witnessed() const { return witnessed_; }

private:
    struct Start {
        std::uint64_t life = 0;
        std::uint64_t progress = 0;  ///< At its end.
        static auto fields(auto& self) { return std::tie(self.life, self.progress); }
    };
    struct Starts {
        std::uint64_t first = 0;    ///< The number of the earliest that is still listed.
        std::vector<Start> list;    ///< This one is the last.
        LogPosition closed_at = 0;  ///< The end of the log, if it was closed in good order.
        static auto fields(auto& self) { return std::tie(self.first, self.list, self.closed_at); }
    };

    BatchLog& log_;
    Starts starts_;
    bool fell_short_ = false;
    std::map<Address, wire::StoreMark> witnessed_;
};

}  // namespace punctual

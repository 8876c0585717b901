#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "punctual/controller/history_gaps.hpp"

namespace punctual {

using wire::HistoryRow;
using wire::RowKind;

/// Asks for a flow's rows of one kind whose time, given its uncertainty, may be from `from` and before `to`.
/// Arrivals are readings, or a valve's receipts. A reading's `code` is `FlowState::admitted` if its flow was, and
/// otherwise `FlowState::degraded`.
///
/// A valve's commands and receipts come with its fail-safe actions, in the order in which the valve moved. Such a row
/// has the kind `fail_safe` and the serial of the row before it, and does not count towards the limit.
struct HistoryQuery {
    FlowId flow{};
    RowKind kind = RowKind::arrival;
    UtcTime from = UtcTime::min();
    UtcTime to = UtcTime::max();
    Serial from_serial = 0;
    std::size_t limit = 1'000'000;
    bool with_fail_safes = true;
};

struct History {
    std::vector<HistoryRow> rows;  ///< Once each, in order.
    bool more = false;             ///< The limit was reached: ask again from the last serial plus one.
    std::string incomplete;        ///< The reasons of the `gaps`.
    std::vector<HistoryGap> gaps;  ///< None if it has every acknowledged row.
};

/// How far a scan that follows has come: it has given out those batches' rows from before `until`.
/// It holds for any gateway and any client of the plant, whatever has been restarted since.
struct HistoryCursor {
    /// The ids of a valve's latest fail-safe actions that were given out. The valve reports one until that is
    /// confirmed, and nothing shows how far apart the copies are dated.
    struct FailSafes {
        FlowId valve{};
        NumberSet::Run ids;
        static auto fields(auto& self) { return std::tie(self.valve, self.ids); }
    };

    /// Batches of which only the rows from before this `until` were given out, though they have later ones.
    struct Unfinished {
        UtcTime until;
        Holdings batches;
        static auto fields(auto& self) { return std::tie(self.until, self.batches); }
    };

    /// A valve's commands that were given out of the `ahead` batches. Other batches may have more rows of them.
    struct CommandsAhead {
        FlowId valve{};
        UtcTime last;
        NumberSet serials;
        static auto fields(auto& self) { return std::tie(self.valve, self.last, self.serials); }
    };

    UtcTime from = UtcTime::min();  ///< The scan's own.
    UtcTime until = UtcTime::min();
    Holdings batches;
    Holdings
        ahead;  ///< Those of them that it has given out whole, since the gateways' clocks have gone back behind them.
    std::vector<FailSafes> fail_safes;
    /// A scan that resumes may move on before it can fetch these again, so they keep their own time.
    std::vector<Unfinished> unfinished;
    std::vector<CommandsAhead> commands_ahead;

    /// Users store these.
    static auto fields(auto& self) {
        return std::tie(self.from, self.until, self.batches, self.ahead, self.fail_safes, self.unfinished,
                        self.commands_ahead);
    }
    [[nodiscard]] bool has_passed(const BatchId& batch, UtcTime row) const {
        if (ahead.contains(batch)) return true;
        for (const Unfinished& some : unfinished) {
            if (some.batches.contains(batch)) return row < some.until;
        }
        return row < until && batches.contains(batch);
    }
};

/// Asks for the rows of many flows in one pass over the disks. They are the rows of a `HistoryQuery` for each flow, in
/// order of time, but for any that are stored after the scan has passed their time. A fail-safe action's serial is its
/// id.
struct HistoryScan {
    std::optional<NumberSet> flows;  ///< Their numbers. Nothing stands for all.
    std::optional<RowKind> kind;     ///< Nothing stands for readings, commands and fail-safe actions.
    UtcTime from = UtcTime::min();
    UtcTime to = UtcTime::max();
    bool follows = false;  ///< It goes on with new rows, each about 3 s after its time, until `to`.
    std::optional<HistoryCursor>
        after;  ///< Of a page of an earlier scan that followed. Its `from` replaces this one's.
    /// If set, it replaces `flows` by the lists in force, whenever those change.
    std::function<NumberSet(const Directory&)> choose_flows;
};

struct HistoryPage {
    std::vector<HistoryRow> rows;
    HistoryCursor cursor;    ///< Just after these rows.
    std::string incomplete;  ///< The reasons of the `gaps`.
    bool is_last = false;
    std::vector<HistoryGap> gaps;  ///< A follower still gets the rows that turn up in them.
};

}  // namespace punctual

#pragma once

#include <deque>
#include <map>
#include <queue>

#include "punctual/controller/history/flow_changes.hpp"
#include "punctual/controller/history/given_commands.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::control {

/// The stored rows of many flows around one moment, from which it makes the rows that applications get.
///
/// A reading may be stored twice, and a command as up to three kinds of row. The first of such a group to come due
/// stands for all. So whether a group has been given out follows from its rows' times and batches alone, and a scan
/// that resumes needs no other memory. `GivenCommands` covers a command whose rows are far apart and do not say so.
class RowWindow {
public:
    /// The rows of a group are at most this far apart, but for their `distant_dates`.
    static constexpr Duration reach = longest_life + 1s;
    /// A change of status bears on readings for this long. Later ones are marked by their gateways.
    static constexpr Duration look_back = wire::mark_memory + reach;

    enum class Standing : std::uint8_t {
        due,    ///< It is to be given out, unless its group has been.
        given,  ///< Its group has been.
        other,  ///< It only bears on other rows.
    };

    /// All four must outlive it.
    RowWindow(const HistoryScan& scan, const Directory& lists, const NumberSet& valves, GivenCommands& given_commands)
        : scan_(scan), lists_(lists), valves_(valves), given_commands_(given_commands) {}

    /// A row of a time that was not asked for is `other`, whatever `standing` says.
    void add(HistoryRow row, Standing standing);
    /// The same, but the row is held around that time, and not around its own.
    void add_at(UtcTime at, HistoryRow row, Standing standing);
    [[nodiscard]] bool is_asked_for(const HistoryRow& row) const;
    /// The rows that it still holds of that row's group, and counts as given.
    [[nodiscard]] std::vector<HistoryRow> given_beside(const HistoryRow& row);
    /// Adds the rows from before `until` to the page, in order of time. Receipts from before `settled` may stand in for
    /// their commands. Then it forgets what no later row needs.
    void take(UtcTime until, UtcTime settled, HistoryPage& page);

    /// Where other rows of its group may be, beyond `reach`: its gateway's clock had just stepped, or differed from
    /// others'.
    static std::vector<wire::TimeSpan> distant_dates(const HistoryRow& row);

private:
    struct Held {
        HistoryRow row;
        Standing standing = Standing::due;
    };
    using Rows = std::multimap<Serial, Held>;
    struct Flow {
        Rows messages;  ///< Readings, or commands and receipts.
        Rows statuses;
        Rows others;
        /// The newest change of status that is older than `reach`. It is kept, since it still holds.
        std::optional<Rows::iterator> old_status;
        std::optional<Admissions> admissions;  ///< Made from `statuses` when needed.

        Rows& rows_of(RowKind kind);
    };
    struct Place {
        UtcTime at;
        Flow* flow = nullptr;
        Rows::iterator held;

        bool operator>(const Place& other) const;
    };

    /// Of two rows of a group that are far apart, only the one with `distant_dates` tells where the other is. So that
    /// one gives way, and the other takes no notice of it.
    [[nodiscard]] bool gives_way(const HistoryRow& row, const HistoryRow& other) const;
    /// Nor does any row take notice of one that gives way to a third.
    [[nodiscard]] bool ignores(const HistoryRow& row, const HistoryRow& other, const Rows& rows) const;
    void give(const Place& place, UtcTime settled, HistoryPage& page);
    void give_reading(const Place& place, HistoryPage& page);
    void give_command(const Place& place, UtcTime settled);
    static void forget(const Place& place);

    const HistoryScan& scan_;
    const Directory& lists_;
    const NumberSet& valves_;
    GivenCommands& given_commands_;
    std::deque<Flow> flows_;  ///< By their numbers.
    std::priority_queue<Place, std::vector<Place>, std::greater<>> coming_;
    std::deque<Place> passed_;
    std::multimap<UtcTime, HistoryRow> commands_;  ///< Each waits for its own time, which may be after its receipt's.
};

}  // namespace punctual::control

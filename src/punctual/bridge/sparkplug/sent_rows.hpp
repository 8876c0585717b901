#pragma once

#include <deque>
#include <map>

#include "punctual/controller/history.hpp"

namespace punctual::bridge::sparkplug {

/// Which of the plant's stored rows a broker has had: all before a cursor, and those beyond it that are listed.
struct Bookmark {
    struct Series {
        FlowId flow{};
        bool of_fail_safes = false;  ///< Their ids are no serials of commands.

        auto operator<=>(const Series&) const = default;
    };

    HistoryCursor cursor;
    std::map<Series, NumberSet> beyond;
};

/// Keeps the bookmark as batches of rows go to the broker, one at a time. It does no I/O.
class SentRows {
public:
    /// It can go back by `memory`.
    SentRows(Bookmark start, Duration memory) : now_(std::move(start)), memory_(memory) {}

    /// Counts a row into the batch. False if it has been sent already.
    bool add(const Bookmark::Series& series, Serial serial);
    [[nodiscard]] bool has(const HistoryRow& row) const;
    /// The batch has the last of this page's rows that were still to be sent.
    void pass(HistoryPage page) { passed_.push_back(std::move(page)); }
    /// The broker has had the batch.
    void confirm(Instant now);
    /// The broker may not have had it.
    void take_back();
    /// Takes back all that was confirmed within `memory`, and up to a second more.
    void rewind(Instant now);
    /// Call it only between batches.
    [[nodiscard]] const Bookmark& bookmark() const { return now_; }

    static Bookmark::Series series_of(const HistoryRow& row) { return {row.flow, row.kind == RowKind::fail_safe}; }

private:
    void remove(const std::map<Bookmark::Series, NumberSet>& rows);
    void forget_older_marks(Instant now);

    Bookmark now_;
    Duration memory_;
    std::map<Bookmark::Series, NumberSet> added_;
    std::vector<HistoryPage> passed_;
    std::deque<std::pair<Instant, Bookmark>> earlier_{{Instant::min(), now_}};  ///< One for each second.
};

}  // namespace punctual::bridge::sparkplug

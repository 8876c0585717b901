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

/// The session of the primary host that rows were last sent to.
struct FedHost {
    std::uint64_t since = 0;  ///< The timestamp of its STATE.
    Bookmark has_had;         ///< Where to go back to, once that session has ended.
};

/// Keeps the bookmark as batches of rows go to the broker, one at a time. It does no I/O.
class SentRows {
public:
    /// It can go back by `memory`, which at first is to `has_had`.
    SentRows(Bookmark start, Bookmark has_had, Duration memory)
        : now_(std::move(start)), memory_(memory), earlier_{{Instant::min(), std::move(has_had)}} {}

    /// Counts a row into the batch. False if it has been sent already.
    bool add(const Bookmark::Series& series, Serial serial);
    [[nodiscard]] bool has(const HistoryRow& row) const;
    /// The batch has the last of this page's rows that were still to be sent.
    void pass(HistoryPage page) { passed_.push_back(std::move(page)); }
    /// The broker has had the batch.
    void confirm(Instant now);
    /// The broker may not have had it.
    void take_back();
    /// What a host has had unless it has been dead for longer than `memory`. It is up to a second older than that.
    [[nodiscard]] const Bookmark& remembered() const { return memory_ > 0s ? earlier_.front().second : now_; }
    /// Takes back all that was sent since.
    void rewind(Bookmark to);
    /// Call it only between batches.
    [[nodiscard]] const Bookmark& bookmark() const { return now_; }

    static Bookmark::Series series_of(const HistoryRow& row) { return {row.flow, row.kind == RowKind::fail_safe}; }

private:
    void remove(const std::map<Bookmark::Series, NumberSet>& rows);

    Bookmark now_;
    Duration memory_;
    std::map<Bookmark::Series, NumberSet> added_;
    std::vector<HistoryPage> passed_;
    std::deque<std::pair<Instant, Bookmark>> earlier_;  ///< One for each second.
};

}  // namespace punctual::bridge::sparkplug

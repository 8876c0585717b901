#pragma once

#include <functional>
#include <map>
#include <memory>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/store_tracker.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual {

/// Answers one client's requests for history from this gateway's disk, one at a time.
///
/// Rows are paged by serial, and a clock step can put a low serial anywhere in time, so the first page reads every
/// segment of the span. It notes which serials each holds, and later pages read only those that they need.
class HistorySearch : public std::enable_shared_from_this<HistorySearch> {
public:
    static constexpr std::uint32_t max_page_rows = 20'000;
    using OnReply = std::function<void(const wire::HistoryReply&)>;

    HistorySearch(BatchLog& log, const StoreTracker& stores, OnReply on_reply)
        : log_(log), stores_(stores), on_reply_(std::move(on_reply)) {}

    /// Returns false if 64 are waiting already.
    bool ask(const wire::HistoryRequest& request);
    /// While the disk hangs, answers with what it has and says so.
    void tick();
    /// The requests that are not yet answered.
    [[nodiscard]] const std::deque<wire::HistoryRequest>& requests() const { return requests_; }

private:
    /// The lowest and highest serials that a segment has of the rows last asked for.
    struct Serials {
        LogPosition to = 0;
        std::optional<std::pair<Serial, Serial>> range;
    };

    void start();
    void read_next();
    void take(const BatchLog::Extent& extent, const std::vector<wire::Batch>& batches);
    void add_to_page(wire::HistoryRow row);
    void take_change(wire::HistoryRow change);
    /// Those that have not been withdrawn. Those with one code and text are joined.
    void add_dropped_rows();
    void on_short_read(const BatchLog::Extent& extent);
    void finish();
    [[nodiscard]] bool worth_reading(const BatchLog::Extent& extent);
    [[nodiscard]] wire::TimeSpan span() const { return {requests_.front().from, requests_.front().to - 1us}; }

    BatchLog& log_;
    const StoreTracker& stores_;
    OnReply on_reply_;

    std::deque<wire::HistoryRequest> requests_;
    std::vector<BatchLog::Extent> unread_;
    LogPosition listed_to_ = 0;  ///< The log's end when `unread_` was listed.
    wire::HistoryRows rows_;
    wire::HistoryReply reply_;
    std::uint64_t answered_ = 0;  ///< Tells a read for an earlier request from this one's.

    wire::HistoryRequest surveyed_;
    std::map<LogPosition, Serials> survey_;
    /// The `changes` that the survey has found, by serial, or nothing once there are too many.
    std::optional<std::map<Serial, wire::HistoryRow>> changes_{std::in_place};
    /// Its `dropped` rows and their withdrawals, by their dates.
    std::multimap<UtcTime, wire::HistoryRow> dropped_;
};

}  // namespace punctual

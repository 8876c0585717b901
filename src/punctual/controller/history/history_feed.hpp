#pragma once

#include <functional>

#include "punctual/controller/history/late_rows.hpp"
#include "punctual/controller/history/unbegun_batches.hpp"

namespace punctual::control {

/// Carries out one `HistoryScan`. Its memory depends on how many rows the plant stores in half a minute, and not on the
/// length of the scan. See journal/history-export.md.
class HistoryFeed {
public:
    /// Scans of one client must not share their ids, so they count on in `last_scan_id`.
    HistoryFeed(GatewayLinks& gateways, const Directory& directory, std::uint64_t& last_scan_id, HistoryScan scan,
                std::function<void(HistoryPage)> take);
    HistoryFeed(const HistoryFeed&) = delete;
    HistoryFeed& operator=(const HistoryFeed&) = delete;

    void on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply);
    /// Call it a few times a second.
    void poll(Instant now);
    /// The calls that give the application its pages.
    std::vector<std::function<void()>> take_calls() { return std::exchange(calls_, {}); }

private:
    /// A batch with rows that the window has passed, or can't judge by itself.
    struct Aside {
        BatchId id;
        std::vector<HistoryRow> rows;
        Instant came_at;
        std::optional<UtcTime> wait_until;  ///< The scan must first pass this time.
        bool is_ahead = false;              ///< It is dated well after the present, which is not waited for.
    };

    /// Each start of a valve has a run of ids.
    struct GivenFailSafes {
        NumberSet ids;
        NumberSet::Run latest;
    };

    [[nodiscard]] wire::ScanRequest request_for_kinds() const;
    [[nodiscard]] wire::ScanRequest first_request(std::uint64_t id) const;
    void take_in(Instant now, const wire::Batch& batch, UtcTime listed_at);
    void move_on(Instant now);
    void move_to(UtcTime until);
    void start_late_rows(Instant now);
    [[nodiscard]] bool is_passed(const Aside& batch) const { return batch.is_ahead || batch.wait_until < until_; }
    [[nodiscard]] HistoryCursor cursor() const;
    bool is_repeated_fail_safe(const HistoryRow& row);
    void hand_over(HistoryPage page);

    HistoryScan scan_;
    std::function<void(HistoryPage)> take_;
    NumberSet valves_;
    std::uint64_t valves_version_ = 0;
    LateRows::Lent lent_;
    HistoryCursor resumed_;
    UtcTime until_;  ///< Earlier rows have been given out, but for those that are `aside_`.
    BatchScan fetch_;
    RowWindow window_{scan_, lent_.directory, valves_};
    Holdings ahead_ = resumed_.ahead;
    UnbegunBatches unbegun_;
    std::vector<Aside> aside_;
    std::optional<LateRows> late_;
    std::map<FlowId, GivenFailSafes> given_fail_safes_;
    std::string doubt_;
    bool has_ended_ = false;
    std::vector<std::function<void()>> calls_;
};

}  // namespace punctual::control

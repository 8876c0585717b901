#pragma once

#include <functional>
#include <memory>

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
    /// A batch with rows that the window has passed.
    struct Aside {
        BatchId id;
        std::vector<HistoryRow> rows;
        Instant came_at;
        bool is_ahead = false;  ///< It is dated well after the present, which is not waited for.
    };

    /// A row in the window with `distant_dates`. The scan does not pass it until those have been read.
    struct Misdated {
        HistoryRow row;
        Instant ready_at;  ///< The other rows of its group are stored by then.
    };

    /// Each start of a valve has a run of ids.
    struct GivenFailSafes {
        NumberSet ids;
        NumberSet::Run latest;
    };

    void start_from(HistoryCursor cursor);
    void follow_lists();
    [[nodiscard]] wire::ScanRequest request_for_kinds() const;
    [[nodiscard]] wire::ScanRequest first_request(std::uint64_t id) const;
    void take_in(Instant now, const wire::Batch& batch, UtcTime listed_at);
    void add_due(HistoryRow row, Instant ready_at);
    void move_on(Instant now);
    void move_to(UtcTime until);
    void start_late_rows(Instant now);
    void read_distant_dates(Instant now);
    [[nodiscard]] bool is_busy() const { return late_ || distant_; }
    [[nodiscard]] HistoryCursor cursor() const;
    bool is_repeated_fail_safe(const HistoryRow& row);
    /// Takes out the commands that were given ahead of the scan's time, and notes those that are now.
    void give_commands_once(std::vector<HistoryRow>& rows);
    void hand_over(HistoryPage page);

    HistoryScan scan_;
    std::function<void(HistoryPage)> take_;
    NumberSet valves_;
    GivenCommands given_commands_;
    std::uint64_t lists_version_ = 0;
    bool must_start_anew_ = false;
    ScanParts lent_;
    HistoryCursor resumed_;
    UtcTime until_;  ///< Earlier rows have been given out, but for those that are `aside_`.
    UtcTime last_page_until_;
    std::unique_ptr<BatchScan> fetch_;
    std::unique_ptr<RowWindow> window_;
    Holdings ahead_;
    UnbegunBatches unbegun_;
    std::multimap<UtcTime, Misdated> misdated_;
    std::optional<SpanFetch> distant_;
    std::vector<Aside> aside_;
    std::optional<LateRows> late_;
    std::map<FlowId, GivenFailSafes> given_fail_safes_;
    std::vector<HistoryCursor::CommandsAhead> given_ahead_;
    std::vector<HistoryGap> gaps_;  ///< Those that hold for every page until the gateways say otherwise.
    bool has_ended_ = false;
    std::vector<std::function<void()>> calls_;
};

}  // namespace punctual::control

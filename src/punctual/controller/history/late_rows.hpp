#pragma once

#include "punctual/controller/history/batch_scan.hpp"
#include "punctual/controller/history/row_window.hpp"

namespace punctual::control {

/// Gives out rows that have turned up after a scan had passed their time, such as those of a gateway or controller that
/// was cut off. It reads their surroundings again, a few seconds at a time, to see which are repeats.
class LateRows {
public:
    /// What the scan that has found the rows lends to this. It all must outlive it.
    struct Lent {
        GatewayLinks& gateways;
        const Directory& directory;
        const HistoryScan& scan;
        const NumberSet& valves;
        std::uint64_t& last_scan_id;
    };

    /// `cursor` is without the rows' own batches. `request` has the kinds to ask for, and knows the wholly late
    /// batches.
    LateRows(const Lent& lent, std::vector<HistoryRow> rows, HistoryCursor cursor, wire::ScanRequest request);

    void on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply);
    /// Returns the page once all are judged.
    std::optional<HistoryPage> advance(Instant now);

private:
    void start_next_rows();

    Lent lent_;
    std::vector<HistoryRow> rows_;  ///< In order of time.
    std::size_t next_row_ = 0;
    HistoryCursor cursor_;
    wire::ScanRequest request_;
    std::vector<wire::TimeSpan> spans_;  ///< Those that the rows in the window still need.
    std::optional<RowWindow> window_;
    std::optional<BatchScan> fetch_;
    HistoryPage page_;
};

}  // namespace punctual::control

#pragma once

#include "punctual/controller/history/row_window.hpp"
#include "punctual/controller/history/span_fetch.hpp"

namespace punctual::control {

/// Gives out rows that have turned up after a scan had passed their time, such as those of a gateway or controller that
/// was cut off. It reads their surroundings again, a few seconds at a time, to see which are repeats.
class LateRows {
public:
    /// `cursor` is without the rows' own batches. `request` has the kinds to ask for, and knows the wholly late
    /// batches. `given` are rows of their groups that are known to be out, whichever gateways answer.
    LateRows(const ScanParts& lent, std::vector<HistoryRow> rows, std::vector<HistoryRow> given, HistoryCursor cursor,
             wire::ScanRequest request);
    LateRows(const LateRows&) = delete;
    LateRows& operator=(const LateRows&) = delete;

    void on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply);
    /// Returns the page once all are judged.
    std::optional<HistoryPage> advance(Instant now);

private:
    void start_next_rows();

    ScanParts lent_;
    std::vector<HistoryRow> rows_;  ///< In order of time.
    std::vector<HistoryRow> given_;
    std::size_t next_row_ = 0;
    HistoryCursor cursor_;
    wire::ScanRequest request_;
    std::optional<RowWindow> window_;
    std::optional<SpanFetch> fetch_;
    HistoryPage page_;
};

}  // namespace punctual::control

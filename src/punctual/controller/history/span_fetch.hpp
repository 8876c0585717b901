#pragma once

#include <functional>

#include "punctual/controller/history.hpp"
#include "punctual/controller/history/batch_scan.hpp"
#include "punctual/controller/history/given_commands.hpp"

namespace punctual::control {

/// What a scan lends to its parts. It all must outlive them.
struct ScanParts {
    GatewayLinks& gateways;
    const Directory& directory;
    const HistoryScan& scan;
    const NumberSet& valves;
    GivenCommands& given_commands;
    std::uint64_t& last_scan_id;
};

/// Fetches the rows of a few spans of time, beside a scan that is somewhere else.
class SpanFetch {
public:
    using Take = std::function<void(const BatchId&, HistoryRow)>;

    /// `request` has the flows and kinds to ask for.
    SpanFetch(const ScanParts& lent, wire::ScanRequest request, std::vector<wire::TimeSpan> spans, Take take);

    /// Those that are yet to be asked for, without overlaps.
    [[nodiscard]] const std::vector<wire::TimeSpan>& spans() const { return spans_; }
    void on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply);
    /// Asks for more. Returns whether all has come.
    bool advance(Instant now);

private:
    ScanParts lent_;
    wire::ScanRequest request_;
    std::vector<wire::TimeSpan> spans_;
    Take take_;
    std::optional<BatchScan> fetch_;
};

}  // namespace punctual::control

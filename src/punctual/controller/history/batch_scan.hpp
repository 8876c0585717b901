#pragma once

#include <map>

#include "punctual/controller/gateway_links.hpp"
#include "punctual/controller/history_gaps.hpp"
#include "punctual/wire/batch_rows.hpp"

namespace punctual::control {

/// Fetches each batch of a span once, from whichever gateway has it, roughly in order of time.
/// Any one gateway may fail, lag or come back meanwhile.
class BatchScan {
public:
    /// No gateway is asked to go further than this beyond the slowest.
    static constexpr Duration lead = 5s;

    struct Progress {
        UtcTime reached =
            UtcTime::max();  ///< Of what the gateways had when they listed it, all earlier rows have come.
        std::optional<UtcTime> listed_at;  ///< The earliest of those listings, unless no gateway answers.
        std::vector<HistoryGap> gaps;      ///< Why acknowledged rows may be missing all the same.
    };

    BatchScan(GatewayLinks& gateways, const Directory& directory, wire::ScanRequest request)
        : gateways_(gateways), directory_(directory), request_(std::move(request)) {}

    [[nodiscard]] std::uint64_t id() const { return request_.scan; }
    /// The batches that have come, or that hold nothing that was asked for.
    [[nodiscard]] const Holdings& known() const { return request_.known; }
    /// Gaps and losses before this time no longer matter.
    void await_from(UtcTime time) { request_.awaited.from = time; }

    /// Returns the batches that are new. They point into the reply.
    std::vector<wire::Batch> on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply);
    /// Asks the gateways whose turn it is.
    void ask(Instant now);
    /// Nothing while a gateway is waited for.
    std::optional<Progress> progress(Instant now);

private:
    struct Source {
        LinkId link{};
        std::optional<Instant> asked_at;  ///< Until it answers.
        std::optional<Instant> answered_at;
        UtcTime reached = UtcTime::min();
        UtcTime listed_at;
        wire::HistoryReply standing;
        bool lags = false;  ///< The others have waited for its answer, and go on if they have every row without it.
    };

    [[nodiscard]] bool is_done(const Source& source) const {
        return !request_.follows && source.reached == UtcTime::max();
    }
    /// Marks the gateway that alone keeps the others waiting, if there is one.
    void note_lag(Instant now);
    [[nodiscard]] bool is_present(Instant now, Address gateway, const Source& source) const;

    GatewayLinks& gateways_;
    const Directory& directory_;
    wire::ScanRequest request_;
    std::map<Address, Source> sources_;
    std::optional<Address> left_behind_;
    Instant ran_at_ = long_ago;
    Instant short_since_ = never;  ///< Since when more gateways are absent than it can do without.
};

}  // namespace punctual::control

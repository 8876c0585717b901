#pragma once

#include <functional>
#include <map>
#include <memory>

#include "punctual/controller/explain/roster.hpp"
#include "punctual/controller/history/flow_changes.hpp"

namespace punctual::control {

/// Answers history queries by asking every gateway for a page at a time, and merging the pages.
/// A page that is whole without one gateway waits only a moment for it.
class HistoryReader {
public:
    /// Further queries are answered at once, as incomplete.
    static constexpr std::size_t capacity = 64;

    HistoryReader(GatewayLinks& gateways, const Directory& directory) : gateways_(gateways), directory_(directory) {}

    void start(Instant now, const HistoryQuery& query, std::function<void(History)> done);
    void on_reply(Instant now, Address gateway, wire::HistoryReply reply);
    void wait_longer(Instant now, std::uint64_t request);
    /// Gives up on gateways that are slow to answer. Call it a few times a second.
    void poll(Instant now);
    /// The calls that tell applications of finished queries.
    std::vector<std::function<void()>> take_finished() { return std::exchange(finished_, {}); }

private:
    struct Job {
        HistoryQuery query;
        Serial page_from = query.from_serial;
        std::function<void(History)> done;
        History answer;
        FlowChanges changes;
        std::shared_ptr<Job> serves;         ///< This job fetches the changes of that one.
        std::optional<HistoryRow> next_row;  ///< The first that the limit has left out.
        wire::HistoryRequest request;
        Instant asked_at;
        Instant give_up_at;
        Instant redial_until = Instant::min();  ///< A link that was asked has closed, and may be back by then.
        std::map<Address, LinkId> asked;        ///< Those that have yet to answer.
        Instant whole_since = never;
        bool needs_all = false;  ///< The others' replies are not enough, so it asks the gateways that lag too.
        std::map<Address, wire::HistoryReply> replies;
    };

    /// A gateway has yet to answer a request whose page has ended.
    struct Lag {
        LinkId link{};
        std::uint64_t request = 0;
        bool mute = false;  ///< It was waited for in vain, and is not again.
    };

    void allow_for_stall(Instant now);
    void ask(Instant now, Job job);
    void follow_links(Instant now, Job& job);
    void end_page(Instant now, Job job);
    /// Asks for the changes that were too many to come with the rows, and then completes the job.
    void ask_for_changes(Instant now, Job job);
    /// Gives the rows their last form, once all have come.
    void complete(Job& job) const;
    void finish(Job job);
    [[nodiscard]] const Lag* lag_of(const GatewayLink& link) const;
    [[nodiscard]] bool expects_reply(Instant now, const Job& job) const;
    [[nodiscard]] bool awaits_reply(Instant now, const Job& job) const;
    [[nodiscard]] std::vector<HistoryGap> doubt(const Job& job) const;

    GatewayLinks& gateways_;
    const Directory& directory_;
    std::uint64_t last_request_ = 0;
    Instant ran_at_ = long_ago;
    Instant deaf_until_ = long_ago;  ///< After a stall of its own, every gateway seems dead for a while.
    std::map<std::uint64_t, Job> jobs_;
    std::map<Address, Lag> lags_;
    std::vector<std::function<void()>> finished_;
};

}  // namespace punctual::control

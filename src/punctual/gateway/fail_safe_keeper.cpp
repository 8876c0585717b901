#include "punctual/gateway/fail_safe_keeper.hpp"

#include "punctual/gateway/stored_format.hpp"
#include "punctual/wire/fail_safe_rows.hpp"

namespace punctual {

void FailSafeKeeper::on_reported(Instant now, const std::vector<FailSafeEvidence>& actions) {
    wire::FailSafes news;
    for (const FailSafeEvidence& action : actions) {
        // The valve's clock has measured the action's age.
        const Duration error = ports_.clock.error() + scaled(now - action.at, 2e-6 * ports_.config.clock_ppm);
        news.rows.push_back(
            wire::fail_safe_row(action, ports_.clock.utc(action.at) - error, action.uncertainty + 2 * error));
    }
    ports_.replicator.add(now, news.rows, [this, news, last = actions.back()](Instant stored_at) {
        remember(news.rows.back());
        for (const Clients::Client& client : ports_.clients.all()) {
            if (client.hello) tell(client, news);
        }
        ports_.mesh.confirm(stored_at, last);
    });
}

void FailSafeKeeper::add_copies(const wire::Batch& batch) {
    for_each_row(batch, [&](const BatchRow& row) {
        if (row.kind == wire::RowKind::fail_safe) remember(row.whole(batch));
    });
}

void FailSafeKeeper::remember(const wire::HistoryRow& action) {
    wire::HistoryRow& last = last_.try_emplace(action.flow, action).first->second;
    if (wire::supersedes(action, last)) last = action;
}

void FailSafeKeeper::on_hello(const Clients::Client& client, const Directory& lists) const {
    wire::FailSafes known{.recalled = true};
    for (const FlowEntry& entry : lists.flows) {
        const FlowId flow = entry.spec.id;
        if (entry.spec.direction != Direction::down) continue;
        if (const wire::LastArrival* receipt = ports_.arrivals.find(flow))
            known.rows.push_back(
                {flow, wire::RowKind::arrival, receipt->serial, ports_.clock.utc(receipt->sent_after)});
        if (last_.contains(flow)) known.rows.push_back(last_.at(flow));
    }
    tell(client, std::move(known));
}

void FailSafeKeeper::tell(const Clients::Client& client, wire::FailSafes news) const {
    client.scope.keep(news.rows);
    if (!news.rows.empty()) ports_.to_clients.send(client.link, news);
}

}  // namespace punctual

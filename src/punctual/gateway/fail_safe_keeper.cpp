#include "punctual/gateway/fail_safe_keeper.hpp"

#include "punctual/gateway/stored_format.hpp"
#include "punctual/wire/fail_safe_rows.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual {

void FailSafeKeeper::on_reported(Instant now, const std::vector<FailSafeEvidence>& actions) {
    const FailSafeEvidence& last = actions.back();
    if (last.kind == FailSafeEvidence::Kind::call) return answer(now, last);
    wire::FailSafes news;
    for (const FailSafeEvidence& action : actions) news.rows.push_back(row_of(now, action));
    ports_.replicator.add(now, news.rows, [this, news, last](Instant stored_at) {
        if (last.kind == FailSafeEvidence::Kind::action) announce(news);
        answer(stored_at, last);
    });
}

wire::HistoryRow FailSafeKeeper::row_of(Instant now, const FailSafeEvidence& item) const {
    // The valve's clock has measured the item's age.
    const Duration error = ports_.clock.error() + scaled(now - item.at, 2e-6 * ports_.config.clock_ppm);
    const UtcTime earliest = ports_.clock.utc(item.at) - error;
    const UtcTime latest = earliest + item.uncertainty + 2 * error;
    if (item.kind == FailSafeEvidence::Kind::action) return wire::fail_safe_row(item, earliest, latest - earliest);
    // A valve that has never had an answer knows no date.
    const Duration length = std::min(earliest - time_of(item.lost_since), ports_.config.retention.age);
    return wire::dropped_row(item.flow, wire::RowKind::fail_safe, {earliest - std::max(length, 0us), latest});
}

void FailSafeKeeper::announce(const wire::FailSafes& news) {
    remember(news.rows.back());
    for (const Clients::Client& client : ports_.clients.all()) {
        if (client.hello) tell(client, news);
    }
}

void FailSafeKeeper::answer(Instant now, const FailSafeEvidence& last) const {
    ports_.mesh.confirm(now, last, ports_.clock.utc(now) - ports_.clock.error());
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

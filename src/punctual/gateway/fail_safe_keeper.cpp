#include "punctual/gateway/fail_safe_keeper.hpp"

#include "punctual/values/payload_format.hpp"
#include "punctual/wire/fail_safe_rows.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual {

void FailSafeKeeper::on_reported(Instant now, const std::vector<FailSafeEvidence>& actions) {
    const FailSafeEvidence& last = actions.back();
    const bool lost_only_an_answer = last.last_lost && ports_.valves.has_action(last.flow, *last.last_lost);
    if (last.kind == FailSafeEvidence::Kind::call || lost_only_an_answer) return answer(now, last);
    wire::FailSafes news;
    for (const FailSafeEvidence& action : actions) news.rows.push_back(row_of(now, action));
    if (last.kind == FailSafeEvidence::Kind::start) ports_.valves.add(now, news.rows.back());
    ports_.replicator.add(now, news.rows, [this, news, last](Instant stored_at) {
        if (last.kind == FailSafeEvidence::Kind::action) announce(stored_at, news);
        answer(stored_at, last);
    });
}

wire::HistoryRow FailSafeKeeper::row_of(Instant now, const FailSafeEvidence& item) const {
    if (item.kind == FailSafeEvidence::Kind::start) {
        return {.flow = item.flow,
                .kind = wire::RowKind::valve_start,
                .serial = number(item.id),
                .at = ports_.clock.utc(item.at)};
    }
    // The valve's clock has measured the item's age.
    const Duration error = ports_.clock.error() + scaled(now - item.at, 2e-6 * ports_.config.clock_ppm);
    const UtcTime earliest = ports_.clock.utc(item.at) - error;
    const UtcTime latest = earliest + item.uncertainty + 2 * error;
    if (item.kind == FailSafeEvidence::Kind::action) {
        wire::HistoryRow row = wire::fail_safe_row(item, earliest, latest - earliest);
        row.payload = value_of(item);
        return row;
    }
    // A valve that has never had an answer knows no date.
    const Duration length = std::min(earliest - time_of(item.lost_since), ports_.config.retention.age);
    return wire::dropped_row(item.flow, wire::RowKind::fail_safe, {earliest - std::max(length, 0us), latest});
}

Payload FailSafeKeeper::value_of(const FailSafeEvidence& action) const {
    if (!action.value_digest || ports_.directory.find(action.flow) == nullptr) return action.payload;
    const std::optional<Payload> listed = format_of(ports_.directory.directory(), action.flow).fail_safe();
    return listed && fail_safe_digest(*listed) == action.value_digest ? *listed : action.payload;
}

void FailSafeKeeper::announce(Instant now, const wire::FailSafes& news) const {
    for (const wire::HistoryRow& action : news.rows) ports_.valves.add(now, action);
    for (const Clients::Client& client : ports_.clients.all()) {
        if (client.hello) ports_.clients.tell(client, news);
    }
}

void FailSafeKeeper::answer(Instant now, const FailSafeEvidence& last) const {
    ports_.mesh.confirm(now, last, ports_.clock.utc(now) - ports_.clock.error());
}

}  // namespace punctual

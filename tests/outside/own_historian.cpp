#include <array>
#include <optional>
#include <punctual/client/controller_client.hpp>
#include <stdexcept>
#include <vector>

#include "roles.hpp"

namespace outside {
namespace {

using namespace punctual;

// Once all gateways have been off together, only an answer about another span can call itself whole.
constexpr Duration span = 8s;

UtcTime utc_of(Instant instant) {
    return std::chrono::floor<Duration>(std::chrono::system_clock::now()) + (instant - own_now());
}

std::string in_full(const HistoryRow& row) {
    return fmt::format("{}:{}:{}:{}:{}", hex(row.payload), row.code, row.at.time_since_epoch().count(),
                       row.uncertainty.count(), hex(std::vector<std::uint8_t>(row.text.begin(), row.text.end())));
}

class Historian {
public:
    Historian(const Orders& orders, Diary& diary)
        : plant_(loop_, client::read_access(orders.access), {.role = ControllerRole::observer}), diary_(diary) {
        plant_.connect(30s);
    }

    [[nodiscard]] std::vector<FlowEntry> flows() const { return plant_.directory().flows; }
    [[nodiscard]] std::uint64_t version() const { return plant_.directory().version; }
    void rest(Duration time) {
        loop_.run_until([] { return false; }, time);
    }

    /// Asks until there is no more, and notes the answer on one line. A row is its payload and code, and with `timed`
    /// its time, uncertainty and text.
    void ask(std::string_view label, const FlowEntry& flow, HistoryQuery query, bool timed) {
        query.flow = flow.spec.id;
        query.with_fail_safes = false;  // tools/check_handovers.py checks those.
        const Instant asked = own_now();
        std::vector<std::string> rows;
        std::string doubt;
        for (bool more = true; more;) {
            const History page = page_of(query);
            for (const HistoryRow& row : page.rows) {
                rows.push_back(timed ? in_full(row) : hex(row.payload));
                query.from_serial = row.serial + 1;
            }
            if (doubt.empty()) doubt = page.incomplete;
            more = page.more;
        }
        diary_.note(label, asked, flow.name, doubt, fmt::to_string(fmt::join(rows, " ")),
                    query.from.time_since_epoch().count(), query.to.time_since_epoch().count(),
                    diary_.micros(own_now()));
    }

private:
    History page_of(const HistoryQuery& query) {
        std::optional<History> answer;
        plant_.history(query, [&](History given) { answer = std::move(given); });
        if (!loop_.run_until([&] { return answer.has_value(); }, 60s) || !answer)
            throw std::runtime_error("history gave no answer");
        if (answer->rows.size() > query.limit || (answer->more && answer->rows.size() < query.limit))
            throw std::runtime_error("history did not keep to its limit of rows");
        return std::move(*answer);
    }

    net::Loop loop_;
    client::ControllerClient plant_;
    Diary& diary_;
};

}  // namespace

void run_prober(const Orders& orders, Diary& diary) {
    constexpr std::size_t stride = 7919;  // A prime, so that neighbours in the list are not asked together.
    Historian historian(orders, diary);
    for (std::size_t turn = 0; own_now() < orders.stop_sending; ++turn) {
        const auto flows = historian.flows();
        const UtcTime now = utc_of(own_now());
        const HistoryQuery recent{.from = now - span};
        const std::array queries{HistoryQuery{}, recent, HistoryQuery{.from = now - span, .to = now - span / 2},
                                 recent};
        const std::size_t kind = turn % queries.size();
        historian.ask("probe", flows[turn * stride % flows.size()], queries.at(kind), kind != 0);
        historian.rest(200ms);
    }
}

void run_sweeper(const Orders& orders, Diary& diary) {
    constexpr std::size_t small_page = 60;
    const UtcTime alarm = utc_of(orders.alarm_from);
    Historian historian(orders, diary);
    diary.note("directory", own_now(), "", historian.version());
    for (const FlowEntry& flow : historian.flows()) {
        historian.ask("arrivals", flow, {}, true);
        historian.ask("span", flow, {.from = alarm, .to = alarm + span, .limit = small_page}, true);
        historian.ask("statuses", flow, {.kind = RowKind::status}, true);
        if (flow.spec.direction == Direction::down) historian.ask("commands", flow, {.kind = RowKind::command}, true);
    }
}

}  // namespace outside

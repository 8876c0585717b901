#include "punctual/cli/history_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "punctual/cli/time_text.hpp"
#include "punctual/client/flow_choice.hpp"
#include "punctual/controller/history/stored_rows.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/wire/audit_rows.hpp"

namespace punctual::cli {
namespace {

constexpr std::size_t rows_at_a_time = 100'000;
/// About 300 MB. The changes of a few flows are put in order of time, so they are all held at once.
constexpr std::size_t most_changes = 1'000'000;
/// A loop or two. The stores' index finds so few flows sooner than a scan does.
constexpr std::size_t most_read_singly = 16;

UtcTime time_option(const std::string& option, const std::optional<std::string>& text, UtcTime now, UtcTime otherwise) {
    if (!text) return otherwise;
    if (const auto time = parse_time(*text, now)) return *time;
    throw BadInput(fmt::format(
        "{}: {} is neither a UTC time such as 2027-01-05T11:25, which may end in an offset such as +01:00, nor an age "
        "such as 90s, 10m, 2h or 3d",
        option, shown(*text)));
}

/// Nothing if the lists have none of the names. They may come to have them.
std::optional<client::FlowChoice> choice_among(const Directory& directory, const std::vector<std::string>& names) {
    constexpr auto too = client::FlowChoice::Removed::too;
    std::vector<std::string> known;
    std::ranges::copy_if(names, std::back_inserter(known),
                         [&](const std::string& name) { return client::FlowChoice::knows(directory, name, too); });
    if (known.empty() && !names.empty()) return std::nullopt;
    return client::FlowChoice(directory, known, too);
}

/// History keeps a gateway's rows under its address, as if that were a flow's number.
Directory with_departed_gateways(Directory directory) {
    for (const Departure& gone : directory.past.departures) {
        const auto listed = std::ranges::find(directory.devices, gone.address, &DeviceEntry::address);
        if (listed == directory.devices.end()) {
            directory.devices.push_back({gone.name, gone.address, Role::gateway});
        } else {
            listed->role = Role::gateway;
        }
    }
    return directory;
}

std::vector<FlowEntry> gateways_in(const Directory& directory, const std::vector<std::string>& names) {
    const auto choice = choice_among(directory, names);
    std::vector<FlowEntry> gateways;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway && choice && choice->has(device))
            gateways.push_back({.name = device.name, .spec = {.id = FlowId{number(device.address)}}});
    }
    return gateways;
}

HistoryLines lines_of(const HistoryPage& page, HistoryTable& table) {
    HistoryLines lines{.cursor = page.cursor, .gaps = page.gaps};
    lines.ends.reserve(page.rows.size());
    for (const HistoryRow& row : page.rows) {
        table.add(row, lines.text);
        lines.ends.emplace_back(row.at, lines.text.size());
    }
    return lines;
}

}  // namespace

HistoryScan HistoryWanted::scan_at(UtcTime now) const {
    return {.kind = kind ? std::optional(kind_for(has(Direction::up) ? Direction::up : Direction::down)) : std::nullopt,
            .from = time_option("--from", from, now, UtcTime::min()),
            .to = time_option("--to", to, now, UtcTime::max()),
            .follows = follows};
}

bool HistoryWanted::has(Direction direction) const {
    return !kind || kind == "status" || kind == "gateways" || (kind == "readings") == (direction == Direction::up);
}

RowKind HistoryWanted::kind_for(Direction direction) const {
    if (kind == "gateways") return RowKind::gateway;
    if (kind == "status") return RowKind::status;
    if (kind == "audit") return RowKind::audit;
    if (kind == "fail-safes") return RowKind::fail_safe;
    return direction == Direction::down && kind != "receipts" && kind != "readings" ? RowKind::command
                                                                                    : RowKind::arrival;
}

HistorySource::HistorySource(std::string area, const client::Access& access, HistoryWanted wanted)
    : area_(std::move(area)),
      wanted_(std::move(wanted)),
      only_(net::identity_of(access.credential).permit().only),
      plant_(loop_, access, {.role = ControllerRole::observer}) {}

void HistorySource::connect() {
    if (area_.empty()) return plant_.connect();
    loop_.run_until([this] { return directory().version > 0 || plant_.unreachable(); }, 5s);
    if (directory().version > 0) plant_.connect();
}

std::vector<FlowEntry> HistorySource::chosen() const {
    if (wanted_.kind == "gateways") return gateways_in(with_departed_gateways(directory()), names_);
    if (wanted_.kind == "audit") return {{.spec = {.id = wire::audit_flow}}};
    const auto choice = choice_among(directory(), names_);
    std::vector<FlowEntry> flows;
    std::ranges::copy_if(with_removed(directory()).flows, std::back_inserter(flows), [&](const FlowEntry& flow) {
        return choice && choice->has(flow) && wanted_.has(flow.spec.direction);
    });
    return flows;
}

void HistorySource::choose(const std::vector<std::string>& names) {
    names_.insert(names_.end(), names.begin(), names.end());
    if (directory().version == 0) return;
    constexpr auto too = client::FlowChoice::Removed::too;
    for (const std::string& name : names) {
        if (!only_.empty() && !client::FlowChoice::knows(directory(), name, too)) std::ignore = plant_.spec(name);
    }
    std::ignore =
        client::FlowChoice(wanted_.kind == "gateways" ? with_departed_gateways(directory()) : directory(), names, too);
}

void HistorySource::check_rights() {
    if (only_.empty() || directory().version == 0 || wanted_.kind != "audit") return;
    plant_.report_refusal("may not read the audit trail");
    throw BadInput(fmt::format("a client that may use only {} may not read the audit trail", fmt::join(only_, ", ")));
}

void HistorySource::stop() {
    is_stopped_ = true;
    loop_.post([] {});
}

bool HistorySource::run_until(const std::function<bool()>& done) {
    while (!loop_.run_until([&] { return is_stopped_ || done(); }, 24h)) {
    }
    return !is_stopped_;
}

void HistorySource::read(const HistoryLayout& layout, const HistoryCursor& after, const Add& add) {
    if (directory().version == 0) {
        add({.gaps = {{HistoryGap::Cause::unanswered, plant_.why_unanswered()}}});
        if (!wanted_.follows || !run_until([this] { return directory().version > 0; })) return;
    }
    std::optional<HistoryTable> table;
    bool has_flows = true;
    bool has_ended = false;
    // Making a page's lines takes about as long as gathering its rows, so that is done while the next page is gathered.
    std::future<void> last_page = std::async(std::launch::deferred, [] {});
    const auto take = [&](HistoryPage page) {
        last_page.get();
        if (!table || table->lists_version() != directory().version) {
            table.emplace(layout, area_, directory());
            has_flows = names_.empty() || !chosen().empty();
        }
        if (!has_flows) page.gaps.clear();
        for (HistoryGap& gap : page.gaps) {
            if (gap.cause == HistoryGap::Cause::unanswered && !plant_.refusal().empty())
                gap.reason = plant_.why_unanswered();
        }
        has_ended = page.is_last;
        last_page = std::async(std::launch::async, [&, page = std::move(page)] { add(lines_of(page, *table)); });
    };

    HistoryScan scan = wanted_.scan_at(plant_.history_date());
    const bool is_sparse = wanted_.kind == "audit" || wanted_.kind == "gateways";
    if (!scan.follows && (is_sparse || (!names_.empty() && chosen().size() <= most_read_singly))) {
        read_each(scan, take);
    } else {
        scan.choose_flows = [this](const Directory& /*lists*/) { return flows_to_scan(); };
        if (scan.follows) scan.after = after;
        plant_.scan_history(scan, take);
        if (!run_until([&] { return has_ended; })) return;
    }
    last_page.get();
    if (const std::optional<HistoryGap> gap = unplaced_rows(scan)) add({.gaps = {*gap}});
}

/// Without names, it has the numbers that the lists lack too.
NumberSet HistorySource::flows_to_scan() const {
    NumberSet flows;
    if (!names_.empty()) {
        for (const FlowEntry& flow : chosen()) flows.add(number(flow.spec.id));
        return flows;
    }
    NumberSet unwanted;
    for (const FlowEntry& flow : with_removed(directory()).flows) {
        if (!wanted_.has(flow.spec.direction)) unwanted.add(number(flow.spec.id));
    }
    flows.add({0, number(wire::audit_flow)});
    flows.remove(unwanted);
    return flows;
}

HistoryQuery HistorySource::query_for(const FlowEntry& flow, const HistoryScan& scan) const {
    return {.flow = flow.spec.id,
            .kind = wanted_.kind_for(flow.spec.direction),
            .from = scan.from,
            .to = scan.to,
            .limit = rows_at_a_time,
            .with_fail_safes = !wanted_.kind};
}

History HistorySource::read_page(const HistoryQuery& query) {
    const auto answer = std::make_shared<std::optional<History>>();
    plant_.history(query, [answer](History history) { *answer = std::move(history); });
    run_until([&] { return answer->has_value(); });
    return std::move(*answer).value_or(History{});
}

void HistorySource::read_each(const HistoryScan& scan, const std::function<void(HistoryPage)>& take) {
    std::multimap<UtcTime, HistoryRow> changes;
    for (const FlowEntry& flow : chosen()) {
        HistoryQuery query = query_for(flow, scan);
        UtcTime reached = UtcTime::min();
        for (bool more = true; more;) {
            History answer = read_page(query);
            more = answer.more && !answer.rows.empty();
            if (more) query.from_serial = answer.rows.back().serial + 1;
            if (query.kind != RowKind::arrival && query.kind != RowKind::command) {
                for (HistoryRow& row : std::exchange(answer.rows, {})) {
                    reached = std::max(reached, control::date_passed_by(row));
                    changes.emplace(std::max(row.at, reached), std::move(row));
                }
            }
            if (changes.size() > most_changes)
                throw BadInput(fmt::format("there are over {} such rows: ask for less", most_changes));
            for (HistoryGap& gap : answer.gaps) {
                if (!gap.flows.empty()) gap.reason = flow.name + ": " + gap.reason;
            }
            take({.rows = std::move(answer.rows), .gaps = std::move(answer.gaps)});
        }
    }
    HistoryPage page;
    for (auto& [place, change] : changes) page.rows.push_back(std::move(change));
    take(std::move(page));
}

/// Releases up to 0.3.0 did not note a removed flow's loop. If a loop was asked for, this names such flows that have
/// rows of that time, and were not chosen.
std::optional<HistoryGap> HistorySource::unplaced_rows(const HistoryScan& scan) {
    const auto choice = choice_among(directory(), names_);
    if (wanted_.kind == "gateways" || !choice || !choice->has_loops()) return {};
    const Directory all = with_removed(directory());
    const std::vector<FlowEntry> printed = chosen();
    HistoryGap gap{.cause = HistoryGap::Cause::unplaced, .span = {scan.from, scan.to}};
    std::vector<std::string> names;
    for (const FlowEntry& flow : std::span(all.flows).last(all.past.flows.size())) {
        const bool loop_is_known = std::ranges::count(all.last_rows, flow.spec.id, &LastRow::flow) > 0;
        if (loop_is_known || !wanted_.has(flow.spec.direction) || std::ranges::count(printed, flow) > 0) continue;
        HistoryQuery query = query_for(flow, scan);
        query.limit = 1;
        if (read_page(query).rows.empty()) continue;
        names.push_back(flow.name);
        gap.flows.push_back(flow.spec.id);
    }
    if (names.empty()) return {};
    gap.reason =
        fmt::format("an earlier release removed {} and did not note from which loop. Name them too to get their rows",
                    fmt::join(names, ", "));
    return gap;
}

}  // namespace punctual::cli

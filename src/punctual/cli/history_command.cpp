#include <fmt/format.h>

#include <algorithm>

#include "punctual/cli/command.hpp"
#include "punctual/cli/history_table.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/time_text.hpp"
#include "punctual/client/controller_client.hpp"
#include "punctual/client/flow_choice.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/wire/audit_rows.hpp"

namespace punctual::cli {
namespace {

constexpr std::size_t rows_at_a_time = 100'000;
// About 300 MB. Changes of status are put in order of time, so they are all held at once.
constexpr std::size_t most_changes = 1'000'000;

UtcTime time_option(const std::string& option, const std::optional<std::string>& text, UtcTime now, UtcTime otherwise) {
    if (!text) return otherwise;
    if (const auto time = parse_time(*text, now)) return *time;
    throw BadInput(fmt::format(
        "{}: {} is neither a UTC time such as 2027-01-05T11:25, which may end in an offset such as +01:00, nor an age "
        "such as 90s, 10m, 2h or 3d",
        option, shown(*text)));
}

History read_page(net::Loop& loop, ControlPort& plant, const HistoryQuery& query) {
    std::optional<History> answer;
    plant.history(query, [&](History history) { answer = std::move(history); });
    loop.run_until([&] { return answer.has_value(); }, 24h);
    return std::move(answer).value();
}

/// Visits every row, and gives the first reason why some may be missing.
std::string read_all(net::Loop& loop, ControlPort& plant, HistoryQuery query,
                     const std::function<void(const HistoryRow&)>& visit) {
    std::string incomplete;
    for (bool more = true; more;) {
        const History answer = read_page(loop, plant, query);
        std::ranges::for_each(answer.rows, visit);
        if (incomplete.empty()) incomplete = answer.incomplete;
        more = answer.more && !answer.rows.empty();
        if (more) query.from_serial = answer.rows.back().serial + 1;
    }
    return incomplete;
}

/// A change's serial is its date, unless the clocks had been set back behind earlier changes. It then shows which date
/// the change came after. Otherwise this is UtcTime::min().
UtcTime date_passed_by(const HistoryRow& change) {
    if (change.kind != RowKind::status && change.kind != RowKind::gateway) return UtcTime::min();
    const UtcTime date{Duration(std::min(change.serial, Serial{codec::max_ticks}))};
    return date - 1s > change.at ? date : UtcTime::min();
}

class HistoryCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "NAME", "Flows, loops or devices, removed ones too. Default: every flow");
        plant_.declare_access(arguments);
        arguments.add("--from", from_, "A UTC time such as 2027-01-05T11:25, or an age such as 10m").called("TIME");
        arguments.add("--to", to_, "Likewise; not included").called("TIME");
        arguments.add("--kind", kind_, "Default: a sensor's readings, and a valve's commands and fail-safe actions")
            .one_of({"readings", "receipts", "commands", "fail-safes", "status", "gateways", "audit"});
        arguments.flag("--json", json_, "Print a JSON object on each line, not CSV");
        arguments.footer(
            "Example, for every mark of the night in order of time: punctual history --kind status --from 12h\n"
            "Exit status 1 means that the answer may be incomplete; standard error says why.");
    }

    ExitStatus run() override {
        HistoryQuery query = query_at(net::utc_now());
        if (query.from > query.to) throw BadInput("--from is later than --to");
        net::Loop loop;
        client::ControllerClient plant(loop, plant_.access(LivePlantOptions::Use::reading),
                                       {.role = ControllerRole::observer});
        plant.connect();
        query = query_at(plant.history_date());
        const std::vector<FlowEntry> flows = chosen_in(plant.directory());
        const auto commanded =
            std::ranges::find(flows, RowKind::command, std::bind_front(&HistoryCommand::kind_of, this));
        const HistoryTable table(plant.directory(), kind_of(commanded != flows.end() ? *commanded : flows.front()),
                                 json_);

        std::multimap<UtcTime, std::pair<HistoryRow, const FlowEntry*>> changes;
        std::string incomplete;
        for (const FlowEntry& flow : flows) {
            query.flow = flow.spec.id;
            query.kind = kind_of(flow);
            UtcTime reached = UtcTime::min();
            const std::string doubt = read_all(loop, plant, query, [&](const HistoryRow& row) {
                if (query.kind == RowKind::arrival || query.kind == RowKind::command) return table.print(flow, row);
                if (changes.size() == most_changes)
                    throw BadInput(fmt::format("there are over {} such rows: ask for less", most_changes));
                reached = std::max(reached, date_passed_by(row));
                changes.emplace(std::max(row.at, reached), std::pair(row, &flow));
            });
            if (incomplete.empty()) incomplete = doubt;
        }
        for (const auto& [place, change] : changes) table.print(*change.second, change.first);
        if (incomplete.empty()) incomplete = unplaced_rows(loop, plant, query, flows);
        if (incomplete.empty()) return ExitStatus::ok;
        fmt::print(stderr, "This may be incomplete: {}\n", incomplete);
        return ExitStatus::broken;
    }

private:
    /// An age counts back from `now`.
    [[nodiscard]] HistoryQuery query_at(UtcTime now) const {
        return {.from = time_option("--from", from_, now, UtcTime::min()),
                .to = time_option("--to", to_, now, UtcTime::max()),
                .limit = rows_at_a_time,
                .with_fail_safes = !kind_};
    }

    [[nodiscard]] bool has_kind(const FlowEntry& flow) const {
        return !kind_ || kind_ == "status" || (kind_ == "readings") == (flow.spec.direction == Direction::up);
    }

    /// Releases up to 0.3.0 did not note a removed flow's loop. If a loop was asked for, this names such flows that
    /// have rows of that time, and are not among those `printed`.
    [[nodiscard]] std::string unplaced_rows(net::Loop& loop, ControlPort& plant, HistoryQuery query,
                                            const std::vector<FlowEntry>& printed) const {
        const Directory all = with_removed(plant.directory());
        if (kind_ == "gateways" ||
            !client::FlowChoice(plant.directory(), plant_.words(), client::FlowChoice::Removed::too).has_loops())
            return {};
        std::vector<std::string> names;
        for (const FlowEntry& flow : std::span(all.flows).last(all.past.flows.size())) {
            const bool loop_is_known = std::ranges::count(all.last_rows, flow.spec.id, &LastRow::flow) > 0;
            if (loop_is_known || !has_kind(flow) || std::ranges::count(printed, flow) > 0) continue;
            query.flow = flow.spec.id;
            query.kind = kind_of(flow);
            query.limit = 1;
            if (!read_page(loop, plant, query).rows.empty()) names.push_back(flow.name);
        }
        if (names.empty()) return {};
        return fmt::format(
            "an earlier release removed {} and did not note from which loop. Name them too to get their rows",
            fmt::join(names, ", "));
    }

    /// Those that have rows of the kind that was asked for: at least one.
    [[nodiscard]] std::vector<FlowEntry> chosen_in(const Directory& directory) const {
        if (kind_ == "gateways") return gateways_in(directory);
        if (kind_ == "audit" && !plant_.words().empty())
            throw BadInput("the audit trail is the whole plant's: give no name");
        if (kind_ == "audit") return {{.spec = {.id = wire::audit_flow}}};
        const client::FlowChoice choice(directory, plant_.words(), client::FlowChoice::Removed::too);
        std::vector<FlowEntry> flows;
        std::ranges::copy_if(with_removed(directory).flows, std::back_inserter(flows),
                             [&](const FlowEntry& flow) { return choice.has(flow) && has_kind(flow); });
        if (flows.empty()) throw BadInput(fmt::format("nothing that is named has {}", kind_.value_or("a flow")));
        return flows;
    }

    /// History keeps a gateway's rows under its address, as if that were a flow's number.
    [[nodiscard]] std::vector<FlowEntry> gateways_in(Directory directory) const {
        for (const Departure& gone : directory.past.departures) {
            const auto listed = std::ranges::find(directory.devices, gone.address, &DeviceEntry::address);
            if (listed == directory.devices.end()) {
                directory.devices.push_back({gone.name, gone.address, Role::gateway});
            } else {
                listed->role = Role::gateway;
            }
        }
        const client::FlowChoice choice(directory, plant_.words());
        std::vector<FlowEntry> gateways;
        for (const DeviceEntry& device : directory.devices) {
            if (device.role == Role::gateway && choice.has(device))
                gateways.push_back({.name = device.name, .spec = {.id = FlowId{number(device.address)}}});
        }
        if (gateways.empty()) throw BadInput("nothing that is named is a gateway");
        return gateways;
    }

    [[nodiscard]] RowKind kind_of(const FlowEntry& flow) const {
        if (kind_ == "gateways") return RowKind::gateway;
        if (kind_ == "status") return RowKind::status;
        if (kind_ == "audit") return RowKind::audit;
        if (kind_ == "fail-safes") return RowKind::fail_safe;
        return flow.spec.direction == Direction::down && kind_ != "receipts" ? RowKind::command : RowKind::arrival;
    }

    LivePlantOptions plant_;
    std::optional<std::string> from_;
    std::optional<std::string> to_;
    std::optional<std::string> kind_;
    bool json_ = false;
};

const Registration<HistoryCommand> history_command{
    "history", "Print stored readings, moves of valves, changes of status or the audit trail"};

}  // namespace
}  // namespace punctual::cli

#include "punctual/report/summary.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

#include "punctual/report/paths.hpp"

namespace punctual::report {
namespace {

constexpr int summary_version = 1;

/// To four places, by way of decimal digits: scaling by 10,000 would round some halves the other way.
double rounded(double value) { return nlohmann::json::parse(fmt::format("{:.4f}", value)).get<double>(); }

double ratio(std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(1, whole));
}

double share(std::uint64_t part, std::uint64_t whole) { return rounded(ratio(part, whole)); }

Json broken_json(const Breaches& breaches) {
    Json broken = Json::object();
    for (std::size_t i = 0; i < rule_names.size(); ++i) {
        const Breach& breach = breaches.of(static_cast<Rule>(i));
        if (breach.count > 0)
            broken[std::string(rule_names[i])] = {{"count", breach.count}, {"examples", breach.examples}};
    }
    return broken;
}

/// The keys of `audit.py --json`.
Json audit_json(const Scenario& scenario, const Findings& findings) {
    const Counts& all = findings.all.counts;
    const auto per_second = [&](std::uint64_t count) {
        return std::llrint(ratio(count * std::micro::den,
                                 static_cast<std::uint64_t>((scenario.score_until - scenario.score_from).count())));
    };
    Json shares = Json::object();
    Json held = Json::object();
    for (const auto& [priority, group] : findings.by_priority) {
        if (group.counts.sent > 0) shares[std::to_string(priority)] = share(group.counts.kept, group.counts.sent);
        held[std::to_string(priority)] = rounded(1 - ratio(group.flows - group.held, group.flows));
    }
    return {{"broken", broken_json(findings.breaches)},
            {"promised_share", share(all.kept, all.sent)},
            {"by_priority", shares},
            {"on_time_share", share(all.on_time, all.sent)},
            {"offered_per_s", per_second(all.sent)},
            {"promised_per_s", per_second(all.kept)},
            {"flows", findings.all.flows},
            {"held", findings.all.held},
            {"held_by_priority", held},
            {"loops", findings.loops},
            {"loops_held", findings.loops_held},
            {"receipts_within_d", share(findings.prompt_receipts, findings.receipts)},
            {"chatter", findings.chatter},
            {"longest_miss_run", findings.longest_miss_run}};
}

Json delays_json(const DelayHistogram& histogram) {
    const auto delays = histogram.quantiles();
    if (!delays) return nullptr;
    return {{"p50", to_ms(delays->p50)},
            {"p90", to_ms(delays->p90)},
            {"p99", to_ms(delays->p99)},
            {"p99.9", to_ms(delays->p999)},
            {"max", to_ms(delays->max)}};
}

Json group_json(Json row, const Group& group) {
    const Counts& counts = group.counts;
    row.update({{"flows", group.flows},
                {"held", group.held},
                {"sent", counts.sent},
                {"promised_share", share(counts.kept, counts.sent)},
                {"on_time_share", share(counts.on_time, counts.sent)},
                {"promised_misses", counts.promised - counts.kept},
                {"triple_misses", group.triple_misses},
                {"delay_ms", delays_json(group.delays)}});
    return row;
}

Json classes_json(const Findings& findings) {
    Json rows = Json::array();
    for (const auto& [alike, group] : findings.by_class) {
        rows.push_back(group_json({{"priority", alike.priority},
                                   {"deadline_ms", to_ms(alike.deadline)},
                                   {"q", alike.q},
                                   {"period_ms", to_ms(alike.period)},
                                   {"alarmed", alike.alarmed}},
                                  group));
    }
    return rows;
}

Json hops_json(const Findings& findings, Direction direction) {
    Json rows = Json::array();
    for (const auto& [key, group] : findings.by_hops) {
        if (key.first == direction) rows.push_back(group_json({{"hops", key.second}}, group));
    }
    return rows;
}

Json valves_json(const Directory& directory, const Findings& findings) {
    std::uint64_t triples = 0;
    std::uint64_t valves = 0;
    for (std::size_t i = 0; i < findings.flows.size(); ++i) {
        if (directory.flows[i].spec.direction != Direction::down || findings.flows[i].triple_misses == 0) continue;
        triples += findings.flows[i].triple_misses;
        ++valves;
    }
    return {{"promised_commands", findings.promised_commands},
            {"triple_misses", triples},
            {"valves_with_triple_misses", valves}};
}

Json misses_json(const Counts& counts) {
    const std::uint64_t unpromised_on_time = counts.on_time - counts.kept;
    return {{"sent", counts.sent},
            {"promised_on_time", counts.kept},
            {"unpromised_on_time", unpromised_on_time},
            {"unpromised_missed", counts.sent - counts.promised - unpromised_on_time},
            {"promised_lost", counts.lost()},
            {"promised_late_receipt", counts.late_receipts}};
}

Json drops_json(const Directory& directory, const Findings& findings, DropCounts FlowDrops::*span) {
    std::map<DropReason, std::map<std::string, std::uint64_t>> totals;
    for (std::size_t i = 0; i < findings.flows.size(); ++i) {
        const DropCounts& counts = findings.flows[i].drops.*span;
        for (std::size_t reason = 0; reason < counts.size(); ++reason) {
            if (counts[reason] == 0) continue;
            totals[static_cast<DropReason>(reason)][std::to_string(directory.flows[i].spec.priority)] += counts[reason];
        }
    }
    Json drops = Json::object();
    for (const auto& [reason, by_priority] : totals) drops[std::string(name(reason))] = by_priority;
    return drops;
}

Json marks_json(const Findings& findings) {
    Json rows = Json::array();
    for (const auto& [key, tally] : findings.marks) {
        rows.push_back({{"state", key.first},
                        {"cause", key.second},
                        {"marks", tally.marks},
                        {"flows", tally.flows},
                        {"messages", tally.messages},
                        {"example", tally.example}});
    }
    auto& list = rows.get_ref<Json::array_t&>();
    std::ranges::stable_sort(list, std::greater{},
                             [](const Json& row) { return row["messages"].get<std::uint64_t>(); });
    return rows;
}

Json bounds_json(const Directory& directory, const Findings& findings) {
    std::uint64_t flows = 0;
    std::uint64_t covering = 0;
    std::uint64_t held = 0;
    std::uint64_t held_covering = 0;
    BoundCheck total;
    std::vector<double> ratios;
    std::vector<double> chebyshev_ratios;
    for (std::size_t i = 0; i < findings.flows.size(); ++i) {
        const BoundCheck& check = findings.flows[i].bounds;
        if (!check.bound) continue;
        ++flows;
        const bool covers = check.covered > rank_of(directory.flows[i].spec.q, check.messages);
        covering += covers ? 1 : 0;
        held += findings.flows[i].held ? 1 : 0;
        held_covering += findings.flows[i].held && covers ? 1 : 0;
        total.messages += check.messages;
        total.covered += check.covered;
        if (!check.quantile) continue;
        ratios.push_back(to_ms(*check.bound) / to_ms(*check.quantile));
        if (check.chebyshev_bound) chebyshev_ratios.push_back(to_ms(*check.chebyshev_bound) / to_ms(*check.quantile));
    }
    const auto median = [](const std::vector<double>& values) {
        const auto middle = quantile_of(values, 0.5);
        return middle ? Json(rounded(*middle)) : Json();
    };
    return {{"flows", flows},
            {"flows_covered", share(covering, flows)},
            {"held_flows_covered", share(held_covering, held)},
            {"messages_covered", share(total.covered, total.messages)},
            {"median_ratio", median(ratios)},
            {"chebyshev_median_ratio", median(chebyshev_ratios)}};
}

Json tries_json(const TryFates& fates) {
    Json tries = Json::object();
    for (std::size_t i = 0; i < fates.size(); ++i) tries[std::string(name(static_cast<TryFate>(i)))] = fates[i];
    return tries;
}

Json air_json(const AirCounters& air) {
    return {{"frames", air.frames},
            {"message_frames", air.message_frames},
            {"acks", air.acks},
            {"message_airtime_s", to_seconds(air.message_airtime)},
            {"control_airtime_s", to_seconds(air.control_airtime)},
            // Real processes don't tell the air what their frames hold.
            {"upkeep_share", air.traffic_airtime > 0us ? Json(rounded(air.upkeep_airtime_share())) : Json()},
            {"message_bytes", air.message_bytes},
            {"piggybacked_bytes", air.piggybacked_bytes},
            {"control_bytes", air.control_bytes},
            {"assessments", air.assessments},
            {"busy_assessments", air.busy_assessments},
            {"access_failures", air.access_failures},
            {"tries_to_gateways", tries_json(air.to_gateways)},
            {"tries_to_devices", tries_json(air.to_devices)}};
}

}  // namespace

Json summarise(const Plant& plant, const Scenario& scenario, const Findings& findings, const RunFigures& run) {
    const Directory& directory = plant.directory;
    Json summary{{"version", summary_version},
                 {"plant", plant.name},
                 {"driver", run.driver},
                 {"router", "punctual"},
                 {"seed", run.seed ? Json(*run.seed) : Json()},
                 {"duration_s", to_seconds(scenario.duration)},
                 {"score_s", {to_seconds(scenario.score_from), to_seconds(scenario.score_until)}},
                 {"promises_kept", findings.breaches.empty()}};
    summary.update(audit_json(scenario, findings));
    summary.update({{"wall_s", rounded(run.wall_s)},
                    {"processes", run.processes},
                    {"frames", run.frames},
                    {"control_airtime_share", rounded(run.air.control_airtime_share())},
                    {"delay_ms", delays_json(findings.all.delays)},
                    {"messages", misses_json(findings.all.counts)},
                    {"classes", classes_json(findings)},
                    {"valves", valves_json(directory, findings)},
                    {"commands_by_hops", hops_json(findings, Direction::down)},
                    {"readings_by_hops", hops_json(findings, Direction::up)},
                    {"bounds", bounds_json(directory, findings)},
                    {"marks", marks_json(findings)},
                    {"drops", drops_json(directory, findings, &FlowDrops::whole_run)},
                    {"scored_drops", drops_json(directory, findings, &FlowDrops::scored)},
                    {"air", air_json(run.air)},
                    {"other", run.groups}});
    return summary;
}

std::string json_text(const Json& value, int indent) {
    return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace punctual::report

#include "punctual/page/saved_source.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "punctual/plant/limits.hpp"
#include "punctual/record/record_folder.hpp"
#include "punctual/record/spool.hpp"
#include "punctual/record/terms.hpp"
#include "punctual/report/flow_case.hpp"
#include "punctual/report/link_table.hpp"

namespace punctual::page {
namespace {

constexpr std::int64_t most_steps = 300;

nlohmann::json read_summary(const std::filesystem::path& file) {
    auto summary = nlohmann::json::parse(std::ifstream(file), nullptr, false);
    const auto duration = summary.find("duration_s");
    if (duration == summary.end() || !duration->is_number() || *duration <= 0 || *duration > limits::scenario_s.most) {
        throw BadInput(fmt::format("{}: not there, or not the summary of a finished run", file.string()));
    }
    return summary;
}

void add_flow(Board& board, std::size_t index, const Spool& spool) {
    const Scenario no_events;
    const report::Blackouts no_blackouts;
    report::FlowCase flow{board.directory().flows[index], no_events, no_blackouts};
    spool.replay(flow.flow.spec.id, flow.rows);
    report::Breaches judged_before;
    report::check_delivery(flow, judged_before);
    for (std::size_t i = 0; i < flow.fates.size(); ++i) {
        const TrueTime sent = flow.rows.sent[i].at;
        flow.fates[i].on_time ? board.add_on_time(index, sent, flow.fates[i].delay) : board.add_misses(index, sent, 1);
    }
    for (const PathRow& path : flow.rows.paths) board.add_path(index, path);
    for (const report::Change& change : flow.rows.states.changes()) board.add_change(index, change);
}

}  // namespace

std::unique_ptr<Source> saved_source(const Plant& today, const std::filesystem::path& record) {
    const Plant plant = recorded_plant(record, today);
    const nlohmann::json summary = read_summary(record / "summary.json");
    const Duration duration = from_seconds(summary["duration_s"].get<double>());
    const Duration step = std::max(1s, std::chrono::ceil<std::chrono::seconds>(duration / most_steps));
    Board board(plant.directory, step, static_cast<std::size_t>((duration + step - 1us) / step));
    board.advance(TrueTime{duration - 1us});
    Spool spool;
    read_application_rows(record, plant.directory, spool);
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) add_flow(board, i, spool);
    read_gateway_rows(record, plant.directory, [&](const GatewayRow& row) { board.add_gateway(row); });
    auto source = std::make_unique<Source>(plant, std::move(board));
    source->summary = summary.dump();
    source->links = report::read_link_table(record / "links.csv", plant.directory);
    return source;
}

}  // namespace punctual::page

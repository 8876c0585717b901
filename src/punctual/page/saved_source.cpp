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

Duration length_of(const nlohmann::json& summary) { return from_seconds(summary["duration_s"].get<double>()); }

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
    for (const report::Change& change : flow.rows.states.changes()) {
        board.add_change(index, change);
        // Beyond the board's end, only the end of a mark is of use, and more could push its own changes out.
        if (board.step_of(change.at) > board.last_step() && !change.is_mark()) break;
    }
}

/// A record, read once, from which boards of any part are made.
struct Record {
    Record(const Plant& today, std::filesystem::path record)
        : folder(std::move(record)),
          plant(recorded_plant(folder, today)),
          summary(read_summary(folder / "summary.json")),
          links(report::read_link_table(folder / "links.csv", plant.directory)) {
        read_application_rows(folder, plant.directory, spool);
        read_survey(folder, plant.directory, std::bind_front(&links::History::add, &survey));
    }

    [[nodiscard]] Duration duration() const { return length_of(summary); }

    /// At most `most_steps`, which end at `until`.
    [[nodiscard]] std::unique_ptr<Source> source(Duration step, Duration until) const {
        Board board(plant.directory, step, static_cast<std::size_t>(std::min(most_steps, (until + step - 1us) / step)));
        board.advance(TrueTime{until - 1us});
        for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) add_flow(board, i, spool);
        read_gateway_rows(folder, plant.directory, [&](const GatewayRow& row) { board.add_gateway(row); });
        board.set_survey(survey);
        auto made = std::make_unique<Source>(plant, std::move(board));
        made->summary = summary.dump();
        made->links = links;
        return made;
    }

    std::filesystem::path folder;
    Plant plant;
    nlohmann::json summary;
    std::vector<LinkLoad> links;
    Spool spool;
    links::History survey;
};

}  // namespace

Duration record_length(const std::filesystem::path& record) { return length_of(read_summary(record / "summary.json")); }

std::unique_ptr<Source> saved_source(const Plant& today, const std::filesystem::path& record) {
    const auto whole = std::make_shared<const Record>(today, record);
    const Duration step = std::max(1s, std::chrono::ceil<std::chrono::seconds>(whole->duration() / most_steps));
    auto source = whole->source(step, whole->duration());
    if (step == 1s) return source;
    source->zoom = [whole](TrueTime around) {
        const Duration length = most_steps * 1s;
        return whole->source(1s,
                             std::clamp<Duration>(around.time_since_epoch() + length / 2, length, whole->duration()));
    };
    return source;
}

}  // namespace punctual::page

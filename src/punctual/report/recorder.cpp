#include "punctual/report/recorder.hpp"

#include <nlohmann/json.hpp>
#include <system_error>

#include "punctual/record/record_folder.hpp"
#include "punctual/record/spool.hpp"
#include "punctual/record/terms.hpp"
#include "punctual/report/judge.hpp"
#include "punctual/report/link_table.hpp"
#include "punctual/report/summary.hpp"
#include "punctual/report/tables.hpp"

namespace punctual {

class Recorder::Parts {
public:
    Parts(const Plant& plant, const Scenario& scenario, std::optional<std::filesystem::path> folder)
        : plant_(plant), scenario_(scenario), folder_(std::move(folder)) {
        for (const FlowEntry& flow : plant.directory.flows) {
            drops_.resize(std::max(drops_.size(), number(flow.spec.id) + std::size_t{1}));
        }
        try {
            if (folder_) writer_.emplace(*folder_, plant.directory);
            if (folder_) write_terms(*folder_, plant);
        } catch (const std::system_error& error) {
            throw BadInput(
                fmt::format("{}: cannot write a record here: {}", folder_->string(), error.code().message()));
        }
    }

    template <class Row>
    void add(const Row& row) {
        spool_.add(row);
        if (writer_) writer_->add(row);
    }

    void add_gateway(const GatewayRow& row) {
        if (writer_) writer_->add_gateway(row);
    }

    void add_links(TrueTime at, const wire::NodeLinks& links) {
        if (writer_) writer_->add_links(at, links);
    }

    void note_time(TrueTime time) { scoring_ = scored_span(scenario_).holds(time); }

    /// A damaged frame may name any flow, and such a drop is no flow's.
    void add_drops(FlowId flow, DropReason reason, std::uint64_t count, bool just_now) {
        if (number(flow) >= drops_.size() || reason >= DropReason::count) return;
        report::FlowDrops& drops = drops_[number(flow)];
        drops.whole_run[number(reason)] += count;
        if (just_now && scoring_) drops.scored[number(reason)] += count;
    }

    Report finish(const RunFigures& figures) {
        if (writer_) writer_->flush();
        const auto findings = std::make_shared<const report::Findings>(judge(scenario_));
        const report::Json summary = report::summarise(plant_, scenario_, *findings, figures);
        Report result{findings->breaches.empty(), report::summary_text(summary), report::json_text(summary, 1) + '\n',
                      findings};
        if (folder_) {
            report::write_flow_table(*folder_ / "flows.csv", plant_.directory, *findings);
            report::write_timeline(*folder_ / "timeline.csv", *findings);
            if (!figures.links.empty())
                report::write_link_table(*folder_ / "links.csv", plant_.directory, figures.links);
            write_text(*folder_ / "summary.json", result.json);
        }
        return result;
    }

    [[nodiscard]] report::Findings findings(Span scored) const {
        Scenario scenario = scenario_;
        scenario.score_from = scored.from.time_since_epoch();
        scenario.score_until = scored.until.time_since_epoch();
        return judge(scenario);
    }

private:
    [[nodiscard]] report::Findings judge(const Scenario& scenario) const {
        const Directory& directory = plant_.directory;
        const report::Blackouts blackouts = report::blackouts_of(directory, scenario);
        report::Judge judge(directory, scenario);
        for (std::size_t i = 0; i < directory.flows.size(); ++i) {
            const FlowId id = directory.flows[i].spec.id;
            report::FlowCase flow{directory.flows[i], scenario, blackouts, events_of(directory, scenario, i)};
            spool_.replay(id, flow.rows);
            judge.hear(flow, drops_[number(id)]);
        }
        return std::move(judge).conclude();
    }

    const Plant& plant_;
    const Scenario& scenario_;
    std::optional<std::filesystem::path> folder_;
    Spool spool_;
    std::optional<RecordWriter> writer_;
    std::vector<report::FlowDrops> drops_;  ///< By flow number.
    bool scoring_ = false;                  ///< Drops have no time of their own, so they take the last row's.
};

Recorder::Recorder(const Plant& plant, const Scenario& scenario, const std::optional<std::filesystem::path>& record)
    : parts_(std::make_unique<Parts>(plant, scenario, record)) {}

Recorder::~Recorder() = default;

void Recorder::add(const MessageRow& row) {
    parts_->note_time(row.at);
    parts_->add(row);
}

void Recorder::add(const StatusRow& row) { parts_->add(row); }
void Recorder::add(const PathRow& row) { parts_->add(row); }
void Recorder::add(const StoredRow& row) { parts_->add(row); }
void Recorder::add_gateway(const GatewayRow& row) { parts_->add_gateway(row); }
void Recorder::add_links(TrueTime at, const wire::NodeLinks& links) { parts_->add_links(at, links); }
void Recorder::on_drop(FlowId flow, DropReason reason) { parts_->add_drops(flow, reason, 1, true); }

void Recorder::add_drops(FlowId flow, DropReason reason, std::uint64_t count) {
    parts_->add_drops(flow, reason, count, false);
}

report::Findings Recorder::findings(Span scored) const { return parts_->findings(scored); }

Report Recorder::finish(const RunFigures& figures) { return parts_->finish(figures); }

}  // namespace punctual

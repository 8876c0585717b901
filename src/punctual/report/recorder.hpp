#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "punctual/air/span.hpp"
#include "punctual/core/drops.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/record/rows.hpp"
#include "punctual/report/run_figures.hpp"

namespace punctual {

namespace report {
struct Findings;
}

/// The closing report of a run.
struct Report {
    bool promises_kept = false;
    std::string text;  ///< For people.
    std::string json;  ///< What summary.json holds. It has every key of `audit.py --json`.
    /// All that the other fields come from, flow by flow (report/findings.hpp).
    std::shared_ptr<const report::Findings> findings;
};

/// Takes a run's rows and drops, writes the record if one is wanted, and judges the run at its end.
/// Rows wait in a temporary file, so memory does not grow with the run's length.
class Recorder final : public RowSink, public DropSink {
public:
    /// `plant` and `scenario` must outlive this. Makes `record` and replaces a record that is in it.
    /// Throws BadInput if it can't be written.
    Recorder(const Plant& plant, const Scenario& scenario, const std::optional<std::filesystem::path>& record);
    ~Recorder() override;

    void add(const MessageRow& row) override;
    void add(const StatusRow& row) override;
    void add(const PathRow& row) override;
    void add(const StoredRow& row) override;
    void add_gateway(const GatewayRow& row) override;
    void add_links(TrueTime at, const wire::NodeLinks& links) override;
    void on_drop(FlowId flow, DropReason reason) override;
    /// For drops that were counted in another process.
    void add_drops(FlowId flow, DropReason reason, std::uint64_t count);

    /// What the rows so far show, with other seconds scored. Its breaches mean nothing before the run's end.
    [[nodiscard]] report::Findings findings(Span scored) const;
    /// Call once, after the gateways' disks have been read back. Completes the record.
    Report finish(const RunFigures& figures);

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual

#pragma once

#include <set>

#include "punctual/report/cut_antennas.hpp"
#include "punctual/report/findings.hpp"
#include "punctual/report/flow_case.hpp"

namespace punctual::report {

/// Checks a run's flows one at a time, and adds up what they show.
class Judge {
public:
    Judge(const Directory& directory, const Scenario& scenario);

    /// Call for each flow, in the directory's order.
    void hear(FlowCase& flow, const FlowDrops& drops);
    Findings conclude() &&;

private:
    struct ClassTotals {
        FlowClass alike;
        std::uint64_t promised = 0;
        std::uint64_t excused = 0;
        std::uint64_t unexcused = 0;
    };

    void count_messages(const FlowCase& flow, FlowFindings& found, Frequencies<Duration>& delays);
    void count_runs(const FlowCase& flow, FlowFindings& found);
    void count_marks(const FlowCase& flow, FlowFindings& found);
    void count_state_changes(const FlowCase& flow);
    void add_to_groups(const FlowCase& flow, const FlowFindings& found, const Frequencies<Duration>& delays);
    Moment& moment_at(TrueTime time);

    Span scored_;
    Spans steady_;
    CutAntennas cut_antennas_;
    Findings findings_;
    std::vector<ClassTotals> classes_;  ///< In the order of their first flows.
    std::map<FlowClass, std::size_t> class_places_;
    std::set<std::string> loops_;
    std::set<std::string> lost_loops_;
};

}  // namespace punctual::report

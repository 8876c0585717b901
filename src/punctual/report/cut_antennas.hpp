#pragma once

#include <vector>

#include "punctual/report/flow_case.hpp"

namespace punctual::report {

/// Finds valves that stayed admitted although their way down went with a gateway's antenna. The audit has no such rule.
///
/// A record does not say through which gateway a command went, and a slow valve's one miss may be chance. So this takes
/// the first command of each valve after the cut, if that came over 2 s later with no mark between, and tests them
/// together.
class CutAntennas {
public:
    CutAntennas(const Directory& directory, const Scenario& scenario);

    /// Call for each flow, after `check_delivery`.
    void hear(const FlowCase& flow);
    void conclude(Breaches& breaches);

private:
    struct FirstCommand {
        TrueTime sent;
        bool missed = false;
        double q = 0;
    };
    struct Cut {
        Span span;  ///< Until the scenario's next change.
        std::vector<FirstCommand> commands;
    };

    std::vector<Cut> cuts_;
};

}  // namespace punctual::report

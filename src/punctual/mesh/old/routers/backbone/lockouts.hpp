#pragma once

#include <map>
#include <vector>

#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {

/// The flows whose readings keep coming with too little time for the bound of any neighbour that is nearer. That bound
/// is measured on messages that have time to wait, and would keep away the very readings that can show it to be wrong.
/// journal/bug-bound-drops-slow-sensor.md has the measurements.
class Lockouts {
public:
    void on_arrival(Instant now, const Message& message);
    /// Holds the readings that have arrived since the last call against the bounds of the outlook's ways.
    void judge(const Outlook& outlook);
    /// As of its latest reading that has been judged.
    [[nodiscard]] bool includes(FlowId flow) const;

private:
    struct Arrival {
        FlowId flow{};
        Instant at;
        Duration left{};
    };
    /// Of readings that no bound fitted.
    struct Run {
        Instant first;
        Instant latest;
        int length = 0;
        bool locked_out = false;
    };

    void on_misfit(const Arrival& arrival);

    std::vector<Arrival> unjudged_;
    std::map<FlowId, Run> runs_;
};

}  // namespace punctual::mesh::old

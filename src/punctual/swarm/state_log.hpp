#pragma once

#include <map>
#include <string>
#include <vector>

#include "punctual/record/rows.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::swarm {

/// What the record says of each flow's state, for the checks that are made at the end.
class StateLog final : public RowSink {
public:
    void add(const StatusRow& row) override;
    void add(const MessageRow& /*row*/) override {}
    void add(const PathRow& /*row*/) override {}
    void add(const StoredRow& /*row*/) override {}

    [[nodiscard]] bool admitted(FlowId flow, TrueTime at) const;
    [[nodiscard]] bool pending(FlowId flow, TrueTime at) const;
    /// The name of the mark's cause, if there is one.
    [[nodiscard]] std::string cause(FlowId flow, TrueTime at) const;
    [[nodiscard]] bool was_marked_for(FlowId flow, std::string_view cause) const;
    /// The parts of `within` in which the flow is admitted.
    [[nodiscard]] Spans admissions(FlowId flow, Span within) const;
    /// Whether it is admitted for this long without a break.
    [[nodiscard]] bool admitted_for(FlowId flow, Duration time, Span within) const;

private:
    struct Change {
        TrueTime at;
        bool admitted = false;
        std::string cause;
        bool pending = false;
    };

    [[nodiscard]] Change in_force(FlowId flow, TrueTime at) const;

    std::map<FlowId, std::vector<Change>> changes_;
};

}  // namespace punctual::swarm

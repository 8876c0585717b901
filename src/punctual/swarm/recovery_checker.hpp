#pragma once

#include <array>
#include <deque>
#include <functional>

#include "punctual/swarm/calm_run.hpp"
#include "punctual/swarm/ledger.hpp"

namespace punctual::swarm {

/// Checks at the end of a trial that its flows came back by themselves within 60 s of the last fault.
class RecoveryChecker {
public:
    RecoveryChecker(const Trial& trial, const Ledger& ledger, const StateLog& states, const StateLog& standbys_states,
                    Failures& failures);

    void check();

    /// Flows that are not back because they are shed, in a plant that sheds as many without its faults.
    [[nodiscard]] std::uint64_t still_shed() const { return still_shed_; }

private:
    using Test = std::function<bool(const CalmRun&)>;

    /// Whether it is open only for a while, or only from some time on.
    [[nodiscard]] bool is_closed(const FlowSpec& flow) const;
    [[nodiscard]] bool carries_nothing_any_more(FlowId flow) const;
    [[nodiscard]] bool stays_marked_with_budget_left(const FlowSpec& flow) const;
    [[nodiscard]] bool may_pay_for_lost_disks(const FlowSpec& flow, TrueTime at) const;
    [[nodiscard]] bool may_inherit_from_standby(const FlowSpec& flow) const;
    [[nodiscard]] Party commander_for(const FlowSpec& judged) const;
    bool excuse_as_shed(Party commander, const FlowSpec& flow, TrueTime at);
    bool in_calm_runs(Party commander, const Test& holds);

    const Trial& trial_;
    const Ledger& ledger_;
    const StateLog& states_;
    const StateLog& standbys_states_;
    Failures& failures_;
    TrueTime end_;
    Span faults_;
    std::array<std::deque<CalmRun>, 2> calm_runs_;  ///< By commander. Played only when a flow is in question.
    std::uint64_t still_shed_ = 0;
};

}  // namespace punctual::swarm

#pragma once

#include "punctual/sim/options.hpp"
#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/state_log.hpp"

namespace punctual::swarm {

/// A valve has one budget, whichever controller commands it. The record is the primary's alone, so the audit's
/// `window` can't see that.
class SharedBudget final : public ControlListener {
public:
    explicit SharedBudget(std::function<TrueTime()> now) : now_(std::move(now)) {}

    /// Follows what the standby is told.
    [[nodiscard]] sim::MakeControlProgram watch(sim::MakeControlProgram make);
    void on_status(const FlowStatus& status) override;
    /// The standby has lost power, and promises nothing.
    void withdraw_promises(const Directory& directory);
    [[nodiscard]] const StateLog& standbys_states() const { return standbys_; }
    void check(const Directory& directory, const Ledger& ledger, const StateLog& primarys, Failures& failures) const;

private:
    std::function<TrueTime()> now_;
    StateLog standbys_;
};

}  // namespace punctual::swarm

#pragma once

#include "punctual/sim/options.hpp"
#include "punctual/swarm/failures.hpp"

namespace punctual::swarm {

/// Checks `bad_state` and `flicker` in each life of one controller. The audit can't once the controller has stopped,
/// since the record joins its lives.
class StateChecker final : public ControlListener {
public:
    StateChecker(std::string controller, Failures& failures)
        : controller_(std::move(controller)), failures_(failures) {}

    /// Each start of the program begins a life.
    [[nodiscard]] sim::MakeControlProgram watch(sim::MakeControlProgram make);
    void on_status(const FlowStatus& status) override;

private:
    struct Told {
        FlowState state = FlowState::pending;
        std::optional<Instant> marked;
    };

    std::string controller_;
    Failures& failures_;
    std::map<FlowId, Told> told_;
};

}  // namespace punctual::swarm

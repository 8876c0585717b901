#pragma once

#include <queue>
#include <vector>

#include "punctual/controller/control_port.hpp"
#include "punctual/scenario/flow_script.hpp"

namespace punctual {

/// A scenario's one controller: it opens every flow, commands the valves and writes down all that it is told.
///
/// It subscribes to `port`. Call `on_wakeup` whenever `next_wakeup` has come, which it has at the start.
class ControllerApplication final : private ControlListener {
public:
    ControllerApplication(Instant now, const ApplicationSetting& setting, ControlPort& port);

    [[nodiscard]] Instant next_wakeup() const;
    void on_wakeup(Instant now);
    /// As `FlowScript::follow_scenario`.
    void follow_scenario(Instant now);
    /// The scenario is over: it sends no more, and writes down nothing of the stop that follows.
    void end();

private:
    using Wakeup = std::pair<Instant, std::size_t>;  ///< With the script's index.

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_gateway(const GatewayStatus& status) override;
    void on_command_result(const CommandResult& result) override;
    void note_paths(Instant now);

    ApplicationSetting setting_;
    ControlPort& port_;
    std::vector<FlowScript> scripts_;
    std::priority_queue<Wakeup, std::vector<Wakeup>, std::greater<>> wakeups_;
    Instant next_paths_;
    std::size_t path_turn_ = 0;
    bool ended_ = false;
};

}  // namespace punctual

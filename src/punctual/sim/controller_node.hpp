#pragma once

#include <optional>

#include "punctual/sim/world.hpp"

namespace punctual::sim {

/// A controller, with its application. `power_off` kills the process, so the gateways see its links close.
class ControllerNode final : public Process {
public:
    ControllerNode(World& world, ControllerConfig config, MakeControlProgram make_program);

    /// Only while it has started.
    [[nodiscard]] const Controller& controller() const { return controller_.value(); }
    [[nodiscard]] Network::Port& port() { return port_; }
    /// Makes an application's calls from outside the simulation. Only while it is running.
    void act(const std::function<void(ControlPort&)>& action);
    void follow_scenario() override {
        if (started()) call([this](Instant now) { program_->follow_scenario(now); });
    }

private:
    void start() override;
    void stop() override;
    void on_paused(bool paused) override;
    void wake(Instant now) override;
    [[nodiscard]] Instant next_wakeup() const override;

    World& world_;
    ControllerConfig config_;
    wire::StoresSeen stores_seen_;  ///< As in a live client's folder, which gets it once a second.
    Instant seen_kept_at_;
    MakeControlProgram make_program_;
    Random random_;
    Network::Port& port_;
    std::unique_ptr<ControlProgram> program_;
    std::optional<Controller> controller_;
};

}  // namespace punctual::sim

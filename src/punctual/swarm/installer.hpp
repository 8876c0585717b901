#pragma once

#include "punctual/sim/simulation.hpp"

namespace punctual::swarm {

/// Changes a running plant as `punctual apply` does, from a machine that reaches every gateway.
class Installer {
public:
    explicit Installer(sim::Simulation& simulation)
        : simulation_(simulation),
          // It opens no flow, so this role gives it only the right to propose.
          client_(simulation.add_controller({.name = "installer", .role = ControllerRole::standby})),
          wanted_(simulation.plant().directory) {}

    /// The new transmitter takes the old one's place at the device's next start, and keeps its flash.
    void replace(std::size_t device) {
        ++wanted_.devices.at(device).hardware;
        ++wanted_.version;
        simulation_.provision(wanted_);
        client_.act([this](ControlPort& port) { port.propose(wanted_); });
    }

private:
    sim::Simulation& simulation_;
    sim::ControllerNode& client_;
    Directory wanted_;
};

}  // namespace punctual::swarm

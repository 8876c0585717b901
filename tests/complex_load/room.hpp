#pragma once

#include <set>

#include "complex_load/machine.hpp"
#include "punctual/controller/controller.hpp"

namespace punctual::complex_load {

/// A real controller in a control room. It opens the flows of its areas, and commands each valve every 250 ms.
class Room final : public Machine, ControlListener {
public:
    Room(World& world, const std::string& name, ControllerRole role, std::function<bool(std::size_t area)> has_area);

private:
    WireHost& host() override { return controller_; }
    [[nodiscard]] Instant next_wakeup() const override;
    void on_wakeup(Instant now) override;
    void open_flows(Instant now);

    void on_reading(const Reading& reading) override;
    void on_command_result(const CommandResult& result) override;
    void on_status(const FlowStatus& status) override;

    ControllerRole role_;
    std::function<bool(std::size_t area)> has_area_;
    Controller controller_;
    bool opened_ = false;
    std::vector<FlowSpec> valves_;
    std::size_t commands_ = 0;
    Instant next_command_ = never;
    std::set<FlowId> admitted_;
};

}  // namespace punctual::complex_load

#include "loops/closed_loops.hpp"

#include "loops/loop_controller.hpp"
#include "punctual/client/value.hpp"
#include "punctual/scenario/controller_application.hpp"

namespace loops {

using namespace punctual;

namespace {

constexpr Duration field_step = 5ms;

/// One device's sensors and valves.
class FieldDevice final : public sim::DeviceProgram {
public:
    FieldDevice(Instant now, const ApplicationSetting& setting, Address device, Field& field) : field_(field) {
        for (std::size_t i = 0; i < setting.directory.flows.size(); ++i) {
            const FlowSpec& flow = setting.directory.flows[i].spec;
            if (flow.device != device) continue;
            scripts_.emplace_back(now, setting, i, FlowScript::End::device);
            Vessel* vessel = field.vessel_of(flow);
            if (vessel != nullptr && flow.direction == Direction::down) valves_[flow.id] = &vessel->valves.at(flow.id);
        }
    }

    /// Without power, a spring closes each valve.
    ~FieldDevice() override {
        for (const auto& [flow, valve] : valves_) valve->command.reset();
    }

    [[nodiscard]] Instant next_wakeup() const override {
        const auto first = std::ranges::min_element(scripts_, {}, &FlowScript::next_wakeup);
        return first != scripts_.end() ? first->next_wakeup() : never;
    }

    void on_wakeup(Instant now, Device& device) override {
        for (FlowScript& script : scripts_) {
            const FlowSpec& flow = script.flow();
            const FlowScript::Cue cue = script.on_wakeup(now);
            if (cue.open) device.open(now, flow);
            if (cue.close) device.close(now, flow.id);
            if (!cue.message) continue;
            const Vessel* vessel = field_.vessel_of(flow);
            device.send(now, flow.id,
                        vessel != nullptr
                            ? client::value_payload(static_cast<float>(vessel->pressure), flow.payload_bytes)
                            : *cue.message);
        }
    }

    void on_command(Instant /*now*/, FlowId flow, const Payload& payload) override {
        if (valves_.contains(flow)) valves_[flow]->command = client::value_of(payload);
    }

    void on_watchdog(Instant /*now*/, FlowId flow) override {
        if (valves_.contains(flow)) valves_[flow]->command.reset();
    }

private:
    Field& field_;
    std::vector<FlowScript> scripts_;
    std::map<FlowId, Vessel::Valve*> valves_;
};

/// The scenario, but for the loops' flows: they open only after its end.
Scenario without_loops(const ApplicationSetting& setting) {
    Scenario rest = setting.scenario;
    event::Open too_late;
    for (std::size_t i = 0; i < setting.directory.flows.size(); ++i) {
        if (!setting.directory.flows[i].loop.empty()) too_late.flows.push_back(i);
    }
    rest.events.push_back({rest.duration + 1h, std::nullopt, too_late});
    return rest;
}

class ControlRoom final : public sim::ControlProgram {
public:
    ControlRoom(Instant now, const ApplicationSetting& setting, ControlPort& port)
        : rest_(without_loops(setting)),
          others_(now, {setting.directory, rest_, setting.seed, setting.clock, setting.rows}, port),
          loops_(port) {}

    [[nodiscard]] Instant next_wakeup() const override { return std::min(others_.next_wakeup(), loops_due_); }

    void on_wakeup(Instant now) override {
        others_.on_wakeup(now);
        loops_.on_wakeup(now);
        loops_due_ = loops_.next_wakeup();
    }

private:
    Scenario rest_;
    ControllerApplication others_;
    LoopController loops_;
    Instant loops_due_ = loops_.next_wakeup();  ///< Kept here because it is asked for after every message.
};

sim::Options options_for(Field& field) {
    return {.device_program =
                [&field](Instant now, const ApplicationSetting& setting, Address device) {
                    return std::make_unique<FieldDevice>(now, setting, device, field);
                },
            .control_program = [](Instant now, const ApplicationSetting& setting,
                                  ControlPort& port) { return std::make_unique<ControlRoom>(now, setting, port); }};
}

}  // namespace

ClosedLoops::ClosedLoops(const Plant& plant, const Scenario& scenario)
    : field_(plant.directory), simulation_(plant, scenario, options_for(field_)) {
    if (field_.size() == 0) throw BadInput("flows.csv has no loop with both a sensor and a valve");
}

bool ClosedLoops::upset() const {
    return std::ranges::any_of(simulation_.scenario().events, [this](const Event& event) {
        return std::holds_alternative<event::Alarm>(event.what) && span_of(event).holds(simulation_.now());
    });
}

void ClosedLoops::run_for(Duration span) {
    for (Duration done{}; done < span; done += field_step) {
        simulation_.run_for(field_step);
        field_.advance(field_step, upset());
    }
}

}  // namespace loops

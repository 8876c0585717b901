#include "punctual/swarm/standby.hpp"

#include <map>

#include "punctual/scenario/payloads.hpp"

namespace punctual::swarm {
namespace {

class Standby final : public sim::ControlProgram, private ControlListener {
public:
    Standby(Instant now, const ApplicationSetting& setting, ControlPort& port, bool commands)
        : setting_(setting), port_(port) {
        port.subscribe(*this);
        for (const FlowEntry& flow : setting.directory.flows) {
            if (flow.spec.direction == Direction::down && !commands) continue;
            port.open(flow.spec.id);
            if (flow.spec.direction == Direction::down) beats_.emplace(now, flow.spec);
        }
    }

    [[nodiscard]] Instant next_wakeup() const override { return beats_.empty() ? never : beats_.begin()->first; }

    void on_wakeup(Instant now) override {
        const FlowSpec flow = beats_.extract(beats_.begin()).mapped();
        beats_.emplace(now + flow.period, flow);
        if (!port_.status(flow.id).in_charge) return;
        const Duration length = setting_.scenario.duration;
        const Payload payload = Payloads(flow, setting_.seed, length).at(setting_.clock.when(now) + length);
        note(Stage::sent, flow.id, now, payload);
        port_.send(flow.id, payload, now);
    }

private:
    void on_reading(const Reading& reading) override {
        note(Stage::delivered, reading.flow, reading.handed_over, reading.payload);
    }
    void on_command_result(const CommandResult& result) override {
        if (result.outcome == CommandOutcome::confirmed)
            note(Stage::confirmed, result.flow, result.ended, result.payload);
    }
    void note(Stage stage, FlowId flow, Instant at, const Payload& payload) {
        setting_.rows.add(MessageRow{stage, flow, setting_.clock.when(at), view(payload)});
    }

    ApplicationSetting setting_;
    ControlPort& port_;
    std::multimap<Instant, FlowSpec> beats_;
};

}  // namespace

std::unique_ptr<sim::ControlProgram> standby_program(Instant now, const ApplicationSetting& setting,
                                                     ControlPort& port) {
    return std::make_unique<Standby>(now, setting, port, true);
}

std::unique_ptr<sim::ControlProgram> reading_standby_program(Instant now, const ApplicationSetting& setting,
                                                             ControlPort& port) {
    return std::make_unique<Standby>(now, setting, port, false);
}

}  // namespace punctual::swarm

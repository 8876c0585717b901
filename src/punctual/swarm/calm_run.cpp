#include "punctual/swarm/calm_run.hpp"

#include <algorithm>

#include "punctual/controller/status.hpp"
#include "punctual/sim/controller_node.hpp"
#include "punctual/sim/simulation.hpp"
#include "punctual/swarm/standby.hpp"

namespace punctual::swarm {
namespace {

constexpr Duration standbys_head_start = 8s;

}  // namespace

CalmRun::CalmRun(const Trial& trial, std::uint64_t variant, Party commander)
    : end_(end_of_sending(trial.scenario) - trial.linger) {
    for (const FlowEntry& flow : trial.plant.directory.flows) flows_.push_back({flow.spec});
    Scenario calm = trial.scenario;
    calm.events.clear();
    calm.duration -= trial.linger;
    if (!trial.heavy_flows.empty())
        calm.events.push_back({calm.duration, std::nullopt, event::Open{trial.heavy_flows}});
    calm.seed += variant << 32;
    sim::Options options = trial.options;
    options.record.reset();
    options.taps.clear();
    options.row_sinks = {this};
    if (!trial.relistings.empty()) {
        options.spare_gateways = trial.gateways();
        for (const std::size_t listed : trial.relistings.back().gateways) std::erase(options.spare_gateways, listed);
        calm.events.push_back({0s, std::nullopt, event::PowerOff{options.spare_gateways}});
    }
    sim::Simulation simulation(trial.plant, calm, options);
    if (commander == Party::standby) {
        simulation.add_controller({.name = "standby", .role = ControllerRole::standby}, standby_program);
        simulation.at(TrueTime{1ms}, [&] { simulation.controller().power_off(); });
        simulation.at(TrueTime{standbys_head_start}, [&] { simulation.controller().power_on(); });
    }
    simulation.run_until(TrueTime{calm.duration});
}

void CalmRun::add(const MessageRow& row) {
    Carried& flow = flows_[number(row.flow)];
    const std::string payload(row.payload.begin(), row.payload.end());
    if (row.stage == Stage::delivered) flow.last_delivered = row.at;
    if (row.stage == Stage::sent && states_.admitted(row.flow, row.at)) {
        ++flow.sent;
        flow.missing.insert(payload);
    } else if (row.stage == (flow.spec.direction == Direction::up ? Stage::delivered : Stage::confirmed)) {
        flow.missing.erase(payload);
    }
}

bool CalmRun::holds_with_ease(FlowId id) const {
    const Carried& flow = flows_[number(id)];
    const Span steady{TrueTime{25s}, end_};
    return states_.admissions(id, steady) == Spans{steady} &&
           static_cast<double>(flow.missing.size()) <= (1 - flow.spec.q) / 2 * static_cast<double>(flow.sent);
}

bool CalmRun::carries_in_last(FlowId id, Duration time) const {
    return flows_[number(id)].last_delivered >= end_ - time;
}

std::size_t CalmRun::shed(std::uint8_t priority) const {
    return std::ranges::count_if(flows_, [&](const Carried& flow) {
        return flow.spec.priority <= priority && states_.cause(flow.spec.id, end_) == name(Cause::shed);
    });
}

}  // namespace punctual::swarm

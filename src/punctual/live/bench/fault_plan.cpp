#include "punctual/live/bench/fault_plan.hpp"

#include <algorithm>

#include "punctual/core/overloaded.hpp"
#include "punctual/scenario/timetable.hpp"

namespace punctual::live {
namespace {

/// A node's next process is loaded this long before its power returns, so that hundreds can come back at once.
constexpr Duration loading_lead = 2s;

DeviceIndexes struck_by(const Event& event) {
    return std::visit(Overloaded{[](const event::PowerOff& off) { return off.devices; },
                                 [](const event::Pause& pause) { return pause.devices; },
                                 [](const event::SlowDisk& slow) { return slow.devices; },
                                 [](const event::ClockStep& jump) { return jump.devices; },
                                 [](const event::Partition& partition) {
                                     DeviceIndexes all;
                                     for (const auto& side : partition.sides) {
                                         all.insert(all.end(), side.gateways.begin(), side.gateways.end());
                                     }
                                     return all;
                                 },
                                 [](const auto& /*other*/) { return DeviceIndexes{}; }},
                      event.what);
}

void cut_off(const Directory& directory, const event::Partition& partition, std::size_t node, Faults& faults) {
    for (const auto& side : partition.sides) {
        if (std::ranges::count(side.gateways, node) > 0) continue;
        faults.cut_off_clients |= side.controller;
        for (const std::size_t other : side.gateways)
            faults.cut_off_gateways.push_back(directory.devices[other].address);
    }
}

}  // namespace

FaultPlan::FaultPlan(const Directory& directory, const Scenario& scenario)
    : directory_(directory), scenario_(scenario) {
    for (std::size_t i = 0; i < scenario.events.size(); ++i) {
        const Event& event = scenario.events[i];
        const Span span = span_of(event);
        for (const std::size_t node : struck_by(event)) {
            events_of_[node].push_back(&event);
            steps_[span.from].changing.insert(node);
            if (event.lasts) steps_[span.until].changing.insert(node);
        }
        if (const auto* off = std::get_if<event::PowerOff>(&event.what)) plan_power(i, *off);
    }
}

void FaultPlan::plan_power(std::size_t index, const event::PowerOff& off) {
    const Span span = span_of(scenario_.events[index]);
    for (const std::size_t node : off.devices) {
        if (span.until != end_of_time) steps_[std::max(span.from, span.until - loading_lead)].due_back.insert(node);
        if (directory_.devices[node].role != Role::gateway || off.disk == event::PowerOff::Disk::kept) continue;
        steps_[span.from].to_replace.push_back({node, index});
        const TrueTime copied = span.from - event::PowerOff::old_disk_age;
        if (off.disk == event::PowerOff::Disk::old && copied > TrueTime{})
            steps_[copied].to_copy.push_back({node, index});
    }
}

FaultPlan::Condition FaultPlan::condition(std::size_t node, TrueTime time) const {
    Condition condition;
    if (!strikes(node)) return condition;
    Faults& faults = condition.faults;
    for (const Event* event : events_of_.at(node)) {
        if (!span_of(*event).holds(time)) continue;
        std::visit(Overloaded{[&](const event::PowerOff& /*off*/) { condition.powered = false; },
                              [&](const event::Pause& /*pause*/) { condition.paused = true; },
                              [&](const event::SlowDisk& slow) { faults.sync = std::max(faults.sync, slow.sync); },
                              [&](const event::ClockStep& jump) { faults.clock_step += jump.step; },
                              [&](const event::Partition& partition) { cut_off(directory_, partition, node, faults); },
                              [](const auto& /*other*/) {}},
                   event->what);
    }
    return condition;
}

}  // namespace punctual::live

#include <algorithm>
#include <set>

#include "punctual/report/flow_case.hpp"

namespace punctual::report {
namespace {

using Gateways = std::set<std::size_t>;

void remove(Gateways& gateways, const DeviceIndexes& devices) {
    for (const std::size_t device : devices) gateways.erase(device);
}

Gateways running_at(TrueTime time, Gateways gateways, const Scenario& scenario) {
    for (const Event& event : scenario.events) {
        if (!span_of(event).holds(time)) continue;
        if (const auto* off = std::get_if<event::PowerOff>(&event.what)) remove(gateways, off->devices);
        if (const auto* pause = std::get_if<event::Pause>(&event.what)) remove(gateways, pause->devices);
    }
    return gateways;
}

Gateways in_reach_at(TrueTime time, Gateways gateways, const Scenario& scenario) {
    using Side = event::Partition::Side;
    for (const Event& event : scenario.events) {
        const auto* split = std::get_if<event::Partition>(&event.what);
        if (split == nullptr || !span_of(event).holds(time)) continue;
        if (std::ranges::none_of(split->sides, &Side::controller)) continue;
        for (const Side& side : split->sides) {
            if (!side.controller) remove(gateways, side.gateways);
        }
    }
    return gateways;
}

}  // namespace

Blackouts blackouts_of(const Directory& directory, const Scenario& scenario) {
    Gateways all;
    for (std::size_t i = 0; i < directory.devices.size(); ++i) {
        if (directory.devices[i].role == Role::gateway) all.insert(i);
    }
    Spans dark;
    Spans deaf;
    for (const Span& span : unchanging_spans(scenario)) {
        const Gateways running = running_at(span.from, all, scenario);
        if (running.size() < 2) dark.push_back(span);
        if (in_reach_at(span.from, running, scenario).empty()) deaf.push_back(span);
    }
    return {joined(dark), joined(deaf)};
}

}  // namespace punctual::report

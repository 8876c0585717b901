#include "punctual/scenario/flow_events.hpp"

#include <algorithm>

namespace punctual {
Spans joined(Spans spans) {
    std::ranges::sort(spans, {}, &Span::from);
    Spans whole;
    for (const Span& span : spans) {
        if (!whole.empty() && span.from <= whole.back().until) {
            whole.back().until = std::max(whole.back().until, span.until);
        } else {
            whole.push_back(span);
        }
    }
    return whole;
}

FlowEvents events_of(const Directory& directory, const Scenario& scenario, std::size_t flow_index) {
    const Address device = directory.flows[flow_index].spec.device;
    const auto names_flow = [&](const auto* event) {
        return event != nullptr && std::ranges::count(event->flows, flow_index) > 0;
    };
    const auto names_device = [&](const auto* event) {
        return event != nullptr && std::ranges::any_of(event->devices, [&](std::size_t i) {
                   return directory.devices[i].address == device;
               });
    };
    FlowEvents found;
    for (const Event& event : scenario.events) {
        const Span span = span_of(event);
        const auto* alarm = std::get_if<event::Alarm>(&event.what);
        const auto* obstruct = std::get_if<event::Obstruct>(&event.what);
        if (names_flow(alarm)) found.alarms.push_back({span, alarm->period});
        if (names_flow(std::get_if<event::Open>(&event.what))) found.opens.push_back(span);
        if (names_device(std::get_if<event::PowerOff>(&event.what))) found.stops.push_back(span);
        if (names_device(std::get_if<event::Pause>(&event.what))) found.stops.push_back(span);
        if (names_device(obstruct) && obstruct->loss_db >= cut_off_db) found.cut_offs.push_back(span);
        const auto* loss = std::get_if<event::Loss>(&event.what);
        if (names_device(loss) && loss->drop >= 1) found.deaf_spells.push_back(span);
    }
    return found;
}

}  // namespace punctual

#include "punctual/bridge/register_map.hpp"

#include <fmt/format.h>

#include <map>

#include "punctual/bridge/quality.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/record/csv_file.hpp"

namespace punctual::bridge {
namespace {

constexpr int flows_per_unit = registers_per_unit / registers_per_flow;
constexpr int units = (1 << 16) / flows_per_unit;

}  // namespace

RegisterPlace place_of(FlowId flow) {
    return {1 + number(flow) / flows_per_unit, number(flow) % flows_per_unit * registers_per_flow};
}

std::optional<FlowId> flow_at(RegisterPlace place) {
    // Over TCP, both 0 and 255 mean the server itself.
    const int unit = place.unit == 0 || place.unit == 255 ? 1 : place.unit;
    if (unit > units) return std::nullopt;
    return static_cast<FlowId>((unit - 1) * flows_per_unit + place.address / registers_per_flow);
}

std::string register_map(const Directory& directory) {
    std::map<FlowId, const FlowEntry*> flows;
    for (const FlowEntry& flow : directory.flows) flows[flow.spec.id] = &flow;
    std::string text = "flow,direction,unit,value_address,quality_address,age_address,stale_after_ms,min,max\n";
    auto ranges = ranges_by_flow(directory);
    for (const auto& [id, flow] : flows) {
        const auto [unit, address] = place_of(id);
        text += fmt::format("{},{},{},{},{},{},{},{},{}\n", csv_field(flow->name),
                            direction_names.at(number(flow->spec.direction)), unit, address, address + value_registers,
                            address + value_registers + 1, to_ms(life_of(flow->spec)), ranges[id].min_text(),
                            ranges[id].max_text());
    }
    return text;
}

}  // namespace punctual::bridge

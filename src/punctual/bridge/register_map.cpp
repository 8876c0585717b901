#include "punctual/bridge/register_map.hpp"

#include <fmt/format.h>

#include <map>

#include "punctual/plant/plant.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {
namespace {

constexpr int flows_per_unit = registers_per_unit / registers_per_flow;
constexpr int units = (1 << 16) / flows_per_unit;

/// From 0. Over TCP, both 0 and 255 mean the server itself.
int unit_index(RegisterPlace place) { return place.unit == 0 || place.unit == 255 ? 0 : place.unit - 1; }

}  // namespace

RegisterPlace place_of(FlowId flow, std::size_t variable) {
    return {1 + number(flow) / flows_per_unit + units * static_cast<int>(variable),
            number(flow) % flows_per_unit * registers_per_flow};
}

std::optional<FlowId> flow_at(RegisterPlace place) {
    if (variable_at(place) >= most_variables) return std::nullopt;
    return static_cast<FlowId>(unit_index(place) % units * flows_per_unit + place.address / registers_per_flow);
}

std::size_t variable_at(RegisterPlace place) { return static_cast<std::size_t>(unit_index(place) / units); }

ValueType register_type(ValueType type) {
    return type == ValueType::int32 || type == ValueType::uint32 ? type : ValueType::float32;
}

std::string register_map(const Directory& directory) {
    std::map<FlowId, std::string_view> names;
    for (const FlowEntry& flow : directory.flows) names[flow.spec.id] = flow.name;
    std::string text =
        "flow,direction,unit,value_address,quality_address,age_address,stale_after_ms,min,max,"
        "value,type,register_type,units,description\n";
    for (const auto& [id, format] : formats_of(directory)) {
        for (std::size_t i = 0; i < format.variables().size(); ++i) {
            const Variable& variable = format.variables()[i];
            const auto [unit, address] = place_of(id, i);
            const ValueRange range = i == 0 ? format.range() : ValueRange{};
            text += fmt::format("{},{},{},{},{},{},{},{},{},", csv_field(names[id]),
                                direction_names.at(number(format.flow().direction)), unit, address,
                                address + value_registers, address + value_registers + 1,
                                to_ms(stale_after(format.flow())), range.min_text(), range.max_text());
            text += fmt::format("{},{},{},{},{}\n", csv_text(variable.name), traits_of(variable.type).name,
                                traits_of(register_type(variable.type)).name, csv_text(variable.units),
                                csv_text(format.instrument().description));
        }
    }
    return text;
}

}  // namespace punctual::bridge

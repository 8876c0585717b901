#include "punctual/bridge/register_map.hpp"

#include <fmt/format.h>
#include <modbus.h>

#include <algorithm>
#include <map>

#include "punctual/plant/plant.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::bridge {
namespace {

constexpr int flows_per_unit = registers_per_unit / registers_per_flow;
constexpr int units = (1 << 16) / flows_per_unit;

int unit_index(RegisterPlace place) { return meant_unit(place.unit) - 1; }

/// Which of its flow's values a register belongs to.
std::size_t variable_at(RegisterPlace place) { return static_cast<std::size_t>(unit_index(place) / units); }

/// What a value's two registers hold: a float, but for the integers that a float would round.
ValueType register_type(ValueType type) {
    return type == ValueType::int32 || type == ValueType::uint32 ? type : ValueType::float32;
}

class DefaultLayout final : public RegisterLayout {
public:
    explicit DefaultLayout(bool low_word_first) : low_word_first_(low_word_first) {}

    void follow(const Directory& directory) override {
        variables_.clear();
        for (const Instrument& instrument : directory.instruments.listed) {
            variables_[instrument.flow] = instrument.variables;
            most_values_ = std::max(most_values_, instrument.variables.size());
        }
    }

    /// The default map has no bits, and function 6 would write half a value.
    [[nodiscard]] bool has_function(int code) const override {
        return code == MODBUS_FC_READ_HOLDING_REGISTERS || code == MODBUS_FC_READ_INPUT_REGISTERS ||
               code == MODBUS_FC_WRITE_MULTIPLE_REGISTERS;
    }

    [[nodiscard]] bool has_unit(int unit) const override { return variable_at({unit}) < most_values_; }

    [[nodiscard]] std::vector<Point> read_by(RegisterPlace first, int count) const override {
        std::vector<Point> points;
        const std::size_t variable = variable_at(first);
        const int end = first.address + count;
        for (int at = first.address - first.address % registers_per_flow; at < end; at += registers_per_flow) {
            const FlowId flow = flow_at({first.unit, at}).value();
            points.push_back(value_point({first.unit, at}, flow, variable));
            points.push_back({{first.unit, at + value_registers}, flow, variable, Shows::quality});
            points.push_back(
                {{first.unit, at + value_registers + 1}, flow, variable, Shows::age_ms, {.scale = to_ms(age_unit)}});
        }
        return points;
    }

    /// A write has all of one flow's values side by side, from the first one's address.
    [[nodiscard]] std::vector<Point> written_by(RegisterPlace first, int /*count*/) const override {
        if (first.address % registers_per_flow != 0 || variable_at(first) != 0) return {};
        const FlowId flow = flow_at(first).value();
        std::vector<Point> points;
        for (; points.size() < variables_of(flow).size(); first.address += value_registers)
            points.push_back(value_point(first, flow, points.size()));
        return points;
    }

    [[nodiscard]] bool holds(FlowId /*flow*/, std::span<const double> numbers) const override {
        return std::ranges::all_of(numbers, [](double value) { return Encoding{ValueType::float32}.fits(value); });
    }

private:
    [[nodiscard]] const std::vector<Variable>& variables_of(FlowId flow) const {
        const auto found = variables_.find(flow);
        return found != variables_.end() ? found->second : unlisted_.variables;
    }

    [[nodiscard]] Point value_point(RegisterPlace place, FlowId flow, std::size_t variable) const {
        const std::vector<Variable>& variables = variables_of(flow);
        const ValueType type = variable < variables.size() ? variables[variable].type : ValueType::float32;
        const Encoding encoding{.type = register_type(type), .low_word_first = low_word_first_, .blank = nan_bits};
        return {place, flow, variable, Shows::value, encoding, std::nullopt, Keeps::recent};
    }

    static constexpr double nan_bits = 0x7fc0'0000;

    bool low_word_first_;
    std::size_t most_values_ = 1;  ///< Of any flow. The units of further ones do not exist.
    Instrument unlisted_;
    std::map<FlowId, std::vector<Variable>> variables_;
};

}  // namespace

RegisterPlace place_of(FlowId flow, std::size_t variable) {
    return {1 + number(flow) / flows_per_unit + units * static_cast<int>(variable),
            number(flow) % flows_per_unit * registers_per_flow};
}

std::optional<FlowId> flow_at(RegisterPlace place) {
    if (variable_at(place) >= most_variables) return std::nullopt;
    return static_cast<FlowId>(unit_index(place) % units * flows_per_unit + place.address / registers_per_flow);
}

std::unique_ptr<RegisterLayout> default_layout(bool low_word_first) {
    return std::make_unique<DefaultLayout>(low_word_first);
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
            const auto [unit, address, table] = place_of(id, i);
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

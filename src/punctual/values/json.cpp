#include "punctual/values/json.hpp"

#include <nlohmann/json.hpp>

namespace punctual {
namespace {

using Json = nlohmann::ordered_json;

Json number_json(ValueType type, double value) {
    return traits_of(type).whole ? Json(static_cast<std::int64_t>(value)) : Json(shortest_decimal(type, value));
}

Json typed_json(ValueType type, double value) {
    if (!misfit(type, value).empty()) return {};
    return type == ValueType::boolean ? Json(value != 0) : number_json(type, value);
}

Json variable_json(const Variable& variable) {
    return {{"name", variable.name}, {"type", traits_of(variable.type).name}, {"units", variable.units}};
}

}  // namespace

void add_values(Json& object, const PayloadFormat& format, const Values& values) {
    object["value"] = nullptr;
    if (!values.fault.empty()) object["fault"] = values.fault;
    if (values.numbers.empty()) return;
    const std::vector<Variable>& variables = format.variables();
    object["value"] = number_json(variables[0].type, values.numbers[0]);
    if (!variables[0].units.empty()) object["units"] = variables[0].units;
    if (is_one_float(variables) && !has_names(variables)) return;
    for (std::size_t i = 0; i < variables.size(); ++i) {
        object["values"].emplace_back(variable_json(variables[i]))["value"] =
            typed_json(variables[i].type, values.numbers[i]);
    }
}

Json columns_of(const PayloadFormat& format) {
    Json columns = Json::object();
    if (const std::string min = format.range().min_text(); !min.empty()) columns["min"] = Json::parse(min);
    if (const std::string max = format.range().max_text(); !max.empty()) columns["max"] = Json::parse(max);
    const auto& [flow, variables, description, watchdog, fail_safe] = format.instrument();
    if (variables != Instrument{}.variables) {
        for (const Variable& variable : variables) columns["values"].push_back(variable_json(variable));
    }
    if (!description.empty()) columns["description"] = description;
    if (watchdog > 0us) columns["watchdog_ms"] = to_ms(watchdog);
    for (std::size_t i = 0; i < fail_safe.size(); ++i)
        columns["fail_safe_value"].push_back(typed_json(variables.at(i).type, fail_safe[i]));
    return columns;
}

}  // namespace punctual

#include "punctual/cli/history_table.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/time_text.hpp"
#include "punctual/client/value.hpp"
#include "punctual/controller/gateway_status.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/record/csv_file.hpp"

namespace punctual::cli {
namespace {

using Json = nlohmann::ordered_json;

Json fields_of(const std::string& flow, const HistoryRow& row) {
    if (row.kind == RowKind::gateway) {
        return {{"time", to_text(row.at)},
                {"gateway", flow},
                {"state", name(static_cast<GatewayState>(row.code))},
                {"reason", row.text}};
    }
    Json fields{{"time", to_text(row.at)}, {"flow", flow}, {"uncertainty_ms", to_ms(row.uncertainty)}};
    if (row.kind == RowKind::status) {
        fields.update({{"state", name(static_cast<FlowState>(row.code))}, {"reason", row.text}});
        return fields;
    }
    const bool has_value = row.payload.size() >= min_payload_bytes;
    fields.update({{"serial", row.serial},
                   {"payload", fmt::format("{:02x}", fmt::join(row.payload, ""))},
                   {"value", has_value ? Json(client::decimal_value_of(row.payload)) : Json()}});
    if (row.kind == RowKind::command)
        fields.update({{"outcome", name(static_cast<CommandOutcome>(row.code))}, {"issuer", row.text}});
    return fields;
}

std::string cell(const Json& field) {
    if (field.is_number_float()) return fmt::to_string(field.get<double>());
    if (field.is_string()) return csv_field(field.get<std::string>());
    return field.is_null() ? "" : field.dump();
}

}  // namespace

HistoryTable::HistoryTable(RowKind widest, bool json) : json_(json) {
    const Json example = fields_of("", {.kind = widest});
    for (const auto& field : example.items()) columns_.push_back(field.key());
    if (!json_) fmt::print("{}\n", fmt::join(columns_, ","));
}

void HistoryTable::print(const std::string& flow, const HistoryRow& row) const {
    Json fields = fields_of(flow, row);
    if (json_) return fmt::print("{}\n", fields.dump(-1, ' ', false, Json::error_handler_t::replace));
    std::vector<std::string> cells;
    cells.reserve(columns_.size());
    for (const std::string& column : columns_) cells.push_back(cell(fields[column]));
    fmt::print("{}\n", fmt::join(cells, ","));
}

}  // namespace punctual::cli

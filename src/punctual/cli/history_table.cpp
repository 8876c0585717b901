#include "punctual/cli/history_table.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/time_text.hpp"
#include "punctual/controller/gateway_status.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/values/json.hpp"
#include "punctual/values/quality.hpp"
#include "punctual/wire/audit_rows.hpp"

namespace punctual::cli {
namespace {

using Json = nlohmann::ordered_json;

Json fields_of(const std::string& flow, const HistoryRow& row) {
    if (row.kind == RowKind::audit) {
        const auto [at, event, who, gateway, detail] = wire::audit_entry(row);
        return {{"time", to_text(at)}, {"event", name(event)}, {"who", who}, {"detail", detail}, {"gateway", gateway}};
    }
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
    fields.update(
        {{"serial", row.serial}, {"payload", fmt::format("{:02x}", fmt::join(row.payload, ""))}, {"value", nullptr}});
    if (row.kind == RowKind::command)
        fields.update({{"outcome", name(static_cast<CommandOutcome>(row.code))}, {"issuer", row.text}});
    if (row.kind == RowKind::fail_safe)
        fields.update({{"serial", nullptr}, {"outcome", name(Quality::fail_safe)}, {"issuer", "watchdog"}});
    return fields;
}

bool has_payload(RowKind kind) { return kind != RowKind::status && kind != RowKind::gateway && kind != RowKind::audit; }

std::string cell(const Json& field) {
    if (field.is_number_float()) return fmt::to_string(field.get<double>());
    if (field.is_string()) return csv_text(field.get<std::string>());
    return field.is_null() ? "" : field.dump();
}

}  // namespace

HistoryTable::HistoryTable(const Directory& directory, RowKind widest, bool json) : json_(json), directory_(directory) {
    const Json example = fields_of("", {.kind = widest});
    for (const auto& field : example.items()) columns_.push_back(field.key());
    if (has_payload(widest)) columns_.insert(columns_.end(), {"units", "quality", "fault", "values"});
    if (!json_) fmt::print("{}\n", fmt::join(columns_, ","));
}

void HistoryTable::print(const FlowEntry& flow, const HistoryRow& row) const {
    Json fields = fields_of(flow.name, row);
    if (has_payload(row.kind) && row.payload.size() >= min_payload_bytes) {
        const PastFormats& formats = formats_.try_emplace(flow.spec.id, directory_, flow.spec.id).first->second;
        const auto [format, values, is_certain] = formats.unpack(row.payload);
        add_values(fields, format, values);
        fields["quality"] = name(quality_of(values, row, flow.spec.direction));
        if (!json_ && fields.contains("values")) fields["values"] = format.text(values.numbers);
    } else if (row.kind == RowKind::fail_safe) {
        fields["quality"] = name(Quality::fail_safe);
    }
    if (json_) return fmt::print("{}\n", fields.dump(-1, ' ', false, Json::error_handler_t::replace));
    std::vector<std::string> cells;
    cells.reserve(columns_.size());
    for (const std::string& column : columns_) cells.push_back(cell(fields[column]));
    fmt::print("{}\n", fmt::join(cells, ","));
}

}  // namespace punctual::cli

#include "punctual/cli/history_table.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "punctual/cli/time_text.hpp"
#include "punctual/controller/gateway_status.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/values/json.hpp"
#include "punctual/values/quality.hpp"
#include "punctual/wire/audit_rows.hpp"

namespace punctual::cli {
namespace {

using Json = nlohmann::ordered_json;

std::string json_text(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

/// Whether a text needs neither quotes in CSV nor escapes in JSON.
bool is_plain(std::string_view text) {
    const auto is_special = [](char letter) {
        return letter < ' ' || letter > '~' || letter == ',' || letter == '"' || letter == '\\';
    };
    return text.find_first_of("=+-@") != 0 && std::ranges::none_of(text, is_special);
}

std::string_view columns_of(RowKind kind) {
    switch (kind) {
        case RowKind::audit:
            return "event,who,detail,gateway";
        case RowKind::gateway:
            return "gateway,state,reason";
        case RowKind::status:
            return "flow,uncertainty_ms,state,reason";
        case RowKind::arrival:
            return "flow,uncertainty_ms,serial,payload,value,units,quality,fault,values";
        default:
            return "flow,uncertainty_ms,serial,payload,value,outcome,issuer,units,quality,fault,values";
    }
}

}  // namespace

std::string HistoryLayout::heading() const {
    return json
               ? ""
               : fmt::format("time,{}{}{}\n", has_area ? "area," : "", columns_of(widest), has_cursor ? ",cursor" : "");
}

void HistoryLayout::add_cursor(std::string& text, std::string_view cursor) const {
    if (json) {
        text.insert(text.size() - 2, fmt::format(R"(,"cursor":"{}")", cursor));
    } else {
        text.insert(text.size() - 1, cursor);
    }
}

std::string_view HistoryLayout::cursor_in(std::string_view line) const {
    if (json && !line.ends_with("\"}")) return {};
    if (json) line.remove_suffix(2);
    return line.substr(line.rfind(json ? '"' : ',') + 1);
}

/// Writes one line straight into the text, since a tree of JSON for each row would take several times as long.
/// The fields must come in the order of the columns.
class HistoryTable::Line {
public:
    Line(bool json, std::string& text) : json_(json), text_(text) {}

    /// `value` is in the line's own format.
    void raw(std::string_view key, std::string_view value) {
        if (!is_first_) text_ += ',';
        if (json_) text_.append(is_first_ ? "{\"" : "\"").append(key).append("\":");
        text_ += value;
        is_first_ = false;
    }
    void text(std::string_view key, std::string_view value) {
        if (!is_plain(value)) return raw(key, json_ ? json_text(value) : csv_text(value));
        raw(key, json_ ? "\"" : "");
        text_ += value;
        if (json_) text_ += '"';
    }
    template <class Number>
    void number(std::string_view key, Number value) {
        std::array<char, 32> digits;
        const std::string_view written(digits.data(), fmt::format_to(digits.data(), FMT_COMPILE("{}"), value));
        if (!json_ || std::is_integral_v<Number>) return raw(key, written);
        if (!std::isfinite(value)) return null(key);
        raw(key, written);
        if (written.find_first_of(".e") == std::string_view::npos) text_ += ".0";
    }
    void null(std::string_view key) { raw(key, json_ ? "null" : ""); }
    /// An empty cell, and no key at all.
    void absent() {
        if (!json_) text_ += ',';
    }
    void text_if_any(std::string_view key, std::string_view value) { value.empty() ? absent() : text(key, value); }
    void end() { text_ += json_ ? "}\n" : "\n"; }

private:
    bool json_;
    std::string& text_;
    bool is_first_ = true;
};

HistoryTable::HistoryTable(const HistoryLayout& layout, std::string area, const Directory& directory)
    : layout_(layout), area_(std::move(area)), directory_(directory) {
    if (layout.widest == RowKind::gateway) {
        for (const Departure& gone : directory.past.departures) flows_[FlowId{number(gone.address)}].name = gone.name;
        for (const DeviceEntry& device : directory.devices) flows_[FlowId{number(device.address)}].name = device.name;
    } else {
        for (const FlowEntry& flow : with_removed(directory).flows)
            flows_[flow.spec.id] = {flow.name, flow.spec.direction};
    }
}

HistoryTable::Flow& HistoryTable::flow_of(const HistoryRow& row) {
    Flow& flow = flows_[row.flow];
    if (flow.name.empty()) flow.name = fmt::format("#{}", number(row.flow));
    return flow;
}

void HistoryTable::add_time(UtcTime time, Line& line) {
    const UtcTime second = std::chrono::floor<std::chrono::seconds>(time);
    if (std::exchange(second_, second) != second) time_text_ = to_text(time);
    fmt::format_to(&time_text_[time_text_.size() - 7], FMT_COMPILE("{:06}"), (time - second).count());
    line.text("time", time_text_);
}

void HistoryTable::add(const HistoryRow& row, std::string& text) {
    Line line(layout_.json, text);
    add_time(row.at, line);
    if (layout_.has_area) line.text("area", area_);
    if (row.kind == RowKind::audit) {
        const auto [at, event, who, gateway, detail] = wire::audit_entry(row);
        line.text("event", name(event));
        line.text("who", who);
        line.text("detail", detail);
        line.text("gateway", gateway);
    } else if (row.kind == RowKind::gateway) {
        line.text("gateway", flow_of(row).name);
        line.text("state", name(static_cast<GatewayState>(row.code)));
        line.text("reason", row.text);
    } else {
        Flow& flow = flow_of(row);
        line.text("flow", flow.name);
        line.number("uncertainty_ms", to_ms(row.uncertainty));
        if (row.kind == RowKind::status) {
            line.text("state", name(static_cast<FlowState>(row.code)));
            line.text("reason", row.text);
        } else {
            add_message(row, flow, line);
        }
    }
    if (layout_.has_cursor) line.absent();
    line.end();
}

void HistoryTable::add_message(const HistoryRow& row, Flow& flow, Line& line) {
    const bool is_fail_safe = row.kind == RowKind::fail_safe;
    is_fail_safe ? line.null("serial") : line.number("serial", row.serial);
    std::array<char, 2 * max_payload_bytes> hex;
    line.text("payload", {hex.data(), boost::algorithm::hex_lower(row.payload.begin(), row.payload.end(), hex.data())});

    const PastFormat* past = nullptr;
    if (row.payload.size() >= min_payload_bytes) {
        const auto [known, is_new] = flow.formats.try_emplace({row.payload.label.meaning, row.payload.size()});
        if (is_new) known->second = PastFormats(directory_, row.flow).format_of(row.payload);
        past = &known->second;
    }
    const Values values = past != nullptr ? past->unpack(row.payload) : Values{};
    const Variable* first = values.numbers.empty() ? nullptr : &past->format.variables().front();
    if (first == nullptr) {
        line.null("value");
    } else if (traits_of(first->type).whole) {
        line.number("value", static_cast<std::int64_t>(values.numbers.front()));
    } else {
        line.number("value", shortest_decimal(first->type, values.numbers.front()));
    }

    if (row.kind != RowKind::arrival) {
        line.text("outcome", is_fail_safe ? name(Quality::fail_safe) : name(static_cast<CommandOutcome>(row.code)));
        line.text("issuer", is_fail_safe ? std::string_view("watchdog") : row.text);
    } else if (layout_.widest != RowKind::arrival) {
        line.absent();
        line.absent();
    }
    line.text_if_any("units", first != nullptr ? std::string_view(first->units) : "");
    line.text_if_any("quality", past != nullptr || is_fail_safe ? name(quality_of(values, row, flow.direction)) : "");
    line.text_if_any("fault", values.fault);
    if (first == nullptr || (is_one_float(past->format.variables()) && !has_names(past->format.variables())))
        return line.absent();
    if (!layout_.json) return line.text("values", past->format.text(values.numbers));
    Json fields;
    add_values(fields, past->format, values);
    line.raw("values", json_text(fields["values"]));
}

}  // namespace punctual::cli

#include "punctual/bridge/sparkplug/metrics.hpp"

#include "punctual/bridge/mqtt_topics.hpp"

namespace punctual::bridge::sparkplug {
namespace {

constexpr std::size_t state_place = most_variables;
constexpr std::size_t reason_place = most_variables + 1;

/// The specification allows only these three codes.
double quality_code(Quality quality) {
    constexpr double bad = 0, good = 192, stale = 500;
    if (quality == Quality::good || quality == Quality::degraded) return good;
    return quality == Quality::stale ? stale : bad;
}

}  // namespace

FlowMetrics::FlowMetrics(const std::string& name, PayloadFormat format) : name_(name), format_(std::move(format)) {}

// Hosts make a folder of what stands before a slash. No value's name has a space.
std::string FlowMetrics::name_of(std::size_t place) const {
    const std::string folder = topic_level(name_) + "/";
    if (place >= state_place) return folder + (place == state_place ? "Flow State" : "Flow Reason");
    return folder + topic_level(format_.variables()[place].name);
}

// A host's command that crosses a rebirth still means the same flow.
std::uint64_t FlowMetrics::alias_of(std::size_t place) const {
    return 1 + place + (reason_place + 1) * number(format_.flow().id);
}

DataType FlowMetrics::type_of(std::size_t place) const {
    // Decoders differ on which field holds a UInt32, so a uint32 goes as an Int64.
    using enum DataType;
    constexpr std::array by_value_type{float32, float64, boolean, int8, uint8, int16, uint16, int32, int64};
    return by_value_type.at(number(format_.variables()[place].type));
}

void FlowMetrics::add_values(const Datum& datum, std::vector<Metric>& to) const {
    for (std::size_t place = 0; place < format_.variables().size(); ++place) {
        Metric& metric = to.emplace_back(Metric{.alias = alias_of(place),
                                                .time = datum.time,
                                                .type = type_of(place),
                                                .is_historical = datum.is_historical});
        const bool is_lacking = std::ranges::count(datum.lacking, place) > 0;
        const Quality quality = is_lacking ? Quality::none : datum.quality;
        if (!datum.numbers.empty() && !is_lacking) metric.content = datum.numbers[place];
        metric.properties.reserve(3);
        metric.properties.push_back({"Quality", DataType::int32, quality_code(quality)});
        metric.properties.push_back({"condition", DataType::string, std::string(punctual::name(quality))});
        metric.properties.push_back({"serial", DataType::uint64, datum.serial ? Content(*datum.serial) : Content()});
    }
}

void FlowMetrics::add_status(UtcTime time, const FlowStatus& status, std::vector<Metric>& to) const {
    to.push_back({{}, alias_of(state_place), time, DataType::string, std::string(punctual::name(status.state))});
    to.push_back({{}, alias_of(reason_place), time, DataType::string, status.reason});
}

void FlowMetrics::declare_values(const Datum& datum, bool is_writable, std::vector<Metric>& to) const {
    const std::size_t first = to.size();
    add_values(datum, to);
    for (std::size_t place = 0; place < format_.variables().size(); ++place) {
        Metric& metric = to[first + place];
        metric.name = name_of(place);
        const auto add_text = [&](std::string_view key, const std::string& text) {
            if (!text.empty()) metric.properties.push_back({key, DataType::string, text});
        };
        const auto add_limit = [&](std::string_view key, float limit, float none) {
            if (place == 0 && limit != none)
                metric.properties.push_back({key, DataType::float64, shortest_decimal(ValueType::float32, limit)});
        };
        add_text("engUnit", format_.variables()[place].units);
        add_text("documentation", format_.instrument().description);
        add_limit("engLow", format_.range().min, ValueRange{}.min);
        add_limit("engHigh", format_.range().max, ValueRange{}.max);
        metric.properties.push_back({"readOnly", DataType::boolean, is_writable ? 0.0 : 1.0});
    }
}

void FlowMetrics::declare_status(UtcTime time, const FlowStatus& status, std::vector<Metric>& to) const {
    add_status(time, status, to);
    Metric& state = to[to.size() - 2];
    state.name = name_of(state_place);
    state.properties = {{"deadline_ms", DataType::float64, to_ms(format_.flow().deadline)},
                        {"q", DataType::float64, format_.flow().q}};
    to.back().name = name_of(reason_place);
}

PlantMetrics metrics_of(const Directory& directory) {
    const auto formats = formats_of(directory);
    PlantMetrics metrics;
    for (const FlowEntry& entry : directory.flows)
        metrics.try_emplace(entry.spec.id, entry.name, formats.at(entry.spec.id));
    return metrics;
}

}  // namespace punctual::bridge::sparkplug

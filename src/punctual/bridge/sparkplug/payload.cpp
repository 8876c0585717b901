#include "punctual/bridge/sparkplug/payload.hpp"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace punctual::bridge::sparkplug {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;
using protozero::tag_and_type;
using WireType = protozero::pbf_wire_type;
using Field = protozero::pbf_tag_type;

namespace of_payload {
constexpr Field time = 1, metrics = 2, sequence = 3;
}
namespace of_metric {
constexpr Field name = 1, alias = 2, time = 3, type = 4, is_historical = 5, properties = 9;
}
namespace of_properties {
constexpr Field keys = 1, values = 2, type_of_value = 1;
}

/// A metric and a property have the same fields for their content, under different numbers.
struct ContentFields {
    Field is_null, int_value, long_value, float_value, double_value, boolean_value, string_value;
};
constexpr ContentFields in_metric{7, 10, 11, 12, 13, 14, 15};
constexpr ContentFields in_property{2, 3, 4, 5, 6, 7, 8};

std::uint64_t in_unix_ms(UtcTime time) {
    return std::chrono::floor<std::chrono::milliseconds>(time).time_since_epoch().count();
}

void put_content(pbf_writer& to, const ContentFields& fields, DataType type, const Content& content) {
    if (const auto* text = std::get_if<std::string>(&content)) return to.add_string(fields.string_value, *text);
    if (const auto* whole = std::get_if<std::uint64_t>(&content)) return to.add_uint64(fields.long_value, *whole);
    const auto* value = std::get_if<double>(&content);
    if (value == nullptr) return to.add_bool(fields.is_null, true);
    switch (type) {
        case DataType::float32:
            return to.add_float(fields.float_value, static_cast<float>(*value));
        case DataType::float64:
            return to.add_double(fields.double_value, *value);
        case DataType::boolean:
            return to.add_bool(fields.boolean_value, *value != 0);
        case DataType::int64:
            return to.add_int64(fields.long_value, static_cast<std::int64_t>(*value));
        default:
            // The field is unsigned, and holds a negative number in two's complement.
            return to.add_uint32(fields.int_value, static_cast<std::uint32_t>(static_cast<std::int64_t>(*value)));
    }
}

void put_metric(pbf_writer& payload, const Metric& metric) {
    pbf_writer to(payload, of_payload::metrics);
    if (!metric.name.empty()) to.add_string(of_metric::name, metric.name);
    if (metric.alias) to.add_uint64(of_metric::alias, *metric.alias);
    to.add_uint64(of_metric::time, in_unix_ms(metric.time));
    // Only a birth needs the type, but Eclipse Tahu's decoder for JavaScript finds no value without it.
    to.add_uint32(of_metric::type, static_cast<std::uint32_t>(metric.type));
    if (metric.is_historical) to.add_bool(of_metric::is_historical, true);
    put_content(to, in_metric, metric.type, metric.content);
    pbf_writer set(to, of_metric::properties);
    for (const Property& property : metric.properties)
        set.add_string(of_properties::keys, property.key.data(), property.key.size());
    for (const Property& property : metric.properties) {
        pbf_writer value(set, of_properties::values);
        value.add_uint32(of_properties::type_of_value, static_cast<std::uint32_t>(property.type));
        put_content(value, in_property, property.type, property.content);
    }
}

Write take_write(pbf_reader from) {
    Write write;
    bool is_no_command = false;
    while (from.next()) {
        switch (from.tag_and_type()) {
            case tag_and_type(of_metric::name, WireType::length_delimited):
                write.name = from.get_string();
                break;
            case tag_and_type(of_metric::alias, WireType::varint):
                write.alias = from.get_uint64();
                break;
            case tag_and_type(of_metric::type, WireType::varint):
                write.type = static_cast<DataType>(std::min<std::uint64_t>(from.get_uint64(), UINT8_MAX));
                break;
            case tag_and_type(of_metric::is_historical, WireType::varint):
            case tag_and_type(in_metric.is_null, WireType::varint):
                is_no_command |= from.get_uint64() != 0;
                break;
            case tag_and_type(in_metric.int_value, WireType::varint):
                write.value = from.get_uint32();
                break;
            case tag_and_type(in_metric.long_value, WireType::varint):
                write.value = from.get_uint64();
                break;
            case tag_and_type(in_metric.float_value, WireType::fixed32):
                write.value = double{from.get_float()};
                break;
            case tag_and_type(in_metric.double_value, WireType::fixed64):
                write.value = from.get_double();
                break;
            case tag_and_type(in_metric.boolean_value, WireType::varint):
                write.value = from.get_uint64() != 0 ? 1.0 : 0.0;
                break;
            default:
                from.skip();
        }
    }
    if (is_no_command) write.value = {};
    return write;
}

}  // namespace

std::string encode_payload(UtcTime time, std::optional<std::uint8_t> sequence, std::span<const Metric> metrics) {
    std::string bytes;
    pbf_writer payload(bytes);
    payload.add_uint64(of_payload::time, in_unix_ms(time));
    for (const Metric& metric : metrics) put_metric(payload, metric);
    if (sequence) payload.add_uint64(of_payload::sequence, *sequence);
    return bytes;
}

std::optional<double> Write::number(DataType born_as) const {
    const DataType meant = type == DataType::unknown ? born_as : type;
    if (meant > DataType::boolean) return std::nullopt;
    if (const auto* exact = std::get_if<double>(&value)) return *exact;
    if (const auto* bits = std::get_if<std::uint64_t>(&value))
        return meant == DataType::uint64 ? static_cast<double>(*bits)
                                         : static_cast<double>(static_cast<std::int64_t>(*bits));
    const auto* bits = std::get_if<std::uint32_t>(&value);
    if (bits == nullptr) return std::nullopt;
    // Hosts differ on whether a short negative number fills all 32 bits.
    if (meant == DataType::int8 && *bits <= UINT8_MAX) return static_cast<std::int8_t>(*bits);
    if (meant == DataType::int16 && *bits <= UINT16_MAX) return static_cast<std::int16_t>(*bits);
    return meant == DataType::uint32 ? static_cast<double>(*bits) : static_cast<std::int32_t>(*bits);
}

std::optional<HostCommand> decode_command(const std::string& bytes) try {
    HostCommand command;
    for (pbf_reader from(bytes); from.next();) {
        if (from.tag_and_type() == tag_and_type(of_payload::time, WireType::varint)) {
            command.unix_ms = from.get_uint64();
        } else if (from.tag_and_type() == tag_and_type(of_payload::metrics, WireType::length_delimited)) {
            command.writes.push_back(take_write(from.get_message()));
        } else {
            from.skip();
        }
    }
    return command;
} catch (const protozero::exception&) {
    return std::nullopt;
}

}  // namespace punctual::bridge::sparkplug

#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "punctual/core/time.hpp"

// The part of Sparkplug B's payload, in Protocol Buffers, that an edge node with plain values needs.
namespace punctual::bridge::sparkplug {

/// By the specification's numbers.
enum class DataType : std::uint8_t {
    unknown = 0,
    int8 = 1,
    int16 = 2,
    int32 = 3,
    int64 = 4,
    uint8 = 5,
    uint16 = 6,
    uint32 = 7,
    uint64 = 8,
    float32 = 9,
    float64 = 10,
    boolean = 11,
    string = 12,
};

/// A null, a number of any type or a boolean, a whole number that a double can't hold, or a text.
using Content = std::variant<std::monostate, double, std::uint64_t, std::string>;

struct Property {
    std::string_view key;  ///< A string literal.
    DataType type = DataType::unknown;
    Content content;
};

struct Metric {
    std::string name;  ///< Left out if it is empty.
    std::optional<std::uint64_t> alias;
    UtcTime time;
    DataType type = DataType::unknown;
    Content content;
    bool is_historical = false;
    std::vector<Property> properties;
};

/// A death has no sequence number.
std::string encode_payload(UtcTime time, std::optional<std::uint8_t> sequence, std::span<const Metric> metrics);

/// One metric of a host's command.
struct Write {
    std::string name;
    std::optional<std::uint64_t> alias;
    DataType type = DataType::unknown;  ///< A host may leave it out.
    /// As it was sent: the bits of a whole number, or else a float, a double or a boolean. Nothing for any other value.
    std::variant<std::monostate, std::uint32_t, std::uint64_t, double> value;

    /// A whole number's bits are read by `type`, or else by that of the birth. Nothing if it is no number.
    [[nodiscard]] std::optional<double> number(DataType born_as) const;
};

struct HostCommand {
    std::optional<std::uint64_t> unix_ms;
    std::vector<Write> writes;
};

/// Nothing if the bytes are no payload.
std::optional<HostCommand> decode_command(const std::string& bytes);

}  // namespace punctual::bridge::sparkplug

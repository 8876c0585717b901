#include "punctual/client/value.hpp"

#include <limits>

#include "punctual/core/check.hpp"

namespace punctual::client {
namespace {

PayloadFormat one_float(std::size_t bytes) {
    check(bytes >= sizeof(float) && bytes <= max_payload_bytes, "a payload is too short or too long for a value");
    return {{.payload_bytes = static_cast<std::uint8_t>(bytes)}, {}};
}

}  // namespace

// These know no flow, and so no units: they pack and unpack bare bytes. The open limits tell `send` that
// the bytes are a value, which it may hold to its flow's.
Payload value_payload(float value, std::size_t bytes) {
    return {one_float(bytes).pack({value}), Label{.limits = ValueRange{}}};
}

float value_of(const Payload& payload) {
    if (payload.empty()) return std::numeric_limits<float>::quiet_NaN();
    return static_cast<float>(one_float(payload.size()).unpack({payload, Label{}}).numbers.front());
}

double decimal_value_of(const Payload& payload) { return shortest_decimal(ValueType::float32, value_of(payload)); }

bool is_sound(const Payload& payload) {
    return !payload.empty() && !payload.label.outdated &&
           one_float(payload.size()).unpack({payload, Label{}}).fault.empty();
}

}  // namespace punctual::client

#pragma once

#include "punctual/values/quality.hpp"

// Shorthand for a flow of one float, which is what a row without `values` has. `PayloadFormat` is for any flow.
namespace punctual::client {

/// `bytes` is the flow's `payload_bytes`.
Payload value_payload(float value, std::size_t bytes);
/// NaN for the empty payload of a fail-safe action that has no value.
float value_of(const Payload& payload);
/// The value's shortest decimal, for formats that have only doubles: 42.1, and not 42.099998474121094.
double decimal_value_of(const Payload& payload);
/// Whether the value is finite, its status byte, if any, says that it is good, and its device's file has the units of
/// the plant's lists.
bool is_sound(const Payload& payload);

}  // namespace punctual::client

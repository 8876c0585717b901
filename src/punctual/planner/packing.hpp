#pragma once

#include <string>

#include "punctual/wire/codec.hpp"

// A branch returns a string. These carry any value that has a list of fields in one.
namespace punctual::planner {

std::string pack(const auto& value) {
    const Buffer bytes = encoded(value);
    return {bytes.begin(), bytes.end()};
}

template <class Value>
Value unpack(const std::string& bytes) {
    return decode<Value>(Buffer(bytes.begin(), bytes.end())).value();
}

}  // namespace punctual::planner

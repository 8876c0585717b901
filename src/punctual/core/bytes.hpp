#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "punctual/core/label.hpp"

namespace punctual {

using ByteView = std::span<const std::uint8_t>;

template <std::size_t capacity>
using Bytes = boost::container::static_vector<std::uint8_t, capacity>;

inline constexpr std::size_t min_payload_bytes = 4;
inline constexpr std::size_t max_payload_bytes = 64;

using PayloadBytes = Bytes<max_payload_bytes>;

/// What an application sends: bytes that are opaque to everything that carries them, and what they mean.
/// Two payloads compare by their bytes alone.
struct Payload : PayloadBytes {
    using PayloadBytes::PayloadBytes;
    Payload() = default;
    // NOLINTNEXTLINE(google-explicit-constructor): bare bytes are a payload.
    Payload(const PayloadBytes& bytes, const Label& its_label = {}) : PayloadBytes(bytes), label(its_label) {}

    Label label;
};

template <class Container>
ByteView view(const Container& bytes) {
    return {bytes.data(), bytes.size()};
}

/// Appends the low `width` bytes of `value`, least significant first.
template <class Container>
void put_uint(Container& out, std::uint64_t value, std::size_t width) {
    for (std::size_t i = 0; i < width; ++i) out.push_back(static_cast<std::uint8_t>(value >> (8 * i)));
}

/// Reads what `put_uint` wrote. Reading past the end gives zeros and makes `ok()` false for good.
class ByteReader {
public:
    explicit ByteReader(ByteView bytes) : rest_(bytes) {}

    ByteView take(std::size_t count) {
        if (count > rest_.size()) {
            ok_ = false;
            rest_ = {};
            return {};
        }
        const ByteView taken = rest_.first(count);
        rest_ = rest_.subspan(count);
        return taken;
    }

    std::uint64_t take_uint(std::size_t width) {
        std::uint64_t value = 0;
        const ByteView bytes = take(width);
        for (std::size_t i = 0; i < bytes.size(); ++i) value |= std::uint64_t{bytes[i]} << (8 * i);
        return value;
    }

    [[nodiscard]] std::size_t left() const { return rest_.size(); }
    [[nodiscard]] bool ok() const { return ok_; }

private:
    ByteView rest_;
    bool ok_ = true;
};

}  // namespace punctual

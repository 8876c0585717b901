#pragma once

#include <cstdint>

#include "punctual/radio/radio.hpp"

// Fields of any width up to 56 bits, packed lowest bit first with no gaps.
namespace punctual::mesh {

inline constexpr std::size_t byte_bits = 8;

constexpr std::size_t bytes_for(std::size_t bits) { return (bits + byte_bits - 1) / byte_bits; }
constexpr std::uint64_t low_bits(std::uint64_t value, std::size_t width) {
    return value & ((std::uint64_t{1} << width) - 1);
}

template <class Out>
class BasicBitWriter {
public:
    explicit BasicBitWriter(Out& out) : out_(out) {}

    /// Takes the low `width` bits of `value`.
    void put(std::uint64_t value, std::size_t width) {
        pending_ |= low_bits(value, width) << pending_bits_;
        for (pending_bits_ += width; pending_bits_ >= byte_bits; pending_bits_ -= byte_bits) {
            out_.push_back(static_cast<std::uint8_t>(pending_));
            pending_ >>= byte_bits;
        }
    }
    void put_flag(bool flag) { put(flag ? 1 : 0, 1); }
    void put_bytes(ByteView bytes) {
        for (const std::uint8_t byte : bytes) put(byte, byte_bits);
    }
    /// Fills the last byte with zeros.
    void finish() { put(0, (byte_bits - pending_bits_) % byte_bits); }

private:
    Out& out_;
    std::uint64_t pending_ = 0;
    std::size_t pending_bits_ = 0;
};
using BitWriter = BasicBitWriter<FrameBody>;

/// Stands in for a BitWriter, to find how much would be written.
struct BitCounter {
    void put(std::uint64_t /*value*/, std::size_t width) { bits += width; }
    void put_flag(bool /*flag*/) { ++bits; }
    void put_bytes(ByteView bytes) { bits += byte_bits * bytes.size(); }

    std::size_t bits = 0;
};

/// Reading past the end gives zeros and makes `ok()` false for good.
class BitReader {
public:
    explicit BitReader(ByteView bytes) : rest_(bytes) {}

    template <class Number = std::uint64_t>
    Number take(std::size_t width) {
        for (; held_bits_ < width; held_bits_ += byte_bits) {
            ok_ = ok_ && !rest_.empty();
            if (rest_.empty()) continue;
            held_ |= std::uint64_t{rest_.front()} << held_bits_;
            rest_ = rest_.subspan(1);
        }
        const std::uint64_t value = low_bits(held_, width);
        held_ >>= width;
        held_bits_ -= width;
        return static_cast<Number>(value);
    }
    bool take_flag() { return take(1) != 0; }
    std::uint8_t take_byte() { return take<std::uint8_t>(byte_bits); }

    /// Whether nothing is left but the filling of the last byte.
    [[nodiscard]] bool at_end() const { return rest_.empty(); }
    /// What follows the byte that is being read.
    [[nodiscard]] ByteView rest() const { return rest_; }
    [[nodiscard]] bool ok() const { return ok_; }

private:
    ByteView rest_;
    std::uint64_t held_ = 0;
    std::size_t held_bits_ = 0;
    bool ok_ = true;
};

}  // namespace punctual::mesh

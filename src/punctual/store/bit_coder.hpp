#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "punctual/wire/codec.hpp"

// Numbers in about as many bits as they need. The writer and the reader have the same calls, so one template describes
// a format for both. All arithmetic wraps, so a bad guess costs bits and never changes a number.
namespace punctual {

/// Numbers of one meaning, in an Exp-Golomb code whose order follows the widths of the last few.
class BitColumn {
public:
    /// So many low bits are written as they are. The width of the rest goes before them, in unary.
    [[nodiscard]] unsigned order() const { return eighths_ / 8; }
    void learn(std::uint64_t number) {
        const auto width = static_cast<unsigned>(std::bit_width(number >> 1));
        eighths_ = is_new_ ? 8 * width : (3 * eighths_ + 8 * width) / 4;
        is_new_ = false;
    }

private:
    unsigned eighths_ = 0;
    bool is_new_ = true;
};

class BitWriter {
public:
    void code(BitColumn& column, std::uint64_t number) {
        const unsigned order = column.order();
        const auto excess = static_cast<unsigned>(std::bit_width(number >> order));
        put(0, excess);
        put(1, 1);
        put(number, order + std::max(excess, 1U) - 1);
        column.learn(number);
    }
    void code_near(BitColumn& column, std::uint64_t number, std::uint64_t guess) {
        const std::uint64_t error = number - guess;
        code(column, error << 1 ^ (0 - (error >> 63)));
    }
    /// Call it once, at the end.
    ByteView finish() {
        put(0, 7);
        return bytes_;
    }

private:
    void put(std::uint64_t bits, unsigned count) {
        for (unsigned part = 0; count > 0; count -= part, bits >>= part) {
            part = std::min(count, 32U);
            waiting_ |= (bits & ((std::uint64_t{1} << part) - 1)) << waiting_bits_;
            for (waiting_bits_ += part; waiting_bits_ >= 8; waiting_bits_ -= 8, waiting_ >>= 8)
                bytes_.push_back(static_cast<std::uint8_t>(waiting_));
        }
    }

    Buffer bytes_;
    std::uint64_t waiting_ = 0;
    unsigned waiting_bits_ = 0;
};

/// Accepts any bytes. Past their end, `ok` is false and the numbers mean nothing.
class BitReader {
public:
    explicit BitReader(ByteView bytes) : bytes_(bytes) {}

    [[gnu::always_inline]] void code(BitColumn& column, std::uint64_t& number) {
        const unsigned order = column.order();
        const std::uint64_t ahead = peek();
        const auto excess = static_cast<unsigned>(std::countr_zero(ahead));
        if (2 * excess + order < bits_in_peek) {
            const unsigned width = order + std::max(excess, 1U) - 1;
            number = low_bits(ahead >> (excess + 1), width) | std::uint64_t{excess > 0} << width;
            place_ += excess + 1 + width;
        } else {
            number = take_wide(order);
        }
        column.learn(number);
    }
    [[gnu::always_inline]] void code_near(BitColumn& column, std::uint64_t& number, std::uint64_t guess) {
        code(column, number);
        number = guess + (number >> 1 ^ (0 - (number & 1)));
    }
    [[nodiscard]] bool ok() const { return place_ <= 8 * bytes_.size(); }

private:
    static constexpr unsigned bits_in_peek = 57;
    static_assert(std::endian::native == std::endian::little);

    static std::uint64_t low_bits(std::uint64_t bits, unsigned count) {
        return bits & ((std::uint64_t{1} << count) - 1);
    }
    [[gnu::noinline]] std::uint64_t take_wide(unsigned order) {
        unsigned excess = 0;
        for (; excess + order < 64 && low_bits(peek(), 1) == 0; ++place_) ++excess;
        ++place_;
        const unsigned width = order + std::max(excess, 1U) - 1;
        std::uint64_t number = std::uint64_t{excess > 0} << width;
        for (unsigned done = 0, part = 0; done < width; done += part, place_ += part) {
            part = std::min(width - done, 32U);
            number |= low_bits(peek(), part) << done;
        }
        return number;
    }
    [[nodiscard]] std::uint64_t peek() const {
        std::uint64_t word = 0;
        const std::size_t byte = place_ / 8;
        if (byte + sizeof word <= bytes_.size()) {
            std::memcpy(&word, &bytes_[byte], sizeof word);
        } else if (byte < bytes_.size()) {
            std::memcpy(&word, &bytes_[byte], bytes_.size() - byte);
        }
        return word >> place_ % 8;
    }

    ByteView bytes_;
    std::size_t place_ = 0;  ///< In bits.
};

}  // namespace punctual

#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "punctual/core/check.hpp"
#include "punctual/mesh/frame/bits.hpp"
#include "punctual/wire/codec.hpp"

// Lets a format name its fields once, in a function that is given either a `FieldWriter` or a `FieldReader`.
namespace punctual::mesh {

/// A quantity that goes as a whole number of steps above `least`. It is rounded to the nearest, and held to the range.
struct Scale {
    std::size_t bits = 0;
    double least = 0;
    double step = 1;
};

class FieldWriter {
public:
    explicit FieldWriter(Buffer& out) : out_(out) {}

    /// An unsigned number or an enum, which must fit.
    void field(const auto& value, std::size_t bits) {
        const auto wide = static_cast<std::uint64_t>(value);
        check(wide == low_bits(wide, bits), "a field fits its width");
        out_.put(wide, bits);
    }
    void field(const auto& value, Scale scale) {
        const double steps = std::round((value - scale.least) / scale.step);
        field(std::clamp(steps, 0.0, std::ldexp(1, static_cast<int>(scale.bits)) - 1), scale.bits);
    }
    void field(Duration value, std::size_t bits, Duration step) { field(value * 1.0 / step, Scale{bits}); }
    /// Its length, and then each item.
    void list(const auto& items, std::size_t length_bits, const auto& each) {
        field(items.size(), length_bits);
        for (const auto& item : items) each(item);
    }
    void maybe(const auto& value, const auto& present) {
        out_.put_flag(value.has_value());
        if (value) present(*value);
    }
    void finish() { out_.finish(); }

private:
    BasicBitWriter<Buffer> out_;
};

class FieldReader {
public:
    explicit FieldReader(ByteView bytes) : in_(bytes) {}

    template <class Value>
    void field(Value& value, std::size_t bits) {
        value = in_.take<Value>(bits);
    }
    template <class Value>
    void field(Value& value, Scale scale) {
        value = static_cast<Value>(scale.least + in_.take<double>(scale.bits) * scale.step);
    }
    void field(Duration& value, std::size_t bits, Duration step) { value = in_.take<std::int64_t>(bits) * step; }
    void list(auto& items, std::size_t length_bits, const auto& each) {
        const std::size_t length = in_.take(length_bits);
        fits_ = fits_ && length <= items.max_size();
        for (std::size_t i = 0; i < length && fits_ && in_.ok(); ++i) each(items.emplace_back());
        // A device keeps its plan's lists for as long as it follows the plan.
        items.shrink_to_fit();
    }
    template <class Value>
    void maybe(std::optional<Value>& value, const auto& present) {
        if (in_.take_flag()) present(value.emplace(Value{}));
    }
    /// Whether all was read, and nothing was missing.
    [[nodiscard]] bool finished() const { return fits_ && in_.ok() && in_.at_end(); }

private:
    BitReader in_;
    bool fits_ = true;
};

}  // namespace punctual::mesh

#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/mesh/frame/exp_golomb.hpp"
#include "punctual/wire/codec.hpp"

// Lets a format name its fields once, in a function that is given either a `FieldWriter` or a `FieldReader`.
namespace punctual::mesh {

/// A quantity that goes as a whole number of steps above `least`. It is rounded to the nearest, and held to the range.
struct Scale {
    std::size_t bits = 0;
    double least = 0;
    double step = 1;
};

/// A number below 2^16 that is mostly below 2^`order`.
struct Small {
    std::size_t order = 0;
};

/// A quantity that mostly lies within 2^`order` / 2 steps of the last one. It goes as their difference.
struct Near {
    Scale scale;
    std::size_t order = 0;
    std::uint64_t last = 0;  ///< In steps.
};

/// A quantity that is mostly equal to the last one, and then takes one bit.
struct Usual {
    Scale scale;
    std::uint64_t last = 0;  ///< In steps.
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
    void field(const auto& value, Scale scale) { field(steps_of(value, scale), scale.bits); }
    void field(const auto& value, Small small) {
        check(static_cast<std::uint64_t>(value) <= UINT16_MAX, "a small field is below 2^16");
        put_exp_golomb(out_, static_cast<std::uint64_t>(value), small.order);
    }
    /// The difference wraps round the scale, and goes as 0, -1, 1, -2 and so on.
    void field(const auto& value, Near& near) {
        const std::uint64_t steps = steps_of(value, near.scale);
        const std::uint64_t up = low_bits(steps - near.last, near.scale.bits);
        const std::uint64_t down = low_bits(near.last - steps, near.scale.bits);
        field(up < down || up == 0 ? 2 * up : 2 * down - 1, Small{near.order});
        near.last = steps;
    }
    void field(const auto& value, Usual& usual) {
        const std::uint64_t steps = steps_of(value, usual.scale);
        out_.put_flag(steps != usual.last);
        if (std::exchange(usual.last, steps) != steps) field(steps, usual.scale.bits);
    }
    /// The list's length, in so many bits or as a `Small`, and then each item.
    void list(const auto& all, auto length_code, const auto& each) {
        field(all.size(), length_code);
        items(all, all.size(), each);
    }
    /// A list whose length has gone before.
    void items(const auto& all, std::size_t /*length*/, const auto& each) {
        for (const auto& item : all) each(item);
    }
    /// A format's last field, which needs no length.
    void rest(const Buffer& bytes) { out_.put_bytes(bytes); }
    void maybe(const auto& value, const auto& present) {
        out_.put_flag(value.has_value());
        if (value) present(*value);
    }
    void finish() { out_.finish(); }

private:
    template <class Value>
    static std::uint64_t steps_of(const Value& value, Scale scale) {
        double plain = 0;
        if constexpr (std::is_same_v<Value, Duration>) {
            plain = static_cast<double>(value.count());
        } else {
            plain = static_cast<double>(value);
        }
        const double steps = std::round((plain - scale.least) / scale.step);
        return static_cast<std::uint64_t>(std::clamp(steps, 0.0, std::ldexp(1, static_cast<int>(scale.bits)) - 1));
    }

    BasicBitWriter<Buffer> out_;
};

class FieldReader {
public:
    explicit FieldReader(ByteView bytes) : in_(bytes) {}

    template <class Value>
    void field(Value& value, std::size_t bits) {
        value = in_.take<Value>(bits);
    }
    void field(auto& value, Scale scale) { set_steps(value, in_.take(scale.bits), scale); }
    template <class Value>
    void field(Value& value, Small small) {
        const std::uint64_t wide = take_exp_golomb(in_, small.order);
        value = static_cast<Value>(wide);
        fits_ = fits_ && wide <= UINT16_MAX && static_cast<std::uint64_t>(value) == wide;
    }
    void field(auto& value, Near& near) {
        std::uint64_t code = 0;
        field(code, Small{near.order});
        near.last = low_bits(code % 2 == 0 ? near.last + code / 2 : near.last - (code + 1) / 2, near.scale.bits);
        set_steps(value, near.last, near.scale);
    }
    void field(auto& value, Usual& usual) {
        if (in_.take_flag()) usual.last = in_.take(usual.scale.bits);
        set_steps(value, usual.last, usual.scale);
    }
    void rest(Buffer& bytes) {
        while (!in_.at_end()) bytes.push_back(in_.take_byte());
    }
    void list(auto& all, auto length_code, const auto& each) {
        std::size_t length = 0;
        field(length, length_code);
        items(all, length, each);
    }
    void items(auto& all, std::size_t length, const auto& each) {
        fits_ = fits_ && length <= all.max_size();
        for (std::size_t i = 0; i < length && fits_ && in_.ok(); ++i) each(all.emplace_back());
        // A device keeps its plan's lists for as long as it follows the plan.
        all.shrink_to_fit();
    }
    template <class Value>
    void maybe(std::optional<Value>& value, const auto& present) {
        if (in_.take_flag()) present(value.emplace(Value{}));
    }
    /// Whether all was read, and nothing was missing.
    [[nodiscard]] bool finished() const { return fits_ && in_.ok() && in_.at_end(); }

private:
    template <class Value>
    static void set_steps(Value& value, std::uint64_t steps, Scale scale) {
        const double plain = scale.least + static_cast<double>(steps) * scale.step;
        if constexpr (std::is_same_v<Value, Duration>) {
            value = Duration(std::llround(plain));
        } else {
            value = static_cast<Value>(plain);
        }
    }

    BitReader in_;
    bool fits_ = true;
};

}  // namespace punctual::mesh

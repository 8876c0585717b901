#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "punctual/core/bytes.hpp"

// The compact encoding of stored records and of the radio protocol, which has no tags: a change to a field list needs a
// new version of each format that has it. Links use tagged.hpp. A struct names its fields once, for both:
//
//     struct Example {
//         FlowId flow{};
//         std::vector<Instant> times;
//         static auto fields(auto& self) { return std::tie(self.flow, self.times); }
//     };
//
// Fields may be integers, enums, bools, doubles, durations, instants, strings, payloads, views of bytes, optionals,
// vectors, variants and other such structs. Structs of other parts get their lists in core_fields.hpp.
// A payload is only its bytes, so its label has to be listed as a field of its own.
// A std::reference_wrapper is encoded as what it refers to, which saves copying values into a list first.
namespace punctual {

using Buffer = std::vector<std::uint8_t>;

/// A struct's field list. Specialise it for a struct that can't have a `fields` member.
template <class T>
struct Fields {
    static auto of(auto& self) { return T::fields(self); }
};

/// An enum's highest value; the decoder rejects any above it. Specialise it for every enum that is not a plain number.
template <class Enum>
inline constexpr Enum last_value = static_cast<Enum>(std::numeric_limits<std::underlying_type_t<Enum>>::max());

/// Specialise it for the type of a last field that files of earlier releases lack. If a file ends before that field,
/// it keeps its default.
template <class T>
inline constexpr bool absent_from_old_files = false;

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_a<Template<Arguments...>, Template> = true;

template <class T>
concept ByteString = std::is_same_v<T, std::string> || std::is_same_v<T, Buffer> || std::is_same_v<T, ByteView> ||
    std::is_base_of_v<Bytes<T::static_capacity>, T>;

/// Decoded times lie within 9,000 years of zero, so that adding a few of them can't overflow.
inline constexpr std::int64_t max_ticks = std::int64_t{1} << 58;
/// The most memory that the lists of one message may take once decoded.
inline constexpr std::size_t max_decoded_bytes = std::size_t{64} << 20;

class Encoder {
public:
    explicit Encoder(Buffer& out) : out_(out) {}

    template <class T>
    void put(const T& value) {
        if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
            put_varint(static_cast<std::uint64_t>(value));
        } else if constexpr (std::is_integral_v<T>) {
            const std::int64_t wide = value;  // NOLINT(bugprone-signed-char-misuse): a number, not a character.
            put_varint(static_cast<std::uint64_t>(wide) << 1 ^ static_cast<std::uint64_t>(wide >> 63));
        } else if constexpr (std::is_floating_point_v<T>) {
            put_uint(out_, std::bit_cast<std::uint64_t>(double{value}), sizeof(double));
        } else if constexpr (is_a<T, std::chrono::duration>) {
            // The reader would close the link for one that is out of range.
            put(std::clamp<std::int64_t>(value.count(), -max_ticks, max_ticks));
        } else if constexpr (is_a<T, std::chrono::time_point>) {
            put(value.time_since_epoch());
        } else if constexpr (ByteString<T>) {
            put_varint(value.size());
            out_.insert(out_.end(), value.data(), value.data() + value.size());
        } else if constexpr (is_a<T, std::reference_wrapper>) {
            put(value.get());
        } else if constexpr (is_a<T, std::optional>) {
            put(value.has_value());
            if (value) put(*value);
        } else if constexpr (is_a<T, std::vector>) {
            put_varint(value.size());
            for (const auto& element : value) put(element);
        } else if constexpr (is_a<T, std::variant>) {
            put_varint(value.index());
            std::visit([this](const auto& alternative) { this->put(alternative); }, value);
        } else if constexpr (!std::is_empty_v<T>) {
            std::apply([this](const auto&... field) { (this->put(field), ...); }, Fields<T>::of(value));
        }
    }

private:
    void put_varint(std::uint64_t value) {
        for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<std::uint8_t>(value | 0x80));
        out_.push_back(static_cast<std::uint8_t>(value));
    }

    Buffer& out_;
};

/// Accepts any bytes. After a mistake `ok()` is false for good, and what was decoded means nothing.
/// A decoded ByteView points into the input.
class Decoder {
public:
    explicit Decoder(ByteView bytes) : rest_(bytes) {}

    template <class T>
    void take(T& value) {
        if (absent_from_old_files<T> && at_end()) return;
        if constexpr (std::is_enum_v<T>) {
            value = static_cast<T>(take_up_to(static_cast<std::uint64_t>(last_value<T>)));
        } else if constexpr (std::is_unsigned_v<T>) {
            value = static_cast<T>(take_up_to(std::numeric_limits<T>::max()));
        } else if constexpr (std::is_integral_v<T>) {
            const std::uint64_t zigzag = take_up_to(std::numeric_limits<std::make_unsigned_t<T>>::max());
            value = static_cast<T>(zigzag >> 1 ^ (0 - (zigzag & 1)));
        } else if constexpr (std::is_floating_point_v<T>) {
            value = static_cast<T>(std::bit_cast<double>(ByteReader(take_bytes(8)).take_uint(8)));
        } else if constexpr (is_a<T, std::chrono::duration>) {
            std::int64_t ticks = 0;
            take(ticks);
            if (ticks < -max_ticks || ticks > max_ticks) fail();
            value = T{ticks};
        } else if constexpr (is_a<T, std::chrono::time_point>) {
            typename T::duration since_epoch{};
            take(since_epoch);
            value = T{since_epoch};
        } else if constexpr (std::is_same_v<T, ByteView>) {
            value = take_bytes(take_varint());
        } else if constexpr (ByteString<T>) {
            const ByteView bytes = take_bytes(take_up_to(value.max_size()));
            value.assign(bytes.data(), bytes.data() + bytes.size());
        } else if constexpr (is_a<T, std::optional>) {
            value.reset();
            if (take_up_to(1) != 0) take(*(value = typename T::value_type{}));
        } else if constexpr (is_a<T, std::vector>) {
            const std::size_t element_bytes = sizeof(typename T::value_type);
            value.resize(take_up_to(std::min(rest_.size(), allowance_ / element_bytes)));
            allowance_ -= value.size() * element_bytes;
            for (auto& element : value) take(element);
        } else if constexpr (is_a<T, std::variant>) {
            take_alternative(value, std::make_index_sequence<std::variant_size_v<T>>{});
        } else if constexpr (!std::is_empty_v<T>) {
            std::apply([this](auto&... field) { (this->take(field), ...); }, Fields<T>::of(value));
        }
    }

    [[nodiscard]] bool ok() const { return ok_; }
    [[nodiscard]] bool at_end() const { return rest_.empty(); }

private:
    template <class Variant, std::size_t... indices>
    void take_alternative(Variant& value, std::index_sequence<indices...> /*all*/) {
        const std::uint64_t index = take_up_to(sizeof...(indices) - 1);
        ((index == indices ? take(value.template emplace<indices>()) : void()), ...);
    }

    std::uint64_t take_varint() {
        std::uint64_t value = 0;
        for (std::size_t i = 0; i < rest_.size() && i < 10; ++i) {
            value |= std::uint64_t{rest_[i] & 0x7fU} << (7 * i);
            if (rest_[i] < 0x80) {
                rest_ = rest_.subspan(i + 1);
                return value;
            }
        }
        return fail();
    }

    std::uint64_t take_up_to(std::uint64_t most) {
        const std::uint64_t value = take_varint();
        return value <= most ? value : fail();
    }

    ByteView take_bytes(std::uint64_t count) {
        if (count > rest_.size()) count = fail();
        const ByteView bytes = rest_.first(count);
        rest_ = rest_.subspan(count);
        return bytes;
    }

    std::uint64_t fail() {
        ok_ = false;
        rest_ = {};
        return 0;
    }

    ByteView rest_;
    std::size_t allowance_ = max_decoded_bytes;
    bool ok_ = true;
};

}  // namespace codec

/// Appends a value, with no version.
template <class T>
void encode(Buffer& out, const T& value) {
    codec::Encoder(out).put(value);
}

template <class T>
Buffer encoded(const T& value) {
    Buffer out;
    encode(out, value);
    return out;
}

/// The value, if the bytes are exactly one.
template <class T>
std::optional<T> decode(ByteView bytes) {
    T value{};
    codec::Decoder decoder(bytes);
    decoder.take(value);
    if (!decoder.ok() || !decoder.at_end()) return std::nullopt;
    return value;
}

}  // namespace punctual

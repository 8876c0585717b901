#pragma once

#include <array>
#include <protozero/basic_pbf_writer.hpp>
#include <protozero/pbf_reader.hpp>

#include "punctual/wire/codec.hpp"

// The encoding of whatever passes between two releases: Protocol Buffers, made from the field lists of codec.hpp.
//
// A field's tag is its place in its list, from 1, and so is an alternative's in a variant. A release may therefore
// only append to those, and never remove, reorder or retype. A field that is zero or empty is not sent, and one that
// is not sent is read as zero or empty, whatever its initialiser says. So a new field's zero must mean "as before".
// A reader skips the fields that it does not know. What it must not skip needs a new message instead.

template <>
struct protozero::buffer_customization<punctual::Buffer> {
    using Buffer = punctual::Buffer;
    static std::size_t size(const Buffer* buffer) { return buffer->size(); }
    static void push_back(Buffer* buffer, char byte) { buffer->push_back(static_cast<std::uint8_t>(byte)); }
    static void append(Buffer* buffer, const char* data, std::size_t count) {
        const auto* bytes = reinterpret_cast<const std::uint8_t*>(data);
        buffer->insert(buffer->end(), bytes, bytes + count);
    }
    static void append_zeros(Buffer* buffer, std::size_t count) { buffer->resize(buffer->size() + count); }
    static void resize(Buffer* buffer, std::size_t size) { buffer->resize(size); }
    /// Reserving exactly would defeat the vector's doubling.
    static void reserve_additional(Buffer* /*buffer*/, std::size_t /*size*/) {}
    static void erase_range(Buffer* buffer, std::size_t from, std::size_t to) {
        buffer->erase(buffer->begin() + static_cast<std::ptrdiff_t>(from),
                      buffer->begin() + static_cast<std::ptrdiff_t>(to));
    }
    static char* at_pos(Buffer* buffer, std::size_t place) { return reinterpret_cast<char*>(buffer->data() + place); }
};

namespace punctual {

/// What a value above an enum's `last_value` is read as. Without one, the whole message is unreadable.
template <class Enum>
inline constexpr std::optional<Enum> unknown_value;

/// Set for a struct that gateways store. See `Unknown::refuse_in_stored`.
template <class T>
inline constexpr bool is_stored = false;

namespace tagged {

/// What a reader does about a later release's fields and enum values.
enum class Unknown : std::uint8_t {
    skip,
    /// For a reader that would store or rewrite the value, and so lose what it had skipped.
    refuse_in_stored,
    refuse,
};

using codec::is_a;
using Writer = protozero::basic_pbf_writer<Buffer>;
using Reader = protozero::pbf_reader;
using Tag = protozero::pbf_tag_type;

template <class T>
concept ByteArray = std::is_same_v<T, std::array<std::uint8_t, sizeof(T)>>;
template <class T>
concept Time = is_a<T, std::chrono::duration> || is_a<T, std::chrono::time_point>;
template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || Time<T> || codec::ByteString<T> || ByteArray<T>;
template <class T>
concept List = is_a<T, std::vector> && !Scalar<T>;
/// Inside another such, it is wrapped in a message of one field.
template <class T>
concept Container = List<T> || is_a<T, std::optional>;

template <class T>
void for_each_field(T& value, auto&& visit) {
    if constexpr (!std::is_empty_v<T>) {
        Tag tag = 0;
        std::apply([&](auto&... field) { (visit(++tag, field), ...); }, Fields<std::remove_const_t<T>>::of(value));
    }
}

template <class T>
bool is_zero(const T& value) {
    if constexpr (List<T> || codec::ByteString<T>) {
        return value.empty();
    } else if constexpr (std::is_floating_point_v<T>) {
        return std::bit_cast<std::uint64_t>(double{value}) == 0;
    } else if constexpr (Scalar<T>) {
        return value == T{};
    } else if constexpr (is_a<T, std::optional>) {
        return !value;
    } else if constexpr (is_a<T, std::variant> || std::is_empty_v<T>) {
        return std::is_empty_v<T>;
    } else {
        return std::apply([](const auto&... field) { return (is_zero(field) && ...); }, Fields<T>::of(value));
    }
}

template <class T>
void set_zero(T& value) {
    if constexpr (Scalar<T> || Container<T>) {
        value = T{};
    } else if constexpr (!is_a<T, std::variant>) {
        for_each_field(value, [](Tag /*tag*/, auto& field) { set_zero(field); });
    }
}

template <class T>
void put_body(Writer& out, const T& value);

template <class T>
void put_value(Writer& out, Tag tag, const T& value) {
    if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
        out.add_uint64(tag, static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
        out.add_sint64(tag, value);
    } else if constexpr (std::is_floating_point_v<T>) {
        out.add_double(tag, value);
    } else if constexpr (is_a<T, std::chrono::duration>) {
        // The reader would refuse one that is out of range.
        out.add_sint64(tag, std::clamp<std::int64_t>(value.count(), -codec::max_ticks, codec::max_ticks));
    } else if constexpr (is_a<T, std::chrono::time_point>) {
        put_value(out, tag, value.time_since_epoch());
    } else if constexpr (Scalar<T>) {
        out.add_bytes(tag, reinterpret_cast<const char*>(value.data()), value.size());
    } else if (is_zero(value)) {
        out.add_bytes(tag, "", 0);  // protozero would take an empty message back.
    } else {
        Writer inner(out, tag);
        put_body(inner, value);
    }
}

template <class T>
void put_field(Writer& out, Tag tag, const T& value) {
    if constexpr (List<T>) {
        for (const auto& element : value) put_value(out, tag, element);
    } else if constexpr (is_a<T, std::optional>) {
        if (value) put_value(out, tag, *value);
    } else if (!is_zero(value)) {
        put_value(out, tag, value);
    }
}

template <class T>
void put_body(Writer& out, const T& value) {
    if constexpr (Container<T>) {
        put_field(out, 1, value);
    } else if constexpr (is_a<T, std::variant>) {
        std::visit([&](const auto& alternative) { put_value(out, value.index() + 1, alternative); }, value);
    } else {
        for_each_field(value, [&](Tag tag, const auto& field) { put_field(out, tag, field); });
    }
}

/// Accepts any bytes, and throws protozero::exception for those that it can't read.
class Decoder {
public:
    explicit Decoder(Unknown unknown) : unknown_(unknown) {}

    /// `value` must be zero.
    template <class T>
    void take_body(Reader in, T& value) {
        const Unknown outside = unknown_;
        if (is_stored<T> && unknown_ == Unknown::refuse_in_stored) unknown_ = Unknown::refuse;
        // Fields may come in any order, but one round takes all that come in their own.
        for (bool more = in.next(); more;) {
            Tag last = 0;
            const auto take = [&](Tag tag, auto&& action) {
                for (last = tag; more && in.tag() == tag; more = in.next()) action();
            };
            if constexpr (Container<T>) {
                take(1, [&] { take_field(in, value); });
            } else if constexpr (is_a<T, std::variant>) {
                [&]<std::size_t... index>(std::index_sequence<index...>) {
                    (take(index + 1, [&] { take_new(in, value.template emplace<index>()); }), ...);
                }
                (std::make_index_sequence<std::variant_size_v<T>>{});
            } else {
                for_each_field(value, [&](Tag tag, auto& field) { take(tag, [&] { take_field(in, field); }); });
            }
            if (!more || in.tag() <= last) continue;
            require(unknown_ != Unknown::refuse && !is_a<T, std::variant>);
            in.skip();
            more = in.next();
        }
        unknown_ = outside;
    }

private:
    using WireType = protozero::pbf_wire_type;

    static void require(bool condition) {
        if (!condition) throw protozero::exception();
    }

    template <class T>
    void take_field(Reader& in, T& value) {
        if constexpr (List<T>) {
            if (value.size() == value.capacity()) grow(in, value);
            take_new(in, value.emplace_back());
        } else if constexpr (is_a<T, std::optional>) {
            take_new(in, *(value = typename T::value_type{}));
        } else {
            take_value(in, value);
        }
    }

    /// Makes room for all of the list's elements that are still to come.
    template <class T>
    void grow(Reader ahead, std::vector<T>& list) {
        const Tag tag = ahead.tag();
        std::size_t count = 1;
        for (ahead.skip(); ahead.next(tag); ahead.skip()) ++count;
        require(count <= allowance_ / sizeof(T));
        allowance_ -= count * sizeof(T);
        list.reserve(list.size() + count);
    }

    template <class T>
    void take_new(Reader& in, T& value) {
        set_zero(value);
        take_value(in, value);
    }

    template <class T>
    void take_value(Reader& in, T& value) {
        if constexpr (std::is_enum_v<T> || std::is_integral_v<T> || Time<T>) {
            require(in.has_wire_type(WireType::varint));
            value = number_from<T>(in.get_uint64());
        } else if constexpr (std::is_floating_point_v<T>) {
            require(in.has_wire_type(WireType::fixed64));
            value = static_cast<T>(in.get_double());
        } else {
            require(in.has_wire_type(WireType::length_delimited));
            const protozero::data_view contents = in.get_view();
            if constexpr (Scalar<T>) {
                assign(value, {reinterpret_cast<const std::uint8_t*>(contents.data()), contents.size()});
            } else {
                require(!is_a<T, std::variant> || !contents.empty());
                take_body(Reader(contents), value);
            }
        }
    }

    template <class T>
    [[nodiscard]] T number_from(std::uint64_t varint) const {
        if constexpr (std::is_enum_v<T>) {
            if (varint <= static_cast<std::uint64_t>(last_value<T>)) return static_cast<T>(varint);
            require(unknown_ != Unknown::refuse && unknown_value<T>);
            return unknown_value<T>.value_or(T{});
        } else if constexpr (std::is_unsigned_v<T>) {
            require(varint <= std::uint64_t{std::numeric_limits<T>::max()});
            return static_cast<T>(varint);
        } else if constexpr (std::is_integral_v<T>) {
            require(varint <= std::numeric_limits<std::make_unsigned_t<T>>::max());
            return static_cast<T>(protozero::decode_zigzag64(varint));
        } else if constexpr (is_a<T, std::chrono::duration>) {
            require(varint <= 2 * codec::max_ticks);
            return T{protozero::decode_zigzag64(varint)};
        } else {
            return T{number_from<typename T::duration>(varint)};
        }
    }

    template <class T>
    static void assign(T& value, ByteView bytes) {
        if constexpr (std::is_same_v<T, ByteView>) {
            value = bytes;
        } else if constexpr (ByteArray<T>) {
            require(bytes.size() == value.size());
            std::ranges::copy(bytes, value.begin());
        } else {
            require(bytes.size() <= value.max_size());
            value.assign(bytes.data(), bytes.data() + bytes.size());
        }
    }

    Unknown unknown_;
    std::size_t allowance_ = codec::max_decoded_bytes;
};

/// Appends a struct or a variant.
template <class T>
void encode(Buffer& out, const T& value) {
    Writer writer(out);
    put_body(writer, value);
}

template <class T>
Buffer encoded(const T& value) {
    Buffer out;
    tagged::encode(out, value);
    return out;
}

/// Nothing if the bytes are malformed, or have an alternative or a value that this release can't take.
/// A decoded ByteView points into the input.
template <class T>
std::optional<T> decode(ByteView bytes, Unknown unknown = Unknown::skip) {
    if (is_a<T, std::variant> && bytes.empty()) return std::nullopt;
    try {
        T value{};
        set_zero(value);
        Decoder(unknown).take_body(Reader(reinterpret_cast<const char*>(bytes.data()), bytes.size()), value);
        return value;
    } catch (const protozero::exception&) {
        return std::nullopt;
    }
}

/// The tag of the first field, which in a variant names the alternative. 0 if there is none.
inline Tag first_tag(ByteView bytes) {
    try {
        Reader in(reinterpret_cast<const char*>(bytes.data()), bytes.size());
        return in.next() ? in.tag() : 0;
    } catch (const protozero::exception&) {
        return 0;
    }
}

}  // namespace tagged
}  // namespace punctual

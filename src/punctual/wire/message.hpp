#pragma once

#include "punctual/wire/tagged.hpp"

// A link's messages. A `Protocol` is a std::variant of all that may travel one way on it.
namespace punctual {

/// The first byte of every message. Releases that differ in it can't work together, so raising it stops users' plants.
/// Keep to the rules of tagged.hpp instead.
inline constexpr std::uint8_t wire_version = 7;

/// Set for a protocol whose reader neither stores nor rewrites what it is sent.
template <class Protocol>
inline constexpr bool is_only_read = false;

template <class T, class... Alternatives>
constexpr tagged::Tag tag_in(const std::variant<Alternatives...>* /*variant*/) {
    static_assert((std::is_same_v<T, Alternatives> || ...), "not a message of this protocol");
    tagged::Tag tag = 1;
    static_cast<void>(((std::is_same_v<T, Alternatives> || (++tag, false)) || ...));
    return tag;
}

/// Replaces `out` with one message.
template <class Protocol, class Message>
ByteView encode_message(Buffer& out, const Message& message) {
    out.clear();
    out.push_back(wire_version);
    if constexpr (std::is_same_v<Protocol, Message>) {
        tagged::encode(out, message);
    } else {
        tagged::Writer writer(out);
        tagged::put_value(writer, tag_in<Message>(static_cast<const Protocol*>(nullptr)), message);
    }
    return out;
}

/// Nothing for a message that this release is not to act on.
template <class Protocol>
std::optional<Protocol> decode_message(ByteView bytes) {
    using enum tagged::Unknown;
    if (bytes.empty() || bytes[0] != wire_version) return std::nullopt;
    return tagged::decode<Protocol>(bytes.subspan(1), is_only_read<Protocol> ? skip : refuse_in_stored);
}

/// Why `decode_message` gave nothing.
enum class Undecoded : std::uint8_t {
    malformed,
    later_message,   ///< A later release has added it. It is to be ignored.
    later_contents,  ///< It has something to store, of which this release would lose a part.
};

template <class Protocol>
Undecoded why_undecoded(ByteView bytes) {
    if (bytes.empty() || bytes[0] != wire_version) return Undecoded::malformed;
    if (tagged::first_tag(bytes.subspan(1)) > std::variant_size_v<Protocol>) return Undecoded::later_message;
    return tagged::decode<Protocol>(bytes.subspan(1)) ? Undecoded::later_contents : Undecoded::malformed;
}

}  // namespace punctual

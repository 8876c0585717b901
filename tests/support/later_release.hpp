#pragma once

#include "punctual/wire/message.hpp"

// Messages as a later release might send them.
namespace punctual {

template <class T>
struct Wrapped {
    T value{};
    static auto fields(auto& self) { return std::tie(self.value); }
};

/// `T` with one more field.
template <class T>
struct Later {
    T known;
    std::string added = "added";
    static auto fields(auto& self) { return std::tuple_cat(Fields<T>::of(self.known), std::tie(self.added)); }
};

template <class Protocol, class Message>
Buffer in_place_of(const auto& contents) {
    Buffer bytes{wire_version};
    tagged::Writer writer(bytes);
    tagged::put_value(writer, tag_in<Message>(static_cast<const Protocol*>(nullptr)), contents);
    return bytes;
}

/// An empty message with the number 100.
inline const Buffer later_message{wire_version, 0xa2, 0x06, 0};

}  // namespace punctual

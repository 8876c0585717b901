#pragma once

#include <optional>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/wire/replication.hpp"

// What a gateway writes into its store's entries and notes.
namespace punctual {

/// The first byte of every entry and note that is written. Those of earlier versions are read as they are.
inline constexpr std::uint8_t store_version = 5;

std::uint32_t checksum(ByteView bytes);

/// An entry or note is made by encoding its contents after `blank_record`, and then sealing it.
Buffer blank_record(std::size_t room = 0);
void seal_record(Buffer& record);
/// Nothing if it is torn or damaged. Throws if it is whole and of a later version, which must not be written over.
std::optional<ByteView> open_record(ByteView record);

/// Returns false, having visited nothing, if the entry is torn.
bool for_each_batch(ByteView entry, auto&& visit) {
    const std::optional<ByteView> contents = open_record(entry);
    if (contents) for_each_encoded<wire::Batch>(*contents, visit);
    return contents.has_value();
}

template <class T>
Buffer to_note(const T& value) {
    Buffer note = blank_record();
    encode(note, value);
    seal_record(note);
    return note;
}

template <class T>
std::optional<T> from_note(ByteView note) {
    const std::optional<ByteView> contents = open_record(note);
    return contents ? decode<T>(*contents) : std::nullopt;
}

template <class T>
std::optional<T> find_note(const Notes& notes, const std::string& name) {
    const auto found = notes.find(name);
    return found != notes.end() ? from_note<T>(found->second) : std::nullopt;
}

inline bool is_damaged_note(const Notes& notes, const std::string& name) {
    const auto found = notes.find(name);
    return found != notes.end() && !open_record(found->second);
}

}  // namespace punctual

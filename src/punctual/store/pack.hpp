#pragma once

#include <optional>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/wire/codec.hpp"

// A pack stands for all the entries of a closed segment, in a third of their bytes. It has their rows by flow, so a
// flow's history takes no pass over the others. See journal/packed-segments.md.
namespace punctual {

/// It lies in the log at `to` - 1, so a read from any of its positions comes upon it first.
struct Pack {
    LogPosition from = 0;
    LogPosition to = 0;  ///< Not included.
    Buffer bytes;
};

/// `entries` must follow each other. Nothing unless the pack is smaller, and has been seen to give them back byte for
/// byte, so damage and rows of a later release stay as they are.
std::optional<Buffer> pack(const std::vector<StoreEntry>& entries);

/// Tells a pack from an entry, without checking either.
bool is_pack(ByteView stored);
/// The position of a pack's first entry. Nothing if it is damaged, as in the next two.
std::optional<LogPosition> start_of_pack(ByteView pack);
std::optional<std::vector<StoreEntry>> unpack(ByteView pack);
/// An entry with that flow's rows alone, in a batch whose id means nothing. Empty if the flow has none.
std::optional<Buffer> unpack_flow(ByteView pack, FlowId flow);

}  // namespace punctual

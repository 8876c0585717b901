#include "punctual/mesh/forward/packing.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh {
namespace {

/// A message may fit by sharing its header, but each try costs a count of the whole frame. After so many in vain, only
/// those are tried that fit without sharing.
constexpr int most_refusals = 8;

}  // namespace

bool Packer::add(const Message& message) {
    Messages& messages = data_.list.messages;
    if (messages.size() == most_messages) return false;
    // A flow's own messages keep their order, or the later would make the earlier one stale.
    const auto order = [](const Message& held) { return std::pair(held.flow, held.expires); };
    // The tags of two copies would cancel, so the gateway refuses a merged tag that has both.
    const auto is_copy = [&](const Message& held) {
        return held.merged && held.flow == message.flow && held.tag == message.tag;
    };
    const bool merged = message.merged && std::ranges::none_of(messages, is_copy);
    const auto place = messages.insert(std::ranges::upper_bound(messages, order(message), {}, order), message);
    place->merged = merged;
    if (still_fits()) return true;
    messages.erase(place);
    ++refusals_;
    return false;
}

bool Packer::add(const Parcel& parcel) {
    if (data_.parcels.size() == most_parcels) return false;
    data_.parcels.push_back(parcel);
    if (still_fits()) return true;
    data_.parcels.pop_back();
    return false;
}

void Packer::part_tags_if_room() {
    Few<Message*, most_messages> merged;
    for (Message& message : data_.list.messages) {
        if (std::exchange(message.merged, false)) merged.push_back(&message);
    }
    if (merged.empty() || encoded_bits(data_) <= room_) return;
    for (Message* message : merged) message->merged = true;
}

bool Packer::may_hold(std::size_t bits) const {
    return data_.list.messages.size() < most_messages && (refusals_ < most_refusals || used_ + bits <= room_);
}

bool Packer::still_fits() {
    const std::size_t bits = encoded_bits(data_);
    if (bits <= room_) used_ = bits;
    return bits <= room_;
}

}  // namespace punctual::mesh

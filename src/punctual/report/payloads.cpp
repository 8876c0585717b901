#include "punctual/report/payloads.hpp"

#include <utility>

namespace punctual::report {

// Places follow the order of the hashes, so that growing goes through both tables page by page.
std::size_t Payloads::find(std::uint32_t hash, const auto& wanted) const {
    for (std::size_t place = hash * slots_.size() >> 32;; place = (place + 1) % slots_.size()) {
        const Slot slot = slots_[place];
        if (slot.hash == 0 || (slot.hash == hash && wanted(slot.id))) return place;
    }
}

PayloadId Payloads::id_of(ByteView payload) {
    const std::string bytes(payload.begin(), payload.end());
    const auto hash = static_cast<std::uint32_t>(std::hash<std::string>{}(bytes) | 1);
    const std::size_t place = find(hash, [&](PayloadId id) { return bytes_of(id) == bytes; });
    if (slots_[place].hash != 0) return slots_[place].id;
    const auto id = static_cast<PayloadId>(size());
    slots_.edit(place) = {hash, id};
    for (const char byte : bytes) bytes_.push_back(byte);
    starts_.push_back(bytes_.size());
    if (2 * size() > slots_.size()) grow();
    return id;
}

std::string Payloads::bytes_of(PayloadId id) const {
    std::string bytes;
    for (std::size_t i = starts_[id], end = starts_[id + 1]; i < end; ++i) bytes += bytes_[i];
    return bytes;
}

void Payloads::grow() {
    const PagedVector<Slot> old = std::exchange(slots_, PagedVector<Slot>(2 * slots_.size()));
    for (const Slot slot : old) {
        if (slot.hash != 0) slots_.edit(find(slot.hash, [](PayloadId /*id*/) { return false; })) = slot;
    }
}

}  // namespace punctual::report

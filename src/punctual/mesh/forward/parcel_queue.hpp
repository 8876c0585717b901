#pragma once

#include <vector>

#include "punctual/mesh/access/slot.hpp"
#include "punctual/mesh/forward/packing.hpp"
#include "punctual/mesh/forward/queue.hpp"

namespace punctual::mesh {

/// The parcels that wait for a planned slot. They take the room that promised messages leave.
class ParcelQueue {
public:
    struct Held {
        Parcel parcel;
        Instant since;
        Instant until;
        std::size_t bits = 0;
        std::uint8_t radio = Queued::waiting;
        int tries = 0;

        [[nodiscard]] bool may_take(const LinkState& link) const;
    };

    explicit ParcelQueue(std::size_t capacity) : capacity_(capacity) {}

    /// False if the parcel must contend: the queue is full, or no link works and has a slot that is long enough.
    bool push(Instant now, const Parcel& parcel, std::span<const LinkState> links, const Timing& timing);
    void pack(const Slot& slot, Packer& packer);
    void finish(std::size_t radio, bool delivered);
    /// One that has had its time or its tries.
    std::optional<Parcel> take_failed(Instant now);

    [[nodiscard]] std::span<const Held> items() const { return items_; }
    [[nodiscard]] Instant next_wakeup() const;

private:
    std::size_t capacity_;
    std::vector<Held> items_;
};

}  // namespace punctual::mesh

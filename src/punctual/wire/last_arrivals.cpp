#include "punctual/wire/last_arrivals.hpp"

namespace punctual::wire {

bool LastArrival::supersedes(const LastArrival& other) const {
    if (serial == other.serial && payload == other.payload) return other.is_copy && !is_copy;
    // Serials go back with a device's boot counter, so they decide only where the times can't.
    // A copy is dated as it is read, and may have lain in a socket for any time.
    const LastArrival& seems_later = sent_after > other.sent_after ? *this : other;
    if (!seems_later.is_copy && abs(sent_after - other.sent_after) > longest_way_to_a_copy)
        return sent_after > other.sent_after;
    return serial > other.serial;
}

}  // namespace punctual::wire

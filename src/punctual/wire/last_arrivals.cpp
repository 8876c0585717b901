#include "punctual/wire/last_arrivals.hpp"

namespace punctual::wire {

bool LastArrival::supersedes(const LastArrival& other) const {
    if (serial == other.serial && payload == other.payload) return other.is_copy && !is_copy;
    // Serials go back with a device's boot counter, so they decide only where the times can't.
    if (abs(sent_after - other.sent_after) > longest_way_to_a_copy) return sent_after > other.sent_after;
    return serial > other.serial;
}

}  // namespace punctual::wire

#pragma once

#include <utility>
#include <vector>

#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {

/// Remembers the messages that a node has taken in lately. A newer one may push an older out, and then a copy of
/// that gets past: the hand-over has the last word on duplicates.
class SeenMessages {
public:
    explicit SeenMessages(std::size_t capacity) : slots_(capacity) {}

    /// False if it had been seen. A message is remembered only while a copy could be alive, because the heartbeats of
    /// an idle flow repeat after some minutes.
    bool add(Instant now, const Message& message) {
        const Slot old = std::exchange(slot(message), {key(message), message.expires + late_life});
        return old.key != key(message) || now > old.until;
    }
    void forget(const Message& message) { slot(message) = {}; }

private:
    struct Slot {
        std::uint64_t key = 0;
        Instant until = Instant::min();
    };

    /// A bundle of receipts that its valve repeats differs from the first only in being `urgent`.
    static std::uint64_t key(const Message& message) {
        return std::uint64_t{message.tag} << 32 | std::uint64_t{number(message.flow)} << 16 |
               (message.urgent ? serial_block : 0) | message.serial % serial_page;
    }
    Slot& slot(const Message& message) { return slots_[message.tag % slots_.size()]; }

    std::vector<Slot> slots_;
};

}  // namespace punctual::mesh

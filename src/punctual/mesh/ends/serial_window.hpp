#pragma once

#include <algorithm>
#include <optional>

#include "punctual/mesh/frame/message_key.hpp"

namespace punctual::mesh {

/// So many serials that end in a message's bits are acceptable, and each gives a forger one chance in 2^32.
inline constexpr Serial tries_a_message = 8;
/// Gateways tell each other when a sensor's serials have risen by this many. The rest of the window of a brief reading
/// is for the time that this takes, and for the readings that are lost while their gateway fails.
inline constexpr Serial serial_stride = 32;

/// The serial of a message that goes up, if it is one that a gateway expects. `latest` is the highest that it knows.
inline std::optional<Serial> expected_serial(const Message& message, const Contents& contents, Serial latest) {
    const Serial span = message.serial_span();
    // A valve that has had no command since it started is at serial 0, however far its controller is.
    const bool may_be_zero = message.kind == Kind::proof && message.serial == 0;
    if (may_be_zero && contents.is_of(0)) return 0;
    const Serial lowest = latest - std::min(latest, message.brief ? most_overtakers : serial_block);
    const Serial pages = tries_a_message - (may_be_zero ? 1 : 0);
    const std::optional<Serial> serial = contents.serial_from(lowest);
    return serial && *serial - lowest < pages * span && *serial % span == message.serial ? serial : std::nullopt;
}

/// Whether the contents look like those of a true message of the flow, even if it is too far ahead to be taken.
inline bool is_plausible(const Contents& contents, Serial latest) {
    const Serial lowest = latest - std::min(latest, serial_block);
    return contents.serial_from(lowest).value_or(lowest + Contents::traces) - lowest < tries_a_message * serial_block;
}

}  // namespace punctual::mesh

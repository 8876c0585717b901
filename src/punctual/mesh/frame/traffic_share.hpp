#pragma once

#include <algorithm>

#include "punctual/mesh/frame/message_list.hpp"

namespace punctual::mesh {

/// `Transmission::traffic_share` of a frame that holds these messages, and `other_bits` of parcels.
inline float traffic_share(const Messages& messages, std::size_t other_bits = 0) {
    // A late reading goes on only as a proof of life.
    const auto is_traffic = [](const Message& message) {
        return message.kind != Kind::proof && message.kind != Kind::late_reading;
    };
    if (messages.empty()) return 0;
    if (other_bits == 0 && std::ranges::all_of(messages, is_traffic)) return 1;
    std::size_t traffic_bits = 0;
    for (const Message& message : messages)
        (is_traffic(message) ? traffic_bits : other_bits) += encoded_bits(message, &message);
    return static_cast<float>(traffic_bits) / static_cast<float>(traffic_bits + other_bits);
}

}  // namespace punctual::mesh

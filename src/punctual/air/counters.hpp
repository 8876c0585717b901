#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual {

/// What became of one unicast frame on the air, at the radio that it was meant for.
enum class TryFate : std::uint8_t {
    succeeded,  ///< It arrived, and so did its acknowledgement if it asked for one.
    receiver_off,
    receiver_sending,
    receiver_turning,
    other_channel,
    locked_on_other,
    too_weak,
    bit_errors,
    receiver_left,  ///< The receiver locked on, then retuned or began to send.
    dropped,        ///< By a `loss` event, a measured link's delivery ratio, or full receive buffers.
    ack_lost,
    count
};

std::string_view name(TryFate fate);

using TryFates = std::array<std::uint64_t, number(TryFate::count)>;

/// Totals since the cold start. Subtract an earlier copy to cover a span. No device can see these.
struct AirCounters {
    std::uint64_t frames = 0;  ///< Without acknowledgements.
    std::uint64_t acks = 0;
    std::uint64_t message_frames = 0;  ///< Those of `frames` that carried a message.
    Duration message_airtime{};        ///< Of frames that carried a message, and of their acknowledgements.
    Duration control_airtime{};        ///< Of all other frames, and of their acknowledgements.
    Duration traffic_airtime{};        ///< The part of both that is due to readings, commands and receipts.
    std::uint64_t message_bytes = 0;
    std::uint64_t piggybacked_bytes = 0;  ///< The rest of those frames' bodies, and their acknowledgements' bodies.
    std::uint64_t control_bytes = 0;      ///< The bodies of all other frames and of their acknowledgements.
    std::uint64_t assessments = 0;
    std::uint64_t busy_assessments = 0;
    std::uint64_t access_failures = 0;  ///< Transmissions that ended as `channel_busy`.
    TryFates to_gateways{};
    TryFates to_devices{};

    [[nodiscard]] double control_airtime_share() const;
    /// Proofs of life, reports, grants, beacons, and all else that is no traffic.
    [[nodiscard]] double upkeep_airtime_share() const;
};

AirCounters operator-(AirCounters later, const AirCounters& earlier);

}  // namespace punctual

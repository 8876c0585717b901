#pragma once

#include <optional>
#include <variant>

#include "punctual/mesh/frame/frame_kind.hpp"
#include "punctual/mesh/join/crystals.hpp"
#include "punctual/mesh/join/joining.hpp"
#include "punctual/mesh/join/rank.hpp"
#include "punctual/mesh/join/timetable.hpp"

// The frames that go under the join key. Each ends with a CMAC tag over its addresses and its body.
namespace punctual::mesh {

struct GatewayRadios {
    RadioGroup group{};
    std::uint8_t count = 1;

    bool operator==(const GatewayRadios&) const = default;
};

/// A random number in a call. A beacon that repeats it was sent after the call, and so is no recording.
enum class Challenge : std::uint32_t {};
inline constexpr std::size_t challenge_bits = 24;

/// When a node's time left a gateway, in steps of `stamp_cycles`. Only gateways raise it, so a time that goes round a
/// loop of devices is seen to be dead.
using Stamp = std::int64_t;
inline constexpr int stamp_cycles = 16;
Stamp stamp_at(NetworkTime time, const Timing& timing);

/// Whether a beacon can state it.
bool is_in_range(NetworkTime time, const Timing& timing);

struct Beacon {
    Epoch epoch{};
    PlantSize size{};
    NetworkTime sent_at;       ///< Its first bit, on a whole tick.
    Stamp stamp = 0;           ///< One that is over nine minutes old arrives as that old.
    Rank rank = no_rank;       ///< With `no_rank` it offers neither time nor a way up.
    bool is_minority = false;  ///< Its epoch has under half of the listed gateways, and so can promise nothing.
    CrystalReading crystal;
    std::optional<GatewayRadios> gateway;
    std::optional<Challenge> answers;
    ClockStatement statement;  ///< Covers all the rest.
    SealedNotice notice;       ///< For a while after a change of plan, for neighbours that have missed it.
    std::optional<Tuning> tuning;

    bool operator==(const Beacon&) const = default;
};
/// The longest body of a survey's scheduled beacons.
inline constexpr std::size_t survey_beacon_bytes = 20;
inline constexpr std::size_t most_beacon_bytes = 38;
/// What a tuning adds to those once it has started. Until then it is twice as long.
inline constexpr std::size_t tuning_bytes = 4;

/// Asks for a beacon at once, on the same channel.
struct Call {
    Challenge challenge{};
    /// In one of the caller's planned windows instead. A relay's windows cut off most frames that begin outside them.
    bool in_window = false;
    std::optional<Channel> answer_on;  ///< Another channel, on which the caller wants to measure the link.

    bool operator==(const Call&) const = default;
};

/// Asks its receiver to open a window for a frame of parcels, `knock_delay` after this one's first bit. A relay's
/// planned windows cut off any long frame that has begun outside a window, but this one is short enough to pass between
/// them.
struct Knock {
    bool operator==(const Knock&) const = default;
};
inline constexpr std::size_t knock_bytes = 1 + tag_bytes;
Duration knock_delay(const Timing& timing);

inline constexpr std::size_t most_frame_parcels = 5;

/// Parcels for one next hop, of `most_parcel_bytes` in all.
struct ParcelFrame {
    Rank rank = no_rank;  ///< Its sender's.
    Few<Parcel, most_frame_parcels> parcels;

    bool operator==(const ParcelFrame&) const = default;
};

/// The length of the body that holds parcels of this many bits.
constexpr std::size_t parcel_frame_bytes(std::size_t parcel_bits) {
    return bytes_for(frame_kind_bits + 1 + rank_bits + parcel_bits) + tag_bytes;
}
static_assert(parcel_frame_bytes(byte_bits * most_parcel_bytes) <= max_body_bytes);

/// What the acknowledgements of a node without a plan say.
struct RelayState {
    Rank rank = no_rank;
    std::uint8_t queued = 0;
    bool refuses = false;  ///< It has no room for the frame that it acknowledges.

    bool operator==(const RelayState&) const = default;
};
inline constexpr std::size_t relay_state_bytes = 5;

using JoinFrame = std::variant<Beacon, Call, Knock, ParcelFrame>;

class JoinCodec {
public:
    JoinCodec(const Key& join_key, const Timing& timing) : key_(join_key), timing_(timing) {}

    /// Fills in the body of a frame that has its addresses.
    void seal(const JoinFrame& contents, Frame& frame) const;
    /// Nothing if it is malformed, damaged or forged.
    [[nodiscard]] std::optional<JoinFrame> open(const Frame& frame) const;
    /// What a beacon's statement covers.
    [[nodiscard]] FrameBody before_statement(const Beacon& beacon) const;
    /// Adds the tag to a body.
    void append_tag(Frame& frame) const;

    [[nodiscard]] AckBody seal_ack(Address sender, const RelayState& state) const;
    /// Nothing for the data plane's acknowledgements too.
    [[nodiscard]] std::optional<RelayState> open_ack(Address sender, const AckBody& body) const;

private:
    [[nodiscard]] Tag tag(Address source, Address destination, ByteView body) const;
    [[nodiscard]] std::optional<Beacon> take_beacon(BitReader& in) const;

    CmacKey key_;
    Timing timing_;
};

}  // namespace punctual::mesh

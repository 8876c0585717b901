#pragma once

#include "punctual/radio/radio.hpp"
#include "punctual/wire/core_fields.hpp"
#include "punctual/wire/peer_clock.hpp"

// What a host and its radios say to each other: radio.hpp, as messages on one link. See docs/formats.md.
// Every instant but a clock beat's is on the receiver's clock, and is the earliest that it can be there.
namespace punctual::host {

inline constexpr std::uint8_t radio_protocol_version = 2;

/// A host with a clock of its own is taken to have lost power when no beat has come from it for this long.
inline constexpr Duration radio_silence_limit = 500ms;

/// The host's first message, which powers its radios, and takes them from any other host. They lose power when the
/// link ends.
struct Attach {
    std::uint8_t version = radio_protocol_version;
    Address address{};
    bool shares_clock = false;  ///< If not, both ends send clock beats.
    static auto fields(auto& self) { return std::tie(self.version, self.address, self.shares_clock); }
};

/// A host may begin with this instead, and attach later. It can exchange clock beats meanwhile, while another host
/// still has the radios.
struct Approach {
    Attach as;
    static auto fields(auto& self) { return std::tie(self.as); }
};

struct Listen {
    Channel channel = 11;
    static auto fields(auto& self) { return std::tie(self.channel); }
};
struct SetOverhearing {
    bool all_frames = false;
    static auto fields(auto& self) { return std::tie(self.all_frames); }
};
struct JoinGroup {
    std::optional<Address> group;
    static auto fields(auto& self) { return std::tie(self.group); }
};
struct LoadAck {
    AckBody body;
    float power_dbm = 0;
    bool operator==(const LoadAck&) const = default;
    static auto fields(auto& self) { return std::tie(self.body, self.power_dbm); }
};
struct LoadKey {
    Key key{};
    static auto fields(auto& self) { return std::tie(self.key); }
};
struct Cancel {};
struct MeasureEnergy {
    Channel channel = 11;
    static auto fields(auto& self) { return std::tie(self.channel); }
};

struct RadioCommand {
    std::uint8_t radio = 0;
    std::variant<Listen, SetOverhearing, JoinGroup, LoadAck, LoadKey, Transmission, Cancel, MeasureEnergy,
                 ReceiveWindow, WindowTable>
        what;
    static auto fields(auto& self) { return std::tie(self.radio, self.what); }
};

struct Energy {
    Channel channel = 11;
    float dbm = 0;
    static auto fields(auto& self) { return std::tie(self.channel, self.dbm); }
};

struct RadioEvent {
    std::uint8_t radio = 0;
    Instant at;  ///< When it happened, so that the host can measure how late it hears.
    std::variant<Reception, TransmitResult, Energy, WindowFailure> what;
    static auto fields(auto& self) { return std::tie(self.radio, self.at, self.what); }
};

/// The radio's last message on a link that it gives up.
struct Refusal {
    std::string reason;
    static auto fields(auto& self) { return std::tie(self.reason); }
};

using ToRadio = std::variant<Attach, ClockBeat, RadioCommand, Approach>;
using ToHost = std::variant<Refusal, ClockBeat, RadioEvent>;

}  // namespace punctual::host

namespace punctual {

template <>
inline constexpr TransmitResult::Outcome last_value<TransmitResult::Outcome> = TransmitResult::Outcome::too_late;
template <>
inline constexpr WindowFailure::Cause last_value<WindowFailure::Cause> = WindowFailure::Cause::no_room;

template <>
struct Fields<Frame> {
    static auto of(auto& self) {
        auto& [source, destination, sequence, body] = self;
        return std::tie(source, destination, sequence, body);
    }
};

template <>
struct Fields<Csma> {
    static auto of(auto& self) {
        auto& [min_exponent, max_exponent, backoffs, busy_dbm, listen_meanwhile] = self;
        return std::tie(min_exponent, max_exponent, backoffs, busy_dbm, listen_meanwhile);
    }
};

template <>
struct Fields<Seal> {
    static auto of(auto& self) {
        auto& [stamp_base, nonce] = self;
        return std::tie(stamp_base, nonce);
    }
};

template <>
struct Fields<Transmission> {
    static auto of(auto& self) {
        auto& [frame, channel, power_dbm, wants_ack, retries, at, csma, seal, message_bytes, traffic_share] = self;
        return std::tie(frame, channel, power_dbm, wants_ack, retries, at, csma, seal, message_bytes);
    }
};

template <>
struct Fields<TransmitResult> {
    static auto of(auto& self) {
        auto& [outcome, transmissions, started_at, ack_body, ack_rssi_dbm] = self;
        return std::tie(outcome, transmissions, started_at, ack_body, ack_rssi_dbm);
    }
};

template <>
struct Fields<ReceiveWindow> {
    static auto of(auto& self) {
        auto& [channel, from, length, id] = self;
        return std::tie(channel, from, length, id);
    }
};

template <>
struct Fields<WindowTable::Window> {
    static auto of(auto& self) {
        auto& [channel, offset, length] = self;
        return std::tie(channel, offset, length);
    }
};

template <>
struct Fields<WindowTable> {
    static auto of(auto& self) {
        auto& [from, period, windows] = self;
        return std::tie(from, period, windows);
    }
};

template <>
struct Fields<WindowFailure> {
    static auto of(auto& self) {
        auto& [id, cause] = self;
        return std::tie(id, cause);
    }
};

template <>
struct Fields<Reception> {
    static auto of(auto& self) {
        auto& [frame, channel, rssi_dbm, started_at] = self;
        return std::tie(frame, channel, rssi_dbm, started_at);
    }
};

}  // namespace punctual

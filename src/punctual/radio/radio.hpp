#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "punctual/core/bytes.hpp"
#include "punctual/core/crypto.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

// The boundary between a host and its IEEE 802.15.4 radio: no more than a real chip offers.
// Every instant here is on the host's own clock.
namespace punctual {

/// 11 to 26.
using Channel = std::uint8_t;

inline constexpr std::size_t max_frame_bytes = 127;
inline constexpr std::size_t mac_overhead_bytes = 11;  ///< Header and FCS.
inline constexpr std::size_t preamble_bytes = 6;
inline constexpr std::size_t max_body_bytes = max_frame_bytes - mac_overhead_bytes;
inline constexpr std::size_t max_ack_body_bytes = 16;

using FrameBody = Bytes<max_body_bytes>;
using AckBody = Bytes<max_ack_body_bytes>;

/// What a host knows of its own hardware.
struct Hardware {
    double bitrate_kbps = 250;
    std::vector<Channel> channels{11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26};
    double tx_power_dbm = 0;
    double sensitivity_dbm = -97;  ///< From the data sheet: the weakest frame that the radio locks onto.
    std::size_t queue_messages = 64;
    std::size_t neighbours = 32;
    double clock_ppm = 40;
};

struct Frame {
    Address source{};
    Address destination{};
    std::uint8_t sequence = 0;
    FrameBody body;
};

/// Unslotted CSMA/CA.
struct Csma {
    std::uint8_t min_exponent = 3;
    std::uint8_t max_exponent = 5;
    std::uint8_t backoffs = 4;  ///< Busy assessments that are followed by another try.
    float busy_dbm = -85;       ///< No lower than -95.
    /// Back off on the listening channel, and retune only for each assessment. A frame for this radio that
    /// is being received or acknowledged then is finished first.
    bool listen_meanwhile = false;
};

/// Asks the radio to stamp and tag the frame as it goes on the air: see seal.hpp.
/// A second stamp under the same nonce would be a reuse, so a sealed frame has no retries.
struct Seal {
    Instant stamp_base;
    Nonce nonce{};
};

struct Transmission {
    Frame frame;
    Channel channel = 11;
    float power_dbm = 0;  ///< Held to the hardware's most.
    bool wants_ack = false;
    std::uint8_t retries = 0;
    /// Without CSMA, the first bit: exactly then, or the outcome is `too_late`. With CSMA, the start of the backoff.
    /// Default: as soon as may be, which is also when retries go.
    std::optional<Instant> at;
    std::optional<Csma> csma;
    std::optional<Seal> seal;
    /// For the report alone: how many of the body's bytes belong to readings and commands, with their own
    /// headers and tags. A frame with none counts as control air time, and so does its acknowledgement.
    std::uint8_t message_bytes = 0;
    /// For the simulator's report alone: the share of the frame's contents that is readings, commands and receipts.
    /// The rest of its air time, and of its acknowledgement's, counts as upkeep.
    float traffic_share = 0;
};

struct TransmitResult {
    enum class Outcome : std::uint8_t { sent, acknowledged, no_ack, channel_busy, cancelled, too_late };
    Outcome outcome = Outcome::sent;
    std::uint8_t transmissions = 0;  ///< How often the frame went on the air.
    Instant started_at;              ///< The first bit of the last of those.
    AckBody ack_body;
    float ack_rssi_dbm = 0;  ///< Like `Reception::rssi_dbm`.
};

struct Reception {
    Frame frame;
    Channel channel = 11;
    float rssi_dbm = 0;  ///< The mean of all power during the frame, noise and interference too, in whole dB.
    Instant started_at;  ///< Its first bit.
};

/// Windows that a radio has been given and has not yet begun to turn for.
inline constexpr std::size_t most_pending_windows = 2;
/// How far ahead a window or a timed frame may be, and how long a window.
inline constexpr Duration furthest_order = 24h;

/// An order to hear the frames whose first bit comes in [from, from + length).
struct ReceiveWindow {
    Channel channel = 11;
    Instant from;
    Duration length{};
    std::uint8_t id = 0;  ///< The host's own, to know a failure by.
};

inline constexpr std::size_t most_repeating_windows = 64;
inline constexpr Duration shortest_table_period = 1ms;

/// Receive windows that repeat without end, so that a host need not wake for each.
struct WindowTable {
    struct Window {
        Channel channel = 11;
        Duration offset{};  ///< From each period's start: at least 0, and under one period.
        Duration length{};  ///< It may overlap the next window, and reach into the next period.
    };

    /// When period 0 starts. It may be in the past, or up to `furthest_order` ahead. No window comes before it.
    Instant from;
    /// From `shortest_table_period` to `furthest_order`. It is finer than a Duration because its error adds up:
    /// 1 us in 33 ms would be 30 ppm.
    std::chrono::nanoseconds period{};
    /// Sorted by offset, and at most `most_repeating_windows`. With none there is no table, and the rest is ignored.
    std::vector<Window> windows;

    [[nodiscard]] Instant period_start(std::int64_t count) const {
        return from + std::chrono::floor<Duration>(count * period);
    }
    /// The last period that has started by `time`, or 0 if none has.
    [[nodiscard]] std::int64_t period_at(Instant time) const {
        return std::max<std::int64_t>((time - from + 1us - 1ns) / period, 0);
    }
};

struct WindowFailure {
    enum class Cause : std::uint8_t {
        too_late,  ///< The order reached the radio after `from`.
        no_room,   ///< `most_pending_windows` were pending.
    };
    std::uint8_t id = 0;
    Cause cause = Cause::too_late;
};

/// What a host may ask. No call is answered before it returns: answers come later, through RadioHost.
/// A radio that has just got power is deaf until the first `listen` or window.
///
/// Where two things want the radio, the one higher in this list has it. Times are those at 250 kbit/s.
///
/// 1. Its own frame or acknowledgement, from the turn to send (192 us before the first bit) to the last bit, and then
///    the wait for that frame's acknowledgement. Only `cancel` in the turn cuts this short. A window opens late, for
///    what is left of it.
/// 2. A timed frame without CSMA. Its turn drops a frame that is being received, in a window too. A frame whose
///    acknowledgement would not be over by that turn reaches the host unacknowledged. The outcome is `too_late`, at
///    once, if the order comes under 192 us before `at`, if an acknowledgement already under way would outlast the
///    turn, or if `at` is within the interframe space (640 us) after the radio's last frame or its acknowledgement.
/// 3. An acknowledgement that is due, in a window too.
/// 4. A frame with neither a time nor CSMA, such as the answer to a poll. It drops a frame that is being received.
///    After it or a timed frame, the radio goes back to a window that is still open.
/// 5. A frame that began in a window, even past the window's end and the next one's start. One that is not for this
///    radio holds it only until its destination is in, 416 us after its first bit.
/// 6. A window. The radio turns 192 us before `from`, even if it is on that channel already. That drops any other frame
///    that it is receiving, and ends an earlier window. An order that comes during those 192 us opens that much later.
///    A window stays open for more frames until its end, and the way back to another channel takes 192 us.
/// 7. CSMA and `measure_energy`. A backoff runs on through a window, but the assessment waits until no window is open,
///    and one that a window interrupts is made again. The radio does not look ahead: a frame that is cleared just
///    before a window goes, and covers it. To prevent that, bound the backoff or `cancel` in time.
/// 8. The channel of `listen`.
class Radio {
public:
    virtual ~Radio() = default;
    /// The channel to listen on whenever the radio has nothing else to do. This ends a window that the radio has
    /// turned for, and leaves those that are pending.
    virtual void listen(Channel channel) = 0;
    /// Windows may be given in any order, and at any time. Only a failure is answered, by `on_window_failed`.
    virtual void open_window(const ReceiveWindow& window) = 0;
    /// Replaces the last table when the order reaches the radio, and is never answered. Each of the table's windows
    /// then acts as if `open_window` had ordered it in time. Between windows the radio is on its `listen` channel, or
    /// deaf if it has none.
    ///
    /// - A load leaves the open window open and drops no frame that is being received. If it comes after the turn for
    ///   one of its windows, that one opens for what is left of it, unless the last table had opened it already. So a
    ///   host may load a shifted table at any moment, and loses no window that both tables have.
    /// - Single windows work beside the table, which takes none of their `most_pending_windows` places. The window that
    ///   turns later ends the other, which does not resume. If both turn at once, the single one has the radio.
    /// - `listen` ends the open window and leaves the table running.
    /// - The table runs on while the host is paused. A loss of power clears it.
    virtual void load_windows(const WindowTable& table) = 0;
    virtual void set_overhearing(bool all_frames) = 0;
    virtual void join_group(std::optional<Address> group) = 0;
    /// What later acknowledgements carry, and their power. An empty body gives the 5-byte form.
    virtual void load_ack(const AckBody& body, float power_dbm) = 0;
    virtual void load_key(const Key& key) = 0;
    /// One at a time, timed or not; each is answered by exactly one `on_transmit_done`.
    virtual void transmit(const Transmission& transmission) = 0;
    /// Ends the transmission as `cancelled` if its frame is not yet on the air.
    virtual void cancel() = 0;
    /// Answered by `on_energy`. Not while a transmission is under way. One that is ordered meanwhile waits for
    /// the answer, even if it is timed.
    virtual void measure_energy(Channel channel) = 0;
    /// The most by which, just now, a timed frame's first bit can be earlier than `Transmission::at`, and a received
    /// frame's first bit later than `Reception::started_at`. It is zero for a host that shares its radio's clock.
    [[nodiscard]] virtual Duration time_doubt() const { return {}; }
    /// From now on those times, and windows', are as near as can be, where otherwise they are never late. Slots that
    /// are placed from received frames need that, or each hop would be further ahead. `time_doubt` still holds.
    virtual void centre_times() {}
};

/// What a driver calls on a device or gateway. `radio` counts the host's radios from 0. `now` never goes back.
/// After every call into the host, these or any other, the driver asks for `next_wakeup` again.
class RadioHost {
public:
    virtual ~RadioHost() = default;
    virtual void on_frame(Instant now, std::size_t radio, const Reception& reception) = 0;
    virtual void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) = 0;
    /// The mean of all power over 128 us, noise too, in whole dB.
    virtual void on_energy(Instant now, std::size_t radio, Channel channel, float dbm) = 0;
    /// Only a host that opens windows needs this.
    virtual void on_window_failed(Instant /*now*/, std::size_t /*radio*/, const WindowFailure& /*failure*/) {}
    virtual void on_wakeup(Instant now) = 0;
    [[nodiscard]] virtual Instant next_wakeup() const = 0;
};

}  // namespace punctual

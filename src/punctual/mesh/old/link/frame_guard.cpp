#include "punctual/mesh/old/link/frame_guard.hpp"

#include <algorithm>

#include "punctual/core/random.hpp"

namespace punctual::mesh::old {
namespace {

constexpr int counter_block_bits = 16;
constexpr std::uint32_t epoch_mask = 0xffffff;

constexpr Duration clock_unit = 4ms;
/// A frame is refused if its idea of the receiver's clock is further out than this.
constexpr Duration most_clock_error = 1500ms;
constexpr Duration replay_window = 2 * most_clock_error + 100ms;
/// More senders than a radio can receive from within that window. Past it, new senders are refused.
constexpr std::size_t most_recent_senders = 4096;
/// Half of what a receiver can follow, in case the last acknowledgement was another frame's.
constexpr std::uint32_t most_frames_unseen = 127;
constexpr Duration longest_unseen = replay_window / 2;

constexpr std::size_t ack_tag_bytes = 3;
constexpr Tag ack_tag_mask = (Tag{1} << (8 * ack_tag_bytes)) - 1;

/// The epoch and clock are the receiver's, or for a broadcast the sender's. They keep the nonce new even when the
/// counter comes round again.
Nonce make_nonce(const Frame& frame, std::uint32_t counter, std::uint32_t epoch, std::int64_t clock) {
    Bytes<std::tuple_size_v<Nonce>> bytes;
    put_uint(bytes, number(frame.source), 2);
    put_uint(bytes, counter, 4);
    put_uint(bytes, epoch, 3);
    put_uint(bytes, static_cast<std::uint64_t>(clock) << 1 | (frame.destination == broadcast ? 1 : 0), 4);
    Nonce nonce{};
    std::copy(bytes.begin(), bytes.end(), nonce.begin());
    return nonce;
}

/// The number nearest to `expected` that ends in these bits.
std::int64_t nearest(std::int64_t expected, std::int64_t ending, int width) {
    const std::int64_t half = std::int64_t{1} << (width - 1);
    return expected + ((ending - expected + half) & (2 * half - 1)) - half;
}

}  // namespace

Duration first_uptime(std::uint64_t random_seed) {
    constexpr auto clock_turn_s = static_cast<std::uint32_t>(clock_unit * (std::int64_t{1} << 31) / 1s);
    return 1s * Random(~random_seed).below(clock_turn_s);
}

FrameGuard::FrameGuard(Instant began, Address self, const DeviceKeys& keys, Blocks& blocks)
    : self_(self), blocks_(blocks), lifetime_{.began = began}, frame_key_(keys.frame), ack_key_(keys.ack) {
    begin_epoch();
}

void FrameGuard::begin_epoch() {
    lifetime_.epoch = static_cast<std::uint32_t>(blocks_.first()) & epoch_mask;
    counter_ = blocks_.first() << counter_block_bits;
}

bool FrameGuard::follows_closely(Instant now, Taken taken) const {
    return taken.at > now - longest_unseen && static_cast<std::uint32_t>(counter_) - taken.counter < most_frames_unseen;
}

void FrameGuard::seal(Instant now, Packet& packet, const Lifetime* receiver, Transmission& transmission) {
    blocks_.enter(++counter_ >> counter_block_bits);
    const Duration uptime = receiver != nullptr ? receiver->least_uptime(now) : packet.hello->uptime;
    const std::int64_t clock = uptime / clock_unit;
    packet.counter = static_cast<std::uint32_t>(counter_);
    packet.clock = static_cast<std::uint16_t>(clock & ((1 << clock_bits) - 1));
    Frame& frame = transmission.frame;
    frame.source = self_;
    // The stamp counts from the instant that the clock or the hello stands for, so nothing is lost to their steps.
    const Instant base = packet.hello ? lifetime_.began + packet.hello->uptime : now - uptime % clock_unit;
    encode(packet, base, frame);
    const std::uint32_t epoch = (receiver != nullptr ? *receiver : lifetime_).epoch;
    transmission.seal = Seal{.stamp_base = base, .nonce = make_nonce(frame, packet.counter, epoch, clock)};
}

std::optional<FrameGuard::Opened> FrameGuard::open(Instant now, const Reception& reception, Packet& packet,
                                                   const std::function<const Lifetime*(Address)>& life_of) {
    const Frame& frame = reception.frame;
    if (frame.source == self_ || !decode(frame, reception.started_at, packet)) return std::nullopt;
    if (frame.destination == broadcast) {
        // Nothing ties a broadcast to the present, so it may carry only hints.
        if (!packet.hello || !packet.messages.empty() || !packet.offers.empty()) return std::nullopt;
        const Nonce nonce = make_nonce(frame, packet.counter, packet.hello->epoch, packet.hello->uptime / clock_unit);
        const std::optional<Duration> waited = open_seal(frame, frame_key_, nonce);
        return waited ? std::optional(Opened{reception.started_at - *waited}) : std::nullopt;
    }
    if (packet.short_counter) {
        const auto last = std::ranges::find(recent_senders_, frame.source, &Sender::address);
        if (last == recent_senders_.end()) return std::nullopt;
        packet.counter = last->counter + static_cast<std::uint8_t>(frame.sequence - last->counter);
    }
    const Lifetime* life = !packet.is_for_senders_life() ? &lifetime_ : life_of ? life_of(frame.source) : nullptr;
    if (life == nullptr) return std::nullopt;
    const std::int64_t clock = nearest((reception.started_at - life->began) / clock_unit, packet.clock, clock_bits);
    const std::optional<Duration> waited =
        open_seal(frame, frame_key_, make_nonce(frame, packet.counter, life->epoch, clock));
    if (!waited || frame.destination != self_) return std::nullopt;
    const Instant built_at = reception.started_at - *waited;
    const Duration lateness = built_at - (life->began + clock * clock_unit);
    if (abs(lateness) > most_clock_error || !is_new(now, frame.source, packet.counter)) return std::nullopt;
    // Both clocks were read to the microsecond. Nothing tells a frame that was held up from a sender that lags.
    packet.lag = std::max(lateness, 0us);
    const Duration age = *waited + 2us + packet.lag;
    for (Message& message : packet.messages) message.expires -= age;
    return Opened{.built_at = built_at, .clock_error = packet.is_for_senders_life() ? 0us : abs(lateness)};
}

bool FrameGuard::looks_new(const Reception& reception, const Packet& packet) const {
    const std::int64_t clock = (reception.started_at - lifetime_.began) / clock_unit;
    const auto last = std::ranges::find(recent_senders_, reception.frame.source, &Sender::address);
    return abs((nearest(clock, packet.clock, clock_bits) - clock) * clock_unit) <= longest_stamp &&
           (last == recent_senders_.end() || static_cast<std::uint8_t>(last->counter) != reception.frame.sequence);
}

bool FrameGuard::is_new(Instant now, Address sender, std::uint32_t counter) {
    auto entry = std::ranges::find(recent_senders_, sender, &Sender::address);
    if (entry == recent_senders_.end()) {
        std::erase_if(recent_senders_, [&](const Sender& old) { return now - old.heard_at > replay_window; });
        if (recent_senders_.size() == most_recent_senders) return false;
        entry = recent_senders_.emplace(recent_senders_.end());
    } else if (now - entry->heard_at <= replay_window && !counter_after(counter, entry->counter)) {
        return false;
    }
    *entry = {.address = sender, .counter = counter, .heard_at = now};
    return true;
}

Tag FrameGuard::ack_tag(Address sender, std::uint32_t epoch, std::int64_t second, ByteView state) const {
    Bytes<max_ack_body_bytes + 9> covered(state.begin(), state.end());
    put_uint(covered, number(sender), 2);
    put_uint(covered, epoch, 3);
    put_uint(covered, static_cast<std::uint64_t>(second), 4);
    return ack_key_.tag(view(covered)) & ack_tag_mask;
}

AckBody FrameGuard::make_ack(Instant now, const Ack& ack) const {
    const std::int64_t second = lifetime_.seconds(now);
    AckBody body = encode(ack, second);
    put_uint(body, ack_tag(self_, lifetime_.epoch, second, view(body)), ack_tag_bytes);
    return body;
}

std::optional<Ack> FrameGuard::open_ack(Instant now, Address sender, const Lifetime& lifetime,
                                        const AckBody& body) const {
    if (body.size() < ack_tag_bytes) return std::nullopt;
    ByteReader reader(view(body));
    const ByteView state = reader.take(body.size() - ack_tag_bytes);
    std::int64_t second = 0;
    const std::optional<Ack> ack = decode_ack(state, second);
    const std::int64_t expected = lifetime.seconds(now);
    second = nearest(expected, second, 2);
    const bool good =
        second >= expected - 1 && reader.take_uint(ack_tag_bytes) == ack_tag(sender, lifetime.epoch, second, state);
    return good ? ack : std::nullopt;
}

}  // namespace punctual::mesh::old

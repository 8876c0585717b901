#include "punctual/mesh/manage/parcel_key.hpp"

#include <algorithm>
#include <functional>

#include "punctual/mesh/frame/frame_kind.hpp"

namespace punctual::mesh {
namespace {

/// The low end of the sending time in milliseconds, in clear. The tweak has all of it.
constexpr std::size_t time_bytes = 2;
constexpr std::int64_t time_span_ms = std::int64_t{1} << byte_bits * time_bytes;
/// A sender that has only just found the time may be ahead.
constexpr Duration most_ahead = 1s;
/// Zeros that are enciphered with the contents. Any change garbles them.
constexpr std::size_t check_bytes = tag_bytes;

}  // namespace

ParcelKey::ParcelKey(const Key& device_key, Epoch epoch, Challenge challenge)
    : parent_(device_key),
      cipher_(parent_.digest(std::array<std::uint8_t, 1>{'p'})),
      epoch_(epoch),
      challenge_(challenge) {}

std::size_t ParcelKey::room(std::size_t route_hops, std::size_t parcel_bytes) {
    const std::size_t sealed =
        std::min(sealed_room(route_hops, parcel_bytes), time_bytes + WideCipher::most_text_bytes);
    return sealed - std::min(sealed, time_bytes + check_bytes);
}

WideCipher::Tweak ParcelKey::tweak(Direction direction, std::int64_t sent_ms) const {
    WideCipher::Tweak bytes{air_version, number(direction)};
    put_uint(bytes, number(epoch_), sizeof(Epoch));
    put_uint(bytes, static_cast<std::uint64_t>(sent_ms), sizeof sent_ms);
    if (direction == Direction::down) put_uint(bytes, number(challenge_), sizeof(Challenge));
    return bytes;
}

void ParcelKey::seal(NetworkTime now, ByteView contents, Parcel& parcel) const {
    const std::int64_t sent_ms = now.time_since_epoch() / 1ms;
    WideCipher::Text text(contents.begin(), contents.end());
    put_uint(text, 0, check_bytes);
    cipher_.encipher(tweak(parcel.direction, sent_ms), text);
    parcel.sealed.clear();
    put_uint(parcel.sealed, static_cast<std::uint64_t>(sent_ms), time_bytes);
    parcel.sealed.insert(parcel.sealed.end(), text.begin(), text.end());
}

std::optional<ParcelKey::Opened> ParcelKey::open(NetworkTime now, const Parcel& parcel) const {
    ByteReader in(view(parcel.sealed));
    const auto low_ms = static_cast<std::int64_t>(in.take_uint(time_bytes));
    if (in.left() < check_bytes || in.left() > WideCipher::most_text_bytes) return std::nullopt;
    const std::int64_t latest_ms = (now + most_ahead).time_since_epoch() / 1ms;
    const std::int64_t sent_ms = latest_ms - ((latest_ms - low_ms) & (time_span_ms - 1));
    const ByteView ciphertext = in.take(in.left());
    Opened opened{NetworkTime{sent_ms * 1ms}, {ciphertext.begin(), ciphertext.end()}};
    cipher_.decipher(tweak(parcel.direction, sent_ms), opened.contents);
    if (ByteReader(view(opened.contents).last(check_bytes)).take_uint(check_bytes) != 0) return std::nullopt;
    opened.contents.resize(opened.contents.size() - check_bytes);
    return opened;
}

Key ParcelKey::wrap(const Key& hop_key, PlanVersion version) const {
    Bytes<1 + sizeof(Epoch) + sizeof version> label{'k'};
    put_uint(label, number(epoch_), sizeof(Epoch));
    put_uint(label, version, sizeof version);
    Key wrapped = parent_.digest(view(label));
    std::ranges::transform(wrapped, hop_key, wrapped.begin(), std::bit_xor<>());
    return wrapped;
}

}  // namespace punctual::mesh

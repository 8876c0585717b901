#include "punctual/mesh/frame/data_frame.hpp"

#include <bit>

#include "punctual/mesh/frame/frame_kind.hpp"
#include "punctual/mesh/frame/sizes.hpp"
#include "punctual/mesh/plan/plan.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t channel_bits = std::bit_width(most_appointment_channels - 1);
/// `first`, `asks_clock`, and the end of the parcels.
constexpr std::size_t flag_bits = 3;
static_assert(data_overhead_bits ==
              frame_kind_bits + frame_clock_bits + channel_bits + flag_bits + byte_bits * tag_bytes);
static_assert(bytes_for(data_overhead_bits + 1) + most_parcel_bytes <= max_body_bytes);

}  // namespace

std::size_t encoded_bits(const DataFrame& data) {
    BitCounter counter{data_overhead_bits};
    for (const Parcel& parcel : data.parcels) counter.bits += 1 + encoded_bits(parcel);
    put_messages(counter, data.list, {});
    return counter.bits;
}

void encode(HopHeader header, const DataFrame& data, Instant base, FrameBody& body) {
    BitWriter out(body);
    out.put(number(FrameKind::data), frame_kind_bits);
    out.put(header.clock, frame_clock_bits);
    out.put_flag(header.first);
    out.put(data.next_channel, channel_bits);
    out.put_flag(data.asks_clock);
    for (const Parcel& parcel : data.parcels) {
        out.put_flag(true);
        put_parcel(out, parcel);
    }
    out.put_flag(false);
    put_messages(out, data.list, base);
    out.finish();
}

bool decode(ByteView body, Instant base, HopHeader& header, DataFrame& data) {
    BitReader in(body);
    if (in.take<FrameKind>(frame_kind_bits) != FrameKind::data) return false;
    header.clock = in.take<std::uint8_t>(frame_clock_bits);
    header.first = in.take_flag();
    data.next_channel = in.take<std::uint8_t>(channel_bits);
    data.asks_clock = in.take_flag();
    data.parcels.clear();
    while (in.take_flag()) {
        if (data.parcels.size() == most_parcels || !take_parcel(in, data.parcels.emplace_back())) return false;
    }
    return take_messages(in, base, data.list);
}

}  // namespace punctual::mesh

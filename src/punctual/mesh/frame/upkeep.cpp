#include "punctual/mesh/frame/upkeep.hpp"

namespace punctual::mesh {
namespace {

Channel take_channel(BitReader& in) { return first_channel + in.take<Channel>(channel_bits); }

}  // namespace

std::optional<Upkeep> take_upkeep(BitReader& in) {
    Upkeep upkeep{.ask = in.take<Upkeep::Ask>(2)};
    if (upkeep.ask > Upkeep::Ask::answer) return std::nullopt;
    if (in.take_flag()) upkeep.demand = {DemandCode::decode(in.take_byte()), DemandCode::decode(in.take_byte())};
    if (in.take_flag()) {
        Request& request = upkeep.request.emplace(Request{.free = in.take(ticks_per_cycle / 2)});
        request.free |= in.take(ticks_per_cycle / 2) << (ticks_per_cycle / 2);
        request.length = in.take<std::uint8_t>(length_bits);
        request.channel = take_channel(in);
        if (in.take_flag()) request.replaces = in.take<std::uint8_t>(tick_bits);
    }
    if (in.take_flag()) upkeep.retune = {in.take_flag(), take_channel(in)};
    if (in.take_flag()) upkeep.length = in.take<std::uint8_t>(length_bits);
    return upkeep;
}

}  // namespace punctual::mesh

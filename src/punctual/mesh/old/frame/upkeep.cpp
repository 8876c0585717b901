#include "punctual/mesh/old/frame/upkeep.hpp"

namespace punctual::mesh::old {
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
        request.channel = take_channel(in);
    }
    if (in.take_flag()) upkeep.visit = {take_channel(in), in.take_flag()};
    if (const auto berth = in.take(2); berth > 0) upkeep.retune = {static_cast<Berth>(berth - 1), take_channel(in)};
    upkeep.ends = in.take_flag();
    return upkeep;
}

}  // namespace punctual::mesh::old

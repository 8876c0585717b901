#include "punctual/mesh/frame/parcel.hpp"

#include <bit>

#include "punctual/core/check.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t address_bits = 16;
constexpr std::size_t hop_bits = std::bit_width(most_route_hops);
constexpr std::size_t length_bits = std::bit_width(most_parcel_bytes);
constexpr std::size_t openings_bits = std::bit_width(most_openings);
constexpr std::size_t header_bits = 2 + address_bits + hop_bits + length_bits + 1;
constexpr std::size_t opening_bits = address_bits + Opening::start_bits + Opening::channel_bits;
static_assert(opening_bits + openings_bits <= Opening::as_hops * address_bits &&
              cycle_ticks >> Opening::start_bits == 0);

/// An empty list of them stands for `keeps_to_slots`.
bool lists_openings(const Parcel& parcel) { return !parcel.openings.empty() || parcel.keeps_to_slots; }

bool fits(const Parcel& parcel) {
    return bytes_for(encoded_bits(parcel)) <= most_parcel_bytes && parcel.hops <= most_route_hops &&
           parcel.route.size() <= most_route_hops;
}

}  // namespace

std::size_t encoded_bits(const Parcel& parcel) {
    const std::size_t openings = lists_openings(parcel) ? openings_bits + opening_bits * parcel.openings.size() : 0;
    return header_bits + openings + address_bits * parcel.route.size() + byte_bits * parcel.sealed.size();
}

std::size_t sealed_room(std::size_t route_hops, std::size_t parcel_bytes) {
    return parcel_bytes - std::min(parcel_bytes, bytes_for(header_bits + address_bits * route_hops));
}

void put_parcel(BitWriter& out, const Parcel& parcel) {
    const bool down = parcel.direction == Direction::down;
    check(fits(parcel) && (down || parcel.route.empty()), "a parcel fits a frame, and has a route only going down");
    out.put_flag(down);
    out.put(number(parcel.device), address_bits);
    out.put_flag(parcel.is_for_planless);
    out.put(down ? parcel.route.size() : parcel.hops, hop_bits);
    for (const Address relay : parcel.route) out.put(number(relay), address_bits);
    out.put_flag(lists_openings(parcel));
    if (lists_openings(parcel)) out.put(parcel.openings.size(), openings_bits);
    for (const Opening& opening : parcel.openings) {
        out.put(number(opening.node), address_bits);
        out.put(opening.start, Opening::start_bits);
        out.put(opening.channel, Opening::channel_bits);
    }
    out.put(parcel.sealed.size(), length_bits);
    out.put_bytes(view(parcel.sealed));
}

bool take_parcel(BitReader& in, Parcel& parcel) {
    const bool down = in.take_flag();
    parcel = {.direction = down ? Direction::down : Direction::up, .device = in.take<Address>(address_bits)};
    parcel.is_for_planless = in.take_flag();
    const auto hops = in.take<std::uint8_t>(hop_bits);
    if (hops > most_route_hops) return false;
    down ? parcel.route.resize(hops) : void(parcel.hops = hops);
    for (Address& relay : parcel.route) relay = in.take<Address>(address_bits);
    if (in.take_flag()) {
        parcel.openings.resize(in.take(openings_bits));
        parcel.keeps_to_slots = parcel.openings.empty();
    }
    for (Opening& opening : parcel.openings)
        opening = {in.take<Address>(address_bits), in.take<Tick>(Opening::start_bits),
                   in.take<Channel>(Opening::channel_bits)};
    const std::size_t length = in.take(length_bits);
    if (length > most_parcel_bytes) return false;
    parcel.sealed.resize(length);
    for (std::uint8_t& byte : parcel.sealed) byte = in.take_byte();
    return in.ok() && fits(parcel);
}

}  // namespace punctual::mesh

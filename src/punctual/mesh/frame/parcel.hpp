#pragma once

#include <tuple>
#include <vector>

#include "punctual/core/few.hpp"
#include "punctual/core/flow.hpp"
#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/plan/network_time.hpp"
#include "punctual/mesh/plan/timing.hpp"

namespace punctual::mesh {

/// The most that a parcel may take in a frame, so that it fits any frame by itself.
inline constexpr std::size_t most_parcel_bytes = 108;
/// A plan leaves room for one of this size between each device and its parent, both ways.
inline constexpr std::size_t small_parcel_bytes = 40;
inline constexpr std::size_t most_route_hops = 40;

/// What a notice's parcel holds: see manage/plan_keeper.hpp.
using SealedNotice = Bytes<12>;

/// A receive window of a node to which the sender has no working link. A relay has so many windows that a frame to its
/// home channel fails five times in six.
struct Opening {
    static constexpr std::size_t start_bits = 9;
    static constexpr std::size_t channel_bits = 5;
    /// It takes about as much of a parcel as so many hops of a route.
    static constexpr std::size_t as_hops = 2;

    Address node{};
    Tick start = 0;
    Channel channel = 11;

    static auto fields(auto& self) { return std::tie(self.node, self.start, self.channel); }
    bool operator==(const Opening&) const = default;
};
inline constexpr std::size_t most_openings = 3;

/// What a device and the gateways tell each other about the mesh: a survey, a part of a plan, a request, a grant.
/// Relays can't read it. It may be lost, repeated, overtaken or held up for any time.
struct Parcel {
    Direction direction = Direction::up;
    Address device{};  ///< Its sender going up, and its receiver going down. `broadcast` puts a notice in beacons.
    /// Going down, the relays that it has still to reach, with the next one last. A relay may hold dozens of
    /// parcels, and few have a long route, so none keeps room for the `most_route_hops`.
    std::vector<Address> route;
    std::uint8_t hops = 0;  ///< Going up, how many it has made. One that exceeds `most_route_hops` is dropped.
    Bytes<most_parcel_bytes> sealed;       ///< Under the device's own key.
    bool is_for_planless = false;          ///< Going down. Its device opens no windows, so the last hop contends.
    Few<Opening, most_openings> openings;  ///< Going down.
    /// Going down, and only without openings. It can wait for its sender's next try, so it never leaves a planned link
    /// to contend. The flag takes at most as much of a parcel as a hop of a route.
    bool keeps_to_slots = false;
    /// Going up, and not on the air: its first hop avoids the usual neighbours, whose radios may acknowledge what their
    /// hosts never get.
    bool goes_round = false;

    // Only notices have these, and they don't go on the air.

    NetworkTime useless_at = NetworkTime::max();  ///< Its sender gives it up then.
    bool is_overheard = false;                    ///< It is from a beacon, and so may concern another region.

    [[nodiscard]] Address next_hop_down() const { return route.empty() ? device : route.back(); }
    bool operator==(const Parcel&) const = default;
};

std::size_t encoded_bits(const Parcel& parcel);
/// The most `sealed` bytes that leave a parcel with such a route within `parcel_bytes`.
std::size_t sealed_room(std::size_t route_hops, std::size_t parcel_bytes = most_parcel_bytes);

void put_parcel(BitWriter& out, const Parcel& parcel);
/// False if it is malformed.
bool take_parcel(BitReader& in, Parcel& parcel);

}  // namespace punctual::mesh

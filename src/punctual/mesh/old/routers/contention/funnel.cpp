#include "punctual/mesh/old/routers/contention/funnel.hpp"

#include <algorithm>

#include "punctual/mesh/old/backbone/place.hpp"

namespace punctual::mesh::old::funnel {
namespace {

using TriesCode = LogCode<4, 4, 2>;
using WasteCode = LogCode<4, 3, 20>;

/// The air time of a frame without its messages (acknowledgement included), and of a usual message.
constexpr double frame_ms = 3.2;
constexpr double message_ms = 0.48;
constexpr double full_frame = 7;
/// A usual try under load.
constexpr double usual_try_ms = 4;

/// How far the saving from a shared frame is believed. Above 1, a longer path could look cheaper than its own tail.
constexpr double sharing_belief = 0.97;
/// Estimates of `chance` are noisy, and taking them at face value scatters traffic over too many relays.
constexpr double chance_belief = 0.6;
// The fast terms are stale by the time they are used. These slow ones keep a message from wandering after them.
constexpr double rank_ms_per_hop = 0.8;
constexpr double detour_ms = 5;
/// A weak link loses most collisions, and its sender hears few of its rivals.
constexpr double weak_link_ms = 1;
constexpr double strong_margin_db = 15;
constexpr double waste_ms = 6;

}  // namespace

RouterState encode(const Path& path) {
    const int shares = TriesCode::encode(path.extra_tries) << WasteCode::bits | WasteCode::encode(path.waste);
    return {MeanCode::encode(path.mean_ms), static_cast<std::uint8_t>(shares)};
}

Path path_beyond(const Way& way) {
    const RouterState& state = way.advert.state;
    return {.mean_ms = MeanCode::decode(state[0] & MeanCode::largest),
            .extra_tries = TriesCode::decode(state[1] >> WasteCode::bits),
            .waste = WasteCode::decode(state[1] & WasteCode::largest)};
}

Path path_through(const Way& way, double chance, double sharing) {
    Path path = path_beyond(way);
    path.mean_ms += way.next->link.try_ms() / chance;
    path.extra_tries = (path.extra_tries + 1 / chance) / sharing;
    return path;
}

double cost_beyond(const Way& way, double messages) {
    const Path path = path_beyond(way);
    const double tries = path.mean_ms / usual_try_ms;
    const double load = std::min(messages, full_frame);
    // A full frame can share nothing.
    const double frames = tries - sharing_belief * (tries - path.extra_tries) * (full_frame - load) / (full_frame - 1);
    const double slow_ms = (way.detour ? detour_ms : 0) + rank_ms_per_hop * way.advert.rank / rank_per_hop +
                           weak_link_ms * std::max(0.0, 1 - way.next->link.margin_db() / strong_margin_db);
    return slow_ms + waste_ms * path.waste + frames * frame_ms + tries * load * message_ms;
}

double cost_of_hop(double chance, double messages) {
    return (1 + (1 / chance - 1) * chance_belief) * (frame_ms + std::min(messages, full_frame) * message_ms);
}

}  // namespace punctual::mesh::old::funnel

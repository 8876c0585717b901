#include "punctual/mesh/routers/punctual/path.hpp"

#include <algorithm>

#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh {
namespace {

constexpr double tries_unit = 0.125;
constexpr double waste_unit = 0.02;

/// The air time of a frame without its messages (acknowledgement included), and of a usual message.
constexpr double frame_ms = 3.2;
constexpr double message_ms = 0.48;
constexpr double full_frame = 7;
/// A usual try under load, and the quickest.
constexpr double usual_try_ms = 4;
constexpr double quickest_try_ms = 2.8;
constexpr double try_variance = 0.5;
constexpr double usual_payload_bytes = 5;
constexpr double byte_ms = 0.032;

/// How far the saving from a shared frame is believed. Above 1, a longer path could look cheaper than its own tail.
constexpr double sharing_belief = 0.97;
/// Estimates of `chance` are noisy, and taking them at face value scatters traffic over too many relays.
constexpr double chance_belief = 0.6;
/// Commands share no frames, so scattering them costs less.
constexpr double down_chance_belief = 0.7;
// The fast terms are stale by the time they are used. These slow ones keep a message from wandering after them.
constexpr double rank_ms_per_hop = 0.8;
constexpr double down_detour_ms = 6;
constexpr double detour_ms = 10;
/// A weak link loses most collisions, and its sender hears few of its rivals.
constexpr double weak_link_ms = 1;
constexpr double strong_margin_db = 15;
constexpr double waste_ms = 6;

/// Seven bits for the number, and the lowest for the flag.
std::uint8_t with_flag(double units, bool flag) {
    return static_cast<std::uint8_t>(static_cast<int>(std::clamp(units + 0.5, 0.0, 127.0)) << 1 | (flag ? 1 : 0));
}

/// The standard normal quantile, to within 0.003 for q >= 0.5 (Abramowitz and Stegun, 26.2.22).
double normal_quantile(double q) {
    const double t = std::sqrt(-2 * std::log(1 - std::max(q, 0.5)));
    return t - (2.30753 + 0.27061 * t) / (1 + t * (0.99229 + 0.04481 * t));
}

}  // namespace

RouterState encode(const Path& path) {
    return {to_byte_time(from_ms(path.mean_ms)), with_flag(path.extra_tries / tries_unit, path.alarm),
            with_flag(path.waste / waste_unit, path.overloaded)};
}

Path path_beyond(const Way& way) {
    const RouterState& state = way.advert.state;
    return {.mean_ms = to_ms(ByteTime::decode(state[0])) + (way.sideways ? 1.3 * usual_try_ms : 0),
            .extra_tries = (state[1] >> 1) * tries_unit,
            .waste = (state[2] >> 1) * waste_unit,
            .overloaded = (state[2] & 1) != 0,
            .alarm = (state[1] & 1) != 0};
}

Path path_through(const Way& way, double chance, double sharing) {
    Path path = path_beyond(way);
    path.mean_ms += way.next->link.try_ms() / chance;
    path.extra_tries = (path.extra_tries + 1 / chance) / sharing;
    return path;
}

double cost_beyond(const Way& way, Direction direction, double messages) {
    const Path path = path_beyond(way);
    const double tries = path.mean_ms / usual_try_ms;
    double frames = tries;
    double cost = (way.detour ? (direction == Direction::up ? detour_ms : down_detour_ms) : 0) +
                  weak_link_ms * std::max(0.0, 1 - way.next->link.margin_db() / strong_margin_db);
    if (direction == Direction::up) {
        // A full frame can share nothing.
        frames -= sharing_belief * (tries - path.extra_tries) * (full_frame - std::min(messages, full_frame)) /
                  (full_frame - 1);
        cost += rank_ms_per_hop * way.advert.rank / rank_per_hop + waste_ms * path.waste;
    }
    return cost + frames * frame_ms + tries * std::min(messages, full_frame) * message_ms;
}

double cost_of_hop(double chance, Direction direction, double messages) {
    const double tries = 1 + (1 / chance - 1) * (direction == Direction::up ? chance_belief : down_chance_belief);
    return tries * (frame_ms + std::min(messages, full_frame) * message_ms);
}

Delay delay_through(const Way& way, double chance, std::size_t payload_bytes) {
    // Time that a long frame explains is not put down to failed tries, which would give it a long tail.
    const double own_try_ms = quickest_try_ms + byte_ms * (static_cast<double>(payload_bytes) - usual_payload_bytes);
    const LinkEstimate& link = way.next->link;
    const Moments first = until_success({std::max(own_try_ms, link.try_ms()), link.try_variance()}, chance);
    const int more_hops = way.advert.hops;
    const double hop_ms = std::max(path_beyond(way).mean_ms / std::max(more_hops, 1), own_try_ms);
    return {.moments = first + more_hops * until_success({own_try_ms, try_variance}, own_try_ms / hop_ms),
            .least_ms = (1 + more_hops) * own_try_ms};
}

Duration gamma_bound(const Delay& path, double q) {
    const Moments delay = path.moments;
    const double rest = std::max({delay.mean - path.least_ms, std::sqrt(delay.variance) / 2, to_ms(1us)});
    // Wilson and Hilferty: the cube root of a gamma variable is nearly normal.
    const double spread = delay.variance / (9 * rest * rest);
    return from_ms(delay.mean - rest + rest * std::pow(1 - spread + normal_quantile(q) * std::sqrt(spread), 3));
}

}  // namespace punctual::mesh

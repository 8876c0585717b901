#include "punctual/mesh/old/routers/path.hpp"

#include <algorithm>

#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh::old {
namespace {

/// The air time of a command's frame and its acknowledgement.
constexpr double frame_ms = 3.68;
/// A usual try under load, and the quickest.
constexpr double usual_try_ms = 4;
constexpr double quickest_try_ms = 2.8;
constexpr double try_variance = 0.5;
constexpr double usual_payload_bytes = 5;
constexpr double byte_ms = 0.032;

/// Estimates of `chance` are noisy, and taking them at face value scatters commands over too many relays.
constexpr double chance_belief = 0.7;
constexpr double detour_ms = 8;
constexpr double sideways_tries = 1.3;
/// A weak link loses most collisions, and its sender hears few of its rivals.
constexpr double weak_link_ms = 1.5;
constexpr double strong_margin_db = 15;

double time_beyond(const Way& way, std::uint8_t code) {
    return to_ms(ByteTime::decode(code)) + (way.sideways ? sideways_tries * usual_try_ms : 0);
}

double weighted_beyond(const Way& way) { return time_beyond(way, way.advert.state[1]); }

/// The standard normal quantile, to within 0.003 for q >= 0.5 (Abramowitz and Stegun, 26.2.22).
double normal_quantile(double q) {
    const double t = std::sqrt(-2 * std::log(1 - std::max(q, 0.5)));
    return t - (2.30753 + 0.27061 * t) / (1 + t * (0.99229 + 0.04481 * t));
}

/// Time that a long frame explains is not put down to failed tries, which would give it a long tail.
double try_ms_for(std::size_t payload_bytes) {
    return quickest_try_ms + byte_ms * (static_cast<double>(payload_bytes) - usual_payload_bytes);
}

Delay delay_beyond(const Way& way, double beyond_ms, double try_ms) {
    const int hops = way.advert.hops;
    const double hop_ms = std::max(beyond_ms / std::max(hops, 1), try_ms);
    return {.moments = hops * until_success({try_ms, try_variance}, try_ms / hop_ms), .least_ms = hops * try_ms};
}

}  // namespace

RouterState encode(double mean_ms, double cost_ms, double deviation_ms) {
    return {to_byte_time(from_ms(mean_ms)), to_byte_time(from_ms(cost_ms)), to_byte_time(from_ms(deviation_ms))};
}

double cost_through(const Way& way, double chance) { return weighted_beyond(way) + way.next->link.try_ms() / chance; }

double mean_beyond(const Way& way) { return time_beyond(way, way.advert.state[0]); }

double cost_beyond(const Way& way) {
    return (way.detour ? detour_ms : 0) +
           weak_link_ms * std::max(0.0, 1 - way.next->link.margin_db() / strong_margin_db) +
           weighted_beyond(way) / usual_try_ms * frame_ms;
}

double cost_of_hop(double chance) { return (1 + (1 / chance - 1) * chance_belief) * frame_ms; }

Delay delay_through(const Way& way, double chance, double beyond_ms, std::size_t payload_bytes) {
    const double own_try_ms = try_ms_for(payload_bytes);
    const LinkEstimate& link = way.next->link;
    const Moments first = until_success({std::max(own_try_ms, link.try_ms()), link.try_variance()}, chance);
    const Delay beyond = delay_beyond(way, beyond_ms, own_try_ms);
    return {.moments = first + beyond.moments, .least_ms = own_try_ms + beyond.least_ms};
}

Delay measured_beyond(const Way& way) {
    const double deviation_ms = to_ms(ByteTime::decode(way.advert.state[2]));
    const double aside = way.sideways ? until_success({usual_try_ms, try_variance}, 1 / sideways_tries).variance : 0;
    return {.moments = {mean_beyond(way), deviation_ms * deviation_ms + aside},
            .least_ms = (way.advert.hops + (way.sideways ? 1 : 0)) * quickest_try_ms};
}

Delay usual_beyond(const Way& way) {
    const int hops = way.advert.hops + (way.sideways ? 1 : 0);
    return {.moments = hops * until_success({quickest_try_ms, try_variance}, quickest_try_ms / usual_try_ms),
            .least_ms = hops * quickest_try_ms};
}

Duration bound_beyond(const Way& way, double beyond_ms, std::size_t payload_bytes) {
    return gamma_bound(delay_beyond(way, beyond_ms, try_ms_for(payload_bytes)), forwarding_q);
}

Duration gamma_bound(const Delay& path, double q) {
    const Moments delay = path.moments;
    const double rest = std::max({delay.mean - path.least_ms, std::sqrt(delay.variance) / 2, to_ms(1us)});
    // Wilson and Hilferty: the cube root of a gamma variable is nearly normal.
    const double spread = delay.variance / (9 * rest * rest);
    return from_ms(delay.mean - rest + rest * std::pow(1 - spread + normal_quantile(q) * std::sqrt(spread), 3));
}

}  // namespace punctual::mesh::old

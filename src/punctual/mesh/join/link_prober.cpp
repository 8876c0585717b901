#include "punctual/mesh/join/link_prober.hpp"

namespace punctual::mesh {
namespace {

/// Enough for a parent, the other ways up and a few children. Each takes about 50 ms of air.
constexpr std::size_t probed_neighbours = 8;
/// A gateway's whole cell enters through its neighbours.
constexpr std::size_t probed_by_a_gateway = 16;
/// In cycles. Its cell waits for it, and the channels that it has not reached by then count as average ones.
constexpr int gateway_probing_time = 26;
/// In a narrow band a link still needs this many samples, for its mean to be known within about a decibel.
constexpr std::size_t least_samples = 8;
/// In cycles. The node first passes on the requests for the newcomers behind it.
constexpr int first_call_wait = 20;

std::size_t samples_per_channel(const Hardware& hardware) {
    return (least_samples + hardware.channels.size() - 1) / hardware.channels.size();
}

std::size_t most_probed(const JoinState& state) { return state.is_gateway ? probed_by_a_gateway : probed_neighbours; }

}  // namespace

void LinkProber::begin(Instant now) {
    // About every other call finds its neighbour in a slot, or making a call of its own.
    calls_left_ = 2 * most_probed(state_) * samples_per_channel(state_.hardware) * state_.hardware.channels.size();
    for (NeighbourTable& table : state_.tables) table.forget_misses();
    state_.wakeup = now;
    // A large plant's plan is long in coming in any case.
    const Duration probing_time =
        std::max<Duration>(gateway_probing_time * state_.timing.cycle(), state_.synced->timetable.report_spread() / 2);
    ends_at_ = state_.is_gateway ? now + probing_time : never;
    call_at_ = now + (state_.is_gateway ? 0 : first_call_wait) * state_.timing.cycle();
}

Instant LinkProber::run(Instant now) {
    if (!state_.synced || state_.is_surveying(now) || state_.runner.active() != nullptr || now >= ends_at_)
        calls_left_ = 0;
    if (!is_probing() || !caller_.is_free()) return never;
    NeighbourTable& table = state_.tables.front();
    if (call_at_ == never) {
        // The neighbours that have no plan may be probing too, and must find this node at home.
        const auto rivals = std::ranges::count(table.all(), false, &Neighbour::has_plan);
        const auto frames = (state_.is_gateway ? 1 : 4) + rivals;
        call_at_ = now + state_.random.between(0us, frames * state_.timing.frame_time(most_beacon_bytes));
    }
    if (now < call_at_) return call_at_;
    const auto gaps = table.unsampled(most_probed(state_), samples_per_channel(state_.hardware));
    if (gaps.empty() && state_.is_gateway) {
        // A neighbour that runs a plan misses about every other sweep.
        if (!caller_.is_sweeping()) caller_.sweep(now);
        return call_at_ = never;
    }
    calls_left_ = gaps.empty() ? 0 : calls_left_ - 1;
    if (!is_probing()) return now;

    const auto& [neighbour, channel] = gaps[state_.random.below(gaps.size())];
    const std::size_t radios = neighbour->gateway ? neighbour->gateway->count : 1;
    const RadioId radio{neighbour->address, static_cast<std::uint8_t>(state_.random.below(radios))};
    caller_.probe(now, radio.node, state_.synced->timetable.home(radio, radios, state_.network(now)).channel, channel);
    return call_at_ = never;
}

}  // namespace punctual::mesh

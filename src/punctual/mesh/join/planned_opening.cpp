#include "punctual/mesh/join/planned_opening.hpp"

namespace punctual::mesh {
namespace {

Duration earliest_first_bit(const JoinState& state, Instant now) {
    return state.network(now + state.timing.turn + state.timing.tick).time_since_epoch();
}

Instant next_first_bit(const JoinState& state, Instant now, Tick start) {
    const Duration cycle = state.timing.cycle();
    const Duration earliest = earliest_first_bit(state, now);
    const Duration first_bit = earliest / cycle * cycle + state.timing.first_bit(start) % cycle;
    return state.local(NetworkTime(first_bit < earliest ? first_bit + cycle : first_bit));
}

}  // namespace

std::optional<PlannedOpening> named_opening(const JoinState& state, Instant now, const Parcel& parcel, int tries) {
    Few<Opening, most_openings> usable;
    std::ranges::copy_if(parcel.openings, std::back_inserter(usable), [&](const Opening& opening) {
        return opening.node == parcel.next_hop_down() &&
               std::ranges::count(state.hardware.channels, opening.channel) > 0;
    });
    if (usable.empty() || !state.time) return std::nullopt;
    const Opening& opening = usable[tries % usable.size()];
    const Instant first_bit = next_first_bit(state, now, opening.start);
    std::size_t radio = state.radios.count() - 1;
    const Duration length = state.timing.frame_time(bytes_for(encoded_bits(parcel)));
    while (radio > 0 && state.next_gap(radio, first_bit, length) != first_bit) --radio;
    return PlannedOpening{static_cast<std::uint8_t>(radio), opening.node, opening.channel, first_bit};
}

std::optional<PlannedOpening> next_opening(const JoinState& state, Instant now, Address neighbour,
                                           std::size_t body_bytes) {
    const Link* link = state.planned_link(neighbour);
    if (link == nullptr || !state.time) return std::nullopt;
    const Timing& timing = state.timing;
    const Tick needed = timing.slot_ticks(body_bytes);
    const Duration earliest = earliest_first_bit(state, now);
    std::optional<PlannedOpening> best;
    int least_lack = 0;
    std::vector<FarWindow> windows = link->windows;
    if (windows.empty() && body_bytes == 0) {
        // Only the data plane knows an appointment's channel, so each has its turn.
        for (const Appointment& slot : link->appointments) {
            const auto turn = static_cast<std::size_t>(earliest / timing.cycle()) % slot.channels.size();
            windows.push_back({.start = slot.start,
                               .far_radio = slot.far_radio,
                               .channel = slot.channels[turn],
                               .clear_length = slot.length});
        }
    }
    for (const FarWindow& window : windows) {
        // Windows that lack about as much are equally good, so that tries spread over their channels.
        const int lack = (std::max(needed - window.clear_length, 0) * 2 + needed - 1) / needed;
        const Instant at = next_first_bit(state, now, window.start);
        if (best && std::tie(least_lack, best->first_bit) <= std::tie(lack, at)) continue;
        least_lack = lack;
        best = {window.radio, link->gateway ? radio_address(*link->gateway, window.far_radio) : neighbour,
                window.channel.channel, at};
    }
    return best;
}

}  // namespace punctual::mesh

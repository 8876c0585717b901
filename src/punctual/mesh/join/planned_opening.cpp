#include "punctual/mesh/join/planned_opening.hpp"

namespace punctual::mesh {

std::optional<PlannedOpening> next_opening(const JoinState& state, Instant now, Address neighbour,
                                           std::size_t body_bytes) {
    const Link* link = state.planned_link(neighbour);
    if (link == nullptr || !state.time) return std::nullopt;
    const Timing& timing = state.timing;
    const Tick needed = timing.slot_ticks(body_bytes);
    const Duration earliest = state.network(now + timing.turn + timing.tick).time_since_epoch();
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
        Duration first_bit =
            earliest / timing.cycle() * timing.cycle() + timing.first_bit(window.start) % timing.cycle();
        if (first_bit < earliest) first_bit += timing.cycle();
        const Instant at = state.local(NetworkTime(first_bit));
        if (best && std::tie(least_lack, best->first_bit) <= std::tie(lack, at)) continue;
        least_lack = lack;
        best = {window.radio, link->gateway ? radio_address(*link->gateway, window.far_radio) : neighbour,
                window.channel.channel, at};
    }
    return best;
}

}  // namespace punctual::mesh

#include "punctual/mesh/scheduler/margins.hpp"

#include "punctual/mesh/scheduler/windows.hpp"

namespace punctual::mesh::scheduler {
namespace {

/// About one for each full frame that a cycle holds.
constexpr int retry_windows = 6;
/// Devices for each gateway. With more, retry windows on every link would collide, and parts take long to deliver.
constexpr std::size_t most_devices = 100;
/// On so few channels the air is short sooner, however many gateways share it.
constexpr std::size_t narrow_band = 4;
constexpr std::size_t most_devices_on_a_channel = 12;
/// Where a tenth of all frames is lost, one reading in a hundred fails four times on a path of five hops. With its
/// planned way, it then needs six turns.
constexpr double turns_under_loss = 6;
/// Second appointments and retries may take so many times the air that a link has been planned for.
constexpr double air_of_retries = 3;
/// Of a channel's time, what slots may take if all of them come to be used. With more, valves lose their windows.
constexpr double most_usable_air = 0.65;
/// An alarm may take in every sensor of a region of this many radios. Of a larger one's reserves, most stay unused.
constexpr double radios_in_an_alarm = 160;

}  // namespace

bool has_time_to_spare(const Draft& draft) {
    const std::size_t channels = draft.model.band().size();
    return draft.model.size() <= most_devices * draft.demand.gateways.size() &&
           (channels > narrow_band || draft.model.size() <= most_devices_on_a_channel * channels);
}

double air_for_bursts(const Draft& draft) {
    const double in_an_alarm = std::min(radios_in_an_alarm / static_cast<double>(draft.model.size()), 1.0);
    // One channel's worth stays free, or a link whose slot collides has nowhere to go.
    const double of_the_band = 1 - 1 / static_cast<double>(draft.model.band().size());
    return std::max(in_an_alarm * of_the_band * most_usable_air, draft.fitted.tree.most_air);
}

bool plans_for_loss(const Draft& draft, RadioIndex device) {
    const DraftRadio& child = draft.radios[device];
    const auto is_idle = [&](const DraftRadio& radio) {
        return radio.commands == 0 && radio.air_in_use * air_of_retries <= draft.fitted.tree.most_air;
    };
    return draft.sizes.in_cycles(child.needs.deadline) < turns_under_loss && !draft.is_full_gateway(child.way_up->to) &&
           is_idle(child) && is_idle(draft.radios[child.way_up->to]);
}

void add_retry_windows(Draft& draft, std::span<const RadioIndex> devices) {
    for (const RadioIndex device : devices) {
        const DraftRadio& radio = draft.radios[device];
        const bool gets_them = has_time_to_spare(draft) ? !draft.is_full_gateway(radio.way_up->to)
                                                        : radio.is_appointed() && plans_for_loss(draft, device);
        if (!gets_them) continue;
        radio.way_up->wanted_windows = std::max(radio.way_up->wanted_windows, retry_windows);
        place_windows(draft, *radio.way_up);
    }
}

}  // namespace punctual::mesh::scheduler

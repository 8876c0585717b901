#include "punctual/mesh/scheduler/margins.hpp"

#include "punctual/mesh/scheduler/windows.hpp"

namespace punctual::mesh::scheduler {
namespace {

/// About one for each full frame that a cycle holds.
constexpr int retry_windows = 6;
/// Devices for each gateway. With more, windows collide and parts take long to deliver: five at each relay cost `works`
/// 0.06 under a tenth of loss (journal/mesh-retries.md).
constexpr std::size_t most_devices = 100;
/// On so few channels the air is short sooner, however many gateways share it.
constexpr std::size_t narrow_band = 4;
constexpr std::size_t most_devices_on_a_channel = 12;

}  // namespace

bool has_time_to_spare(const Draft& draft) {
    const std::size_t channels = draft.model.band().size();
    return draft.model.size() <= most_devices * draft.demand.gateways.size() &&
           (channels > narrow_band || draft.model.size() <= most_devices_on_a_channel * channels);
}

void add_retry_windows(Draft& draft, std::span<const RadioIndex> devices) {
    if (!has_time_to_spare(draft)) return;
    for (const RadioIndex device : devices) {
        const DraftRadio& radio = draft.radios[device];
        if (draft.is_full_gateway(radio.way_up->to)) continue;
        radio.way_up->wanted_windows = std::max(radio.way_up->wanted_windows, retry_windows);
        place_windows(draft, *radio.way_up);
    }
}

}  // namespace punctual::mesh::scheduler

#include "punctual/air/layout.hpp"

#include <algorithm>
#include <numeric>
#include <span>

namespace punctual {
namespace {

/// The order of a k-d tree's leaves: halves the devices along their longer side, again and again.
void sort_by_place(std::span<std::uint32_t> devices, const Site& site) {
    if (devices.size() <= 8) return;
    const auto x_m = [&](std::uint32_t device) { return site.devices()[device].position.value_or(Position{}).x_m; };
    const auto y_m = [&](std::uint32_t device) { return site.devices()[device].position.value_or(Position{}).y_m; };
    const auto extent = [&](auto axis) {
        const auto [least, most] = std::ranges::minmax(devices, {}, axis);
        return axis(most) - axis(least);
    };
    if (extent(x_m) > extent(y_m)) {
        std::ranges::stable_sort(devices, {}, x_m);
    } else {
        std::ranges::stable_sort(devices, {}, y_m);
    }
    sort_by_place(devices.first(devices.size() / 2), site);
    sort_by_place(devices.subspan(devices.size() / 2), site);
}

}  // namespace

Layout::Layout(const Site& site) : radios_of_(site.devices().size()) {
    std::vector<std::uint32_t> order(radios_of_.size());
    std::iota(order.begin(), order.end(), 0);
    sort_by_place(order, site);
    for (const std::uint32_t device : order) {
        const Site::Device& owner = site.devices()[device];
        radios_of_[device].first = radios();
        const std::size_t count = owner.is_gateway ? site.area_of(device).radio.gateway_radios : 1;
        for (std::size_t radio = 0; radio < count; ++radio)
            owners_.push_back({device, static_cast<std::uint16_t>(radio), owner.area});
        radios_of_[device].end = radios();
    }
}

}  // namespace punctual

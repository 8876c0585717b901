#include "punctual/controller/explain/outages.hpp"

namespace punctual::control {
namespace {

// A gateway that is back by then has only stalled. Devices don't leave it, and it explains no later mark.
constexpr Duration stall = 250ms;
// A device that spreads its messages over two gateways uses each this often.
constexpr Duration shared_use = 1500ms;

}  // namespace

bool Outages::beat(Instant now, const GatewayWatch& watch) {
    const std::vector<Address> out = watch.out_of_service();
    // After a pause of the controller's own, no gateway has been heard lately.
    if (now - std::exchange(last_beat_, now) > shows_after) return false;
    bool ended = false;
    for (auto next = latest_.begin(); next != latest_.end();) {
        Outage& outage = next->second;
        const bool ends = outage.until == never && std::ranges::count(out, outage.gateway) == 0;
        if (ends) outage.until = now;
        ended = ended || ends;
        next = ends && now - outage.from < shows_after + stall ? latest_.erase(next) : std::next(next);
    }
    for (const Address gateway : out) {
        if (const auto known = latest_.find(gateway); known != latest_.end() && known->second.until == never) continue;
        const Outage& outage = latest_[gateway] = {gateway, now - shows_after};
        for (Carried& device : devices_) {
            const bool lately = device.before.first == gateway && device.before.second > outage.from - shared_use;
            if (device.by == gateway || lately) device.lost = {gateway, outage.from};
        }
    }
    return ended;
}

std::optional<Address> Outages::gateway_of(Address device) const {
    if (number(device) >= devices_.size() || devices_[number(device)].by == broadcast) return std::nullopt;
    return devices_[number(device)].by;
}

const Outage* Outages::suffered_by(Address device) const {
    if (number(device) >= devices_.size()) return nullptr;
    const auto& [gateway, from] = devices_[number(device)].lost;
    const auto found = latest_.find(gateway);
    return found != latest_.end() && found->second.from == from ? &found->second : nullptr;
}

}  // namespace punctual::control

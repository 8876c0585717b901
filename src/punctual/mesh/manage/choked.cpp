#include "punctual/mesh/manage/choked.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// So small a plant begins a new epoch in about 10 s.
constexpr std::size_t most_devices = 200;
/// By then most devices of such a plant have their parts, unless the air is full.
constexpr Duration time_to_deliver = 12s;
/// A plan has collapsed if one device in so many complains.
constexpr std::size_t devices_for_a_complaint = 3;

bool brings_gateways_too_slowly(Instant now, const PlantView& view, const Change& change) {
    if (change.kind != Change::Kind::next || !view.wants(change) ||
        view.time.mapping.to_network(now) < issued_at(change.edition) + time_to_deliver)
        return false;
    const auto is_idle = [&](const PlannedGateway& gateway) { return !view.deployment.region_of(gateway.address); };
    const auto holds_its_part = [&](Address device) {
        const Part* part = view.deployment.find(change.edition, device);
        return part != nullptr && view.holds(*part);
    };
    return std::ranges::any_of(change.regions, [&](const Region& region) {
        const Members& members = region.members;
        return std::ranges::any_of(members.gateways, is_idle) &&
               2 * std::ranges::count_if(members.devices, holds_its_part) < std::ssize(members.devices);
    });
}

}  // namespace

bool is_choked(Instant now, const PlantView& view) {
    // A first plan that is slow to deliver would be as slow in the next epoch.
    if (view.deployment.layout().regions.empty()) return false;
    const std::size_t devices = view.lists.devices.size();
    return 2 * view.ready.size() > view.lists.gateways.size() && view.ready.front().address == view.self &&
           devices <= most_devices && view.health.complaints() * devices_for_a_complaint > devices &&
           std::ranges::any_of(view.deployment.layout().changes,
                               [&](const Change& change) { return brings_gateways_too_slowly(now, view, change); });
}

}  // namespace punctual::mesh

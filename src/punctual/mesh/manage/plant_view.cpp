#include "punctual/mesh/manage/plant_view.hpp"

#include <algorithm>

#include "punctual/core/membership.hpp"

namespace punctual::mesh {

Lists::Lists(const Directory& directory) : version(directory.version), changing(changing_gateway(directory)) {
    for (const DeviceEntry& entry : directory.devices) {
        (entry.role == Role::gateway ? gateways : devices).push_back(entry.address);
        nodes.push_back(entry.address);
        revocations += entry.hardware;
    }
    for (const RemovedDevice& removed : directory.past.devices) revocations += 1 + removed.hardware;
    for (const FlowEntry& entry : directory.flows) flows.push_back(entry.spec);
    for (const RemovedFlow& removed : directory.past.flows) {
        if (removed.owner) devices_of_removed_flows[removed.id] = removed.owner->device;
    }
    gateways_ever = gateways;
    for (const Departure& left : directory.past.departures) {
        if (std::ranges::count(gateways, left.address) == 0) gateways_ever.push_back(left.address);
    }
    for (std::vector<Address>* list : {&gateways, &gateways_ever, &devices, &nodes}) std::ranges::sort(*list);
    std::ranges::sort(flows, {}, &FlowSpec::id);
}

std::vector<FlowSpec> Lists::flows_of(const std::vector<Address>& some_devices) const {
    const ByAddress<bool> is_wanted = flags_of(some_devices);
    std::vector<FlowSpec> found;
    std::ranges::copy_if(flows, std::back_inserter(found),
                         [&](const FlowSpec& flow) { return is_wanted.of(flow.device); });
    return found;
}

std::optional<ParcelKey> PlantView::key_of(Address node, bool other) const {
    const std::optional<KeyPair> keys = host.keys().of(node);
    const std::optional<Key> key = !keys ? std::nullopt : other ? keys->other : keys->sealing;
    if (!key) return std::nullopt;
    const auto holding = holdings.find(node);
    return ParcelKey(*key, time.epoch, holding != holdings.end() ? holding->second.challenge : Challenge{});
}

bool PlantView::needs_new_hop_key() const {
    const HopKey& hop_key = deployment.layout().hop_key;
    return hop_key.revocations != lists.revocations || hop_key.renewals < host.keys().hop_renewals() ||
           deployment.has_contested_key();
}

PlanVersion PlantView::next_version(Instant now) const {
    const auto now_ms = static_cast<PlanVersion>(time.mapping.to_network(now).time_since_epoch() / 1ms);
    const PlanVersion least = std::max(now_ms, deployment.layout().version + 1);
    // Both sides of a split wire plan in the same millisecond, so each gateway has versions of its own.
    const PlanVersion count = std::max<std::size_t>(lists.gateways.size(), 1);
    const PlanVersion own = std::ranges::lower_bound(lists.gateways, self) - lists.gateways.begin();
    return least + (own + count - least % count) % count;
}

void Holding::merge(const Holding& other) {
    // More than a device keeps, since patches leave words of the parts that they have replaced.
    constexpr std::size_t most_words = 64;
    device = other.device;
    empty_at = std::max(empty_at, other.empty_at);
    if (std::tie(other.challenged_at, other.challenge) > std::tie(challenged_at, challenge))
        std::tie(challenged_at, challenge) = std::tie(other.challenged_at, other.challenge);
    for (const Word& word : other.confirmed) {
        const auto known = std::ranges::find(confirmed, word.version, &Word::version);
        known != confirmed.end() ? void(known->told_at = std::max(known->told_at, word.told_at))
                                 : confirmed.push_back(word);
    }
    std::erase_if(confirmed, [&](const Word& word) { return word.told_at < empty_at; });
    while (confirmed.size() > most_words) confirmed.erase(std::ranges::min_element(confirmed, {}, &Word::told_at));
}

bool PlantView::holds(const Part& part) const {
    const auto holding = holdings.find(part.node);
    return holding != holdings.end() &&
           std::ranges::count(holding->second.confirmed, part.version, &Holding::Word::version) > 0;
}

bool PlantView::is_current(Address device) const {
    const Part* part = deployment.find(device);
    return part != nullptr && holds(*part);
}

bool PlantView::has_a_plan(Address device) const {
    const Part* part = deployment.find(device);
    const auto holding = holdings.find(device);
    return part != nullptr && holding != holdings.end() &&
           std::ranges::any_of(holding->second.confirmed,
                               [&](const Holding::Word& word) { return word.version >= part->edition(); });
}

Instant PlantView::dead_since(Address relay) const {
    return is_ready(relay) ? never : health.dead_since(relay, !is_current(relay));
}

bool PlantView::is_parted(Instant now, Address device, Address parent) const {
    const auto link = health.links().find({parent, device});
    return (link != health.links().end() && !link->second.is_mended) || now >= dead_since(parent);
}

bool PlantView::is_ready(Address gateway) const {
    return std::ranges::binary_search(ready, gateway, {}, &PlannedGateway::address);
}

bool PlantView::can_run(const Region& region) const {
    return std::ranges::all_of(region.members.gateways,
                               [&](const PlannedGateway& gateway) { return std::ranges::count(ready, gateway) > 0; });
}

bool PlantView::wants(const Change& change) const {
    const bool stands_by = is_ready(change.absent.value_or(self)) || deployment.layout().regions.empty();
    if (change.kind == Change::Kind::standby && stands_by) return false;
    // If another gateway has died meanwhile, its standby plan follows the comeback.
    if (change.kind == Change::Kind::comeback)
        return stands_by && change.absent != lists.changing && deployment.layout().allows(change);
    // A plan that was made for a gateway's loss is of no use once that is back.
    std::ptrdiff_t left_out = 0;
    for (const Region& region : deployment.layout().regions) {
        const auto is_back = [&](const PlannedGateway& gateway) {
            return is_ready(gateway.address) && gateway.address != lists.changing;
        };
        if (change.ends(region.name)) left_out += std::ranges::count_if(region.members.gateways, is_back);
    }
    for (const Region& region : change.regions) left_out -= std::ssize(region.members.gateways);
    return left_out <= 0 && deployment.layout().allows(change) &&
           std::ranges::all_of(change.regions, [&](const Region& region) { return can_run(region); });
}

bool PlantView::is_changing() const {
    return std::ranges::any_of(deployment.layout().changes, [&](const Change& change) { return wants(change); });
}

std::vector<Address> PlantView::way_in_force(Instant now, Address device) const {
    const std::int64_t cycle = cycle_at(now);
    std::vector<Address> way = ancestors(device, [&](Address node) { return deployment.parent_at(node, cycle); });
    if (!way.empty() && !is_ready(way.back())) way.clear();
    return way;
}

}  // namespace punctual::mesh

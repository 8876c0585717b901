#include "punctual/mesh/manage/delivery_list.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// Devices that are looked at, and ways that are walked. A step takes up to a microsecond. A slice may follow each
/// frame, so it must be shorter than the time between frames.
constexpr std::size_t steps_in_a_slice = 64;
/// In hops that have slots.
constexpr std::size_t contended_hop = 2;

/// `way` ends with the gateway.
Address first_hop(Address device, const std::vector<Address>& way) { return way.size() > 1 ? way.end()[-2] : device; }

}  // namespace

/// A cell that has done without its gateway hangs on a long and overloaded trunk. So that gateway, which has nothing
/// else to do, delivers too, from the other end. It contends along the edition's links until it meets slots that lead
/// on.
std::vector<Address> way_from_idle_gateway(Instant now, const PlantView& view, Address device, Edition edition) {
    const auto is_idle = [&](Address node) { return view.is_ready(node) && !view.deployment.region_of(node); };
    if (std::ranges::none_of(view.ready, is_idle, &PlannedGateway::address)) return {};
    const auto planned_parent = [&](Address node) { return view.deployment.planned_parent(edition, node); };
    const std::vector<Address> in_slots = view.way_in_force(now, device);
    std::vector<Address> best;
    std::size_t least_cost = SIZE_MAX;
    for (std::size_t slot_hops = 0; slot_hops < in_slots.size(); ++slot_hops) {
        std::vector<Address> way = ancestors(slot_hops > 0 ? in_slots[slot_hops - 1] : device, planned_parent);
        const std::size_t cost = slot_hops + contended_hop * way.size();
        if (way.empty() || !is_idle(way.back()) || cost >= least_cost) continue;
        least_cost = cost;
        way.insert(way.begin(), in_slots.begin(), in_slots.begin() + static_cast<std::ptrdiff_t>(slot_hops));
        best = std::move(way);
    }
    return best;
}

std::vector<Address> usual_way(Instant now, const PlantView& view, Address device, Edition edition) {
    if (!view.deployment.region_of(view.self)) {
        std::vector<Address> way = way_from_idle_gateway(now, view, device, edition);
        if (view.starts_here(way)) return way;
    }
    std::vector<Address> in_slots;
    std::size_t passed = 0;
    return ancestors(device, [&](Address node) -> std::optional<Address> {
        if (in_slots.empty()) in_slots = view.way_in_force(now, node);
        return passed < in_slots.size() ? in_slots[passed++] : view.deployment.planned_parent(edition, node);
    });
}

std::vector<DeliveryList::Source> DeliveryList::find_sources(Instant now) const {
    std::vector<Source> sources;
    // It may be cut off from the gateways that have taken its devices over, and would take them back.
    if (!view_.is_ready(view_.self)) return sources;
    const Layout& layout = view_.deployment.layout();
    for (const Region& region : layout.regions)
        sources.push_back({&region, in_force, view_.cycle_at(now) >= region.notice.start_cycle});
    for (const Change& change : layout.changes) {
        if (change.kind == Change::Kind::comeback || !layout.allows(change)) continue;
        const bool is_wanted = view_.wants(change);
        if (change.kind == Change::Kind::next && !is_wanted) continue;
        // The gateways that an annexed cell is to relieve only help, in case the idle one can't reach a device.
        const bool is_urgent_here = change.is_urgent && !(change.annexes && view_.deployment.region_of(view_.self));
        const Need need = !is_wanted ? standing_by : change.absent ? fallback : is_urgent_here ? urgent : next;
        for (const Region& region : change.regions) sources.push_back({&region, need});
    }
    return sources;
}

bool DeliveryList::revise(Instant now) {
    const std::vector<Source> sources = find_sources(now);
    if (std::exchange(sources_, sources) != sources) on_plans();
    for (std::size_t steps = 0; steps < steps_in_a_slice;) {
        const std::optional<Address> device = take_outdated();
        if (!device) return true;
        steps += 1 + revise(now, *device);
    }
    return false;
}

std::optional<Address> DeliveryList::take_outdated() {
    std::optional<Address> first;
    if (unswept_from_) {
        const auto listed = entries_.lower_bound({*unswept_from_, in_force, 0});
        if (listed != entries_.end()) first = listed->second.delivery.device;
        for (const Source& source : sources_) {
            const std::vector<Address>& devices = source.region->members.devices;
            const auto member = std::ranges::lower_bound(devices, *unswept_from_);
            if (member != devices.end()) first = std::min(*member, first.value_or(*member));
        }
        unswept_from_.reset();
        if (first && *first != broadcast) unswept_from_ = Address{static_cast<std::uint16_t>(number(*first) + 1)};
    }
    if (!first && !changed_.empty()) first = *changed_.begin();
    if (first) changed_.erase(*first);
    return first;
}

std::size_t DeliveryList::revise(Instant now, Address device) {
    std::vector<Entry> begun;
    for (auto each = entries_.lower_bound({device, in_force, 0});
         each != entries_.end() && each->second.delivery.device == device; ++each)
        begun.push_back(each->second);
    for (const Entry& entry : begun) remove(entry);
    std::size_t ways = 0;
    for (const auto& [region, need, has_started] : sources_) {
        if (!std::ranges::binary_search(region->members.devices, device)) continue;
        const Part* part = view_.deployment.find(region->planned, device);
        if (part == nullptr || is_delivered(*part, need) || entries_.contains({device, need, part->version})) continue;
        ++ways;
        const std::vector<Address> way = usual_way(now, view_, device, region->planned);
        if (!view_.starts_here(way)) continue;
        const auto known = std::ranges::find(begun, std::pair(need, part->version), [](const Entry& entry) {
            return std::pair(entry.need, entry.delivery.version);
        });
        if (known != begun.end()) {
            put({first_hop(device, way), need, known->delivery});
            continue;
        }
        const bool is_shared = need == urgent && view_.deployment.region_of(view_.self) &&
                               !way_from_idle_gateway(now, view_, device, region->planned).empty();
        const bool is_leaf = view_.deployment.children(*region, device).empty();
        put({first_hop(device, way),
             need,
             {now, region->planned, is_shared, is_leaf, way.size(), device, part->version}});
    }
    return ways;
}

std::optional<DeliveryList::Entry> DeliveryList::find(Address device, Need need) const {
    const auto found = entries_.lower_bound({device, need, 0});
    if (found == entries_.end() || found->second.delivery.device != device || found->second.need != need)
        return std::nullopt;
    return found->second;
}

void DeliveryList::put(const Entry& entry) {
    queues_[entry.neighbour].at(entry.need).insert(entry.delivery);
    entries_[{entry.delivery.device, entry.need, entry.delivery.version}] = entry;
}

void DeliveryList::remove(const Entry& entry) {
    queues_.at(entry.neighbour).at(entry.need).erase(entry.delivery);
    entries_.erase({entry.delivery.device, entry.need, entry.delivery.version});
}

bool DeliveryList::is_delivered(const Part& part, Need need) {
    if (!view_.holds(part)) return false;
    if (need == in_force) held_plans_[part.node] = part.assignment.plan;
    return true;
}

const Buffer* DeliveryList::held_plan(Address device) const {
    const auto held = held_plans_.find(device);
    return held != held_plans_.end() ? &held->second : nullptr;
}

}  // namespace punctual::mesh

#include "punctual/mesh/manage/deployment.hpp"

#include <set>

namespace punctual::mesh {
namespace {

/// Readings on their way to a second disk wait behind a message to a peer.
constexpr std::size_t most_update_bytes = 1 << 20;

std::size_t count_devices(const std::vector<Region>& regions) {
    std::size_t devices = 0;
    for (const Region& region : regions) devices += region.members.devices.size();
    return devices;
}

void note_start(Layout& layout) {
    // A gateway that has missed more causes one needless notice.
    constexpr std::size_t starts_remembered = 32;
    layout.starts.insert(layout.starts.begin(), layout.version);
    layout.starts.resize(std::min(layout.starts.size(), starts_remembered));
}

bool knows_notices_of(const Layout& layout, const Layout& other) {
    return other.starts.empty() || std::ranges::count(layout.starts, other.starts.front()) > 0;
}

}  // namespace

const std::vector<Region>& Layout::standing() const {
    const auto first = std::ranges::find(changes, Change::Kind::next, &Change::kind);
    return regions.empty() && first != changes.end() ? first->regions : regions;
}

const Key& Layout::hop_key_of(Edition edition) const {
    const auto change = std::ranges::find(changes, edition, &Change::edition);
    return change != changes.end() ? change->hop_key.key : hop_key.key;
}

bool Layout::allows(const Change& change) const {
    return std::ranges::all_of(change.replaces, [&](const RegionName& name) {
        return std::ranges::count(standing(), name, &Region::name) > 0;
    });
}

void Layout::apply(std::size_t place, std::int64_t start_cycle) {
    using enum Change::Kind;
    const Change change = changes.at(place);
    Change undoing{change.kind == standby ? comeback : standby, change.absent, change.kind == comeback, change.edition,
                   change.hop_key};
    std::erase_if(regions, [&](const Region& region) {
        if (!change.ends(region.name)) return false;
        start_cycle = std::max(start_cycle, region.notice.start_cycle + 1);
        undoing.regions.push_back(region);
        return true;
    });
    for (const Region& region : change.regions) {
        regions.emplace_back(region).notice = {change.edition, start_cycle, change.kind == comeback, change.annexes};
        undoing.replaces.push_back(region.name);
    }
    undoing.is_urgent |= count_devices(undoing.regions) > count_devices(change.regions);
    hop_key = change.hop_key;
    std::erase_if(changes, [&](const Change& other) {
        const bool overlaps = std::ranges::any_of(other.replaces, [&](const auto& name) { return change.ends(name); });
        if (other.hop_key != hop_key || other.absent == change.absent || other.annexes) return true;
        if (change.kind != next) return other.kind == next && overlaps;
        return other.kind == comeback ? overlaps : !allows(other);
    });
    if (change.kind != next) changes.push_back(std::move(undoing));
    note_start(*this);
}

void Layout::restate(std::int64_t start_cycle) {
    for (Region& region : regions)
        region.notice = {region.planned, std::max(start_cycle, region.notice.start_cycle + 1)};
    note_start(*this);
}

bool Layout::take_back(const Layout& other, const Region& region) {
    const std::vector<Address> members = region.members.nodes();
    const std::set<Address> nodes(members.begin(), members.end());
    const auto overlaps = [&](const Region& each) {
        return std::ranges::any_of(each.members.nodes(), [&](Address node) { return nodes.contains(node); });
    };
    if (other.hop_key != hop_key || std::ranges::any_of(regions, overlaps)) return false;
    std::erase_if(changes, [&](const Change& change) { return std::ranges::any_of(change.regions, overlaps); });
    regions.push_back(region);
    for (const Change& change : other.changes) {
        if (change.kind == Change::Kind::standby && change.replaces == std::vector{region.name})
            changes.push_back(change);
    }
    return true;
}

void Deployment::set_layout(const Layout& layout) {
    std::set<Edition> editions;
    for (const Region& region : layout.regions) {
        editions.insert(region.planned);
        for (const Address node : region.members.devices) {
            const Part* before = find(node);
            if (before == nullptr) former_parents_[node].reset();
            if (before != nullptr && before->edition() != region.planned) former_parents_[node] = before->parent;
        }
    }
    for (const Change& change : layout.changes) {
        for (const Region& region : change.regions) editions.insert(region.planned);
    }
    std::erase_if(editions_, [&](const auto& entry) { return !editions.contains(entry.first); });
    for (const Edition edition : editions) editions_.try_emplace(edition);
    layout_ = layout;
    regions_ = {};
    for (std::size_t place = 0; place < layout_.regions.size(); ++place) {
        for (const Address node : layout_.regions[place].members.nodes()) regions_[node] = place;
    }
}

void Deployment::merge(const PlanUpdate& update) {
    const bool has_new_notices = !knows_notices_of(layout_, update.layout);
    if (has_new_notices) is_disputed_ = !knows_notices_of(update.layout, layout_);
    const bool contests_key = has_new_notices && is_disputed_ && update.layout.hop_key.key != layout_.hop_key.key;
    if (update.layout.supersedes(layout_)) set_layout(update.layout);
    if (contests_key) contested_key_ = layout_.hop_key.key;
    for (const Part& part : update.parts) {
        const auto edition = editions_.find(part.edition());
        if (edition != editions_.end()) edition->second.merge(part);
    }
}

void Deployment::Parts::merge(const Part& part) {
    const auto [place, is_new] = by_node.try_emplace(part.node);
    Part& kept = place->second;
    if (!is_new && part.version <= kept.version) return;
    if (kept.parent) std::erase(children[*kept.parent], part.node);
    if (part.parent) children[*part.parent].push_back(part.node);
    kept = part;
}

std::vector<PlanUpdate> Deployment::whole() const {
    std::vector<PlanUpdate> updates{{layout_}};
    std::size_t bytes = 0;
    for (const auto& [edition, parts] : editions_) {
        for (const auto& [node, part] : std::map(parts.by_node.begin(), parts.by_node.end())) {
            bytes += sizeof part + part.assignment.plan.size();
            if (bytes > most_update_bytes * updates.size()) updates.push_back({layout_});
            updates.back().parts.push_back(part);
        }
    }
    return updates;
}

const Part* Deployment::find(Edition edition, Address node) const {
    const auto parts = editions_.find(edition);
    if (parts == editions_.end()) return nullptr;
    const auto found = parts->second.by_node.find(node);
    return found != parts->second.by_node.end() ? &found->second : nullptr;
}

std::optional<Address> Deployment::planned_parent(Edition edition, Address node) const {
    const Part* part = find(edition, node);
    return part != nullptr ? part->parent : std::nullopt;
}

std::span<const Address> Deployment::planned_children(Edition edition, Address node) const {
    const auto parts = editions_.find(edition);
    return parts != editions_.end() ? std::span(parts->second.children.of(node)) : std::span<const Address>();
}

std::vector<Part> Deployment::parts_of(Address node) const {
    std::vector<Part> found;
    for (const auto& [edition, parts] : editions_) {
        if (const Part* part = find(edition, node)) found.push_back(*part);
    }
    return found;
}

const Part* Deployment::find(Address node) const {
    const std::optional<std::size_t> place = region_of(node);
    return place ? find(layout_.regions[*place].planned, node) : nullptr;
}

std::optional<Address> Deployment::parent_at(Address node, std::int64_t cycle) const {
    const std::optional<std::size_t> place = region_of(node);
    if (!place) return std::nullopt;
    if (cycle < layout_.regions[*place].notice.start_cycle) return former_parents_.of(node);
    return planned_parent(layout_.regions[*place].planned, node);
}

std::vector<Address> ancestors(Address node, const std::function<std::optional<Address>(Address)>& parent_of) {
    constexpr std::size_t usual_hops = 12;
    std::vector<Address> above;
    above.reserve(usual_hops);
    for (std::optional<Address> next = parent_of(node); next; next = parent_of(*next)) {
        if (above.size() > most_route_hops) return {};
        above.push_back(*next);
    }
    return above;
}

}  // namespace punctual::mesh

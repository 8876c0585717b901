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
            if (before == nullptr) former_parents_.erase(node);
            if (before != nullptr && before->edition() != region.planned) former_parents_[node] = before->parent;
        }
    }
    for (const Change& change : layout.changes) {
        for (const Region& region : change.regions) editions.insert(region.planned);
    }
    std::erase_if(editions_, [&](const auto& entry) { return !editions.contains(entry.first); });
    for (const Edition edition : editions) editions_.try_emplace(edition);
    layout_ = layout;
    regions_.clear();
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
        if (edition == editions_.end()) continue;
        Part& kept = edition->second.try_emplace(part.node, part).first->second;
        if (part.version > kept.version) kept = part;
    }
}

std::vector<PlanUpdate> Deployment::whole() const {
    std::vector<PlanUpdate> updates{{layout_}};
    std::size_t bytes = 0;
    for (const auto& [edition, parts] : editions_) {
        for (const auto& [node, part] : std::map(parts.begin(), parts.end())) {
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
    const auto found = parts->second.find(node);
    return found != parts->second.end() ? &found->second : nullptr;
}

const Part* Deployment::find(Address node) const {
    const std::optional<std::size_t> place = region_of(node);
    return place ? find(layout_.regions[*place].planned, node) : nullptr;
}

std::optional<std::size_t> Deployment::region_of(Address node) const {
    const auto found = regions_.find(node);
    return found != regions_.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<Address> Deployment::parent_at(Address node, std::int64_t cycle) const {
    const std::optional<std::size_t> place = region_of(node);
    if (!place) return std::nullopt;
    if (cycle < layout_.regions[*place].notice.start_cycle) {
        const auto former = former_parents_.find(node);
        return former != former_parents_.end() ? former->second : std::nullopt;
    }
    const Part* part = find(layout_.regions[*place].planned, node);
    return part != nullptr ? part->parent : std::nullopt;
}

std::vector<Address> ancestors(Address node, const std::function<std::optional<Address>(Address)>& parent_of) {
    std::vector<Address> above;
    for (std::optional<Address> next = parent_of(node); next; next = parent_of(*next)) {
        if (above.size() > most_route_hops) return {};
        above.push_back(*next);
    }
    return above;
}

}  // namespace punctual::mesh

#include "punctual/mesh/manage/deployment.hpp"

namespace punctual::mesh {

void Deployment::merge(const PlanUpdate& update) {
    if (update.layout.version > layout_.version) {
        layout_ = update.layout;
        regions_.clear();
        for (std::size_t place = 0; place < layout_.regions.size(); ++place) {
            for (const Address node : layout_.regions[place].members.nodes()) regions_[node] = place;
        }
    }
    for (const Part& part : update.parts) {
        Part& kept = parts_[part.node];
        if (part.version > kept.version) kept = part;
    }
    std::erase_if(parts_, [&](const auto& entry) {
        const std::optional<std::size_t> place = region_of(entry.first);
        return !place || entry.second.version < std::max<PlanVersion>(layout_.regions[*place].planned, 1);
    });
}

PlanUpdate Deployment::whole() const {
    PlanUpdate update{layout_};
    for (const auto& [node, part] : parts_) update.parts.push_back(part);
    return update;
}

const Part* Deployment::find(Address node) const {
    const auto found = parts_.find(node);
    return found != parts_.end() ? &found->second : nullptr;
}

std::optional<std::size_t> Deployment::region_of(Address node) const {
    const auto found = regions_.find(node);
    return found != regions_.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<Address> Deployment::parent_at(Address node, std::int64_t cycle) const {
    const Part* part = find(node);
    if (part == nullptr) return std::nullopt;
    return cycle < part->assignment.start_cycle ? part->former_parent : part->parent;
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

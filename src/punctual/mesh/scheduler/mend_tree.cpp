#include "punctual/mesh/scheduler/mend_tree.hpp"

#include <algorithm>

#include "punctual/mesh/scheduler/ways_up.hpp"

namespace punctual::mesh::scheduler {
namespace {

constexpr float most_good_failure = 0.1F;
/// A link that delivers less is in doubt for another reason than its signal.
constexpr float least_trusted_delivery = 0.65F;

class TreeMender {
public:
    TreeMender(Draft& draft, const RunningPlan& running, const BarredMoves& barred)
        : draft_(draft), running_(running), barred_(barred), followers_(draft.model.size()) {
        for (const RadioIndex device : draft.model.all()) {
            if (draft.is_gateway(device)) continue;
            const std::optional<RadioIndex> parent = running.parent(device);
            (parent && !is_lost(draft.model, device, *parent) ? followers_[*parent] : orphans_).push_back(device);
            // Until it has moved, nobody may take its place in the tables.
            if (parent) draft.radios[device].table.push_back(*parent);
            if (parent && !draft.is_gateway(*parent)) draft.radios[*parent].table.push_back(device);
        }
    }

    std::vector<RadioIndex> run() {
        for (const GatewayRoles& gateway : draft_.demand.gateways) {
            for (const RadioIndex child : followers_[gateway.node]) attach(child, gateway.node);
        }
        // A good link to an orphan that is still to be placed is better than a fair one now.
        while (move_orphans(most_good_failure, true) || move_orphans(most_dependable_failure) || loosen_subtrees() ||
               restore_an_orphan() || move_orphans(1)) {
        }
        for (const RadioIndex relay : suspects_) {
            if (!draft_.radios[relay].children.empty()) keep_appointments(relay);
        }
        return moved_;
    }

private:
    /// With those of its followers that have not gone elsewhere.
    void attach(RadioIndex device, RadioIndex parent) {
        std::vector subtree{device};
        draft_.adopt(device, parent);
        for (std::size_t next = 0; next < subtree.size(); ++next) {
            for (const RadioIndex child : followers_[subtree[next]]) {
                if (draft_.is_planned(child)) continue;
                draft_.adopt(child, subtree[next]);
                subtree.push_back(child);
            }
        }
        for (const RadioIndex member : subtree)
            may_be_dead(member) ? suspects_.push_back(member) : keep_appointments(member);
        if (const std::optional<RadioIndex> former = running_.parent(device); former != parent) {
            moved_.push_back(device);
            std::erase(draft_.radios[device].table, former);
            if (former) std::erase(draft_.radios[*former].table, device);
        }
        std::erase_if(orphans_, [&](RadioIndex orphan) { return draft_.is_planned(orphan); });
    }

    /// All its children have lost it. If they all move, their new ways get the time of its appointments.
    [[nodiscard]] bool may_be_dead(RadioIndex relay) const {
        return followers_[relay].empty() && !running_.part(relay).incoming.empty() &&
               draft_.model.path(relay, draft_.radios[relay].way_up->to).delivery < least_trusted_delivery;
    }

    void keep_appointments(RadioIndex device) {
        DraftLink& link = *draft_.radios[device].way_up;
        const Link* old = running_.find(link);
        if (old == nullptr) return;
        for (const Appointment& appointment : old->appointments)
            draft_.add_appointment(link, running_.slot(link, appointment));
    }

    bool move_orphans(float most_failure, bool several = false) {
        const std::size_t before = orphans_.size();
        for (const RadioIndex device : std::vector(orphans_)) {
            if (draft_.is_planned(device)) continue;
            const std::vector<RadioIndex> parents = possible_parents(draft_, device);
            const auto parent = std::ranges::find_if(parents, [&](RadioIndex node) {
                return !barred_.contains({device, node}) && is_dependable(draft_.model, device, node, most_failure);
            });
            if (parent == parents.end()) continue;
            attach(device, *parent);
            // If its former parent is an orphan too, that may follow it and bring the other children along.
            const std::optional<RadioIndex> former = running_.parent(device);
            if (!several || (former && !draft_.is_planned(*former))) break;
        }
        return orphans_.size() < before;
    }

    /// An orphan's children may reach the tree although it can't, and it may then go through one of them.
    bool loosen_subtrees() {
        const std::size_t before = orphans_.size();
        for (std::size_t place = 0; place < before; ++place) {
            for (const RadioIndex child : followers_[orphans_[place]]) {
                if (!draft_.is_planned(child) && std::ranges::count(orphans_, child) == 0) orphans_.push_back(child);
            }
        }
        return orphans_.size() > before;
    }

    bool restore_an_orphan() {
        const auto orphan = std::ranges::find_if(orphans_, [&](RadioIndex device) {
            const std::optional<RadioIndex> parent = running_.parent(device);
            return parent && draft_.is_planned(*parent);
        });
        if (orphan == orphans_.end()) return false;
        attach(*orphan, running_.parent(*orphan).value());
        return true;
    }

    Draft& draft_;
    const RunningPlan& running_;
    const BarredMoves& barred_;
    std::vector<std::vector<RadioIndex>> followers_;  ///< By node: its children whose links to it still work.
    std::vector<RadioIndex> orphans_;
    std::vector<RadioIndex> moved_;
    std::vector<RadioIndex> suspects_;
};

}  // namespace

std::vector<RadioIndex> mend_tree(Draft& draft, const RunningPlan& running, const BarredMoves& barred) {
    return TreeMender(draft, running, barred).run();
}

}  // namespace punctual::mesh::scheduler

#include "punctual/links/history.hpp"

#include <algorithm>

namespace punctual::links {
namespace {

auto first_after(const std::vector<std::shared_ptr<const Statement>>& statements, TrueTime time) {
    return std::ranges::upper_bound(statements, time, {}, [](const auto& statement) { return statement->at; });
}

/// Statements from before and after a new plan may form a loop, which ends the way.
std::vector<Address> follow(const Snapshot& snapshot, Address first, const auto& next_of) {
    std::vector<Address> way{first};
    for (auto node = snapshot.find(first); node != snapshot.end(); node = snapshot.find(way.back())) {
        const std::optional<Address> next = next_of(node->second->links);
        if (!next || std::ranges::count(way, *next) > 0) break;
        way.push_back(*next);
    }
    return way;
}

}  // namespace

void History::add(TrueTime at, wire::NodeLinks links) {
    using Neighbours = std::vector<wire::HeardNeighbour>;
    auto& statements = nodes_[links.node];
    std::optional<Neighbours> heard = std::exchange(links.neighbours, {});
    Statement added{at, std::move(links), at};
    if (heard || statements.empty()) {
        added.neighbours = std::make_shared<Neighbours>(std::move(heard).value_or(Neighbours()));
    } else {
        added.neighbours = statements.back()->neighbours;
        added.neighbours_at = statements.back()->neighbours_at;
    }
    statements.push_back(std::make_shared<Statement>(std::move(added)));
}

void History::forget_before(TrueTime time) {
    for (auto& [node, statements] : nodes_) {
        const auto later = first_after(statements, time);
        if (later != statements.begin()) statements.erase(statements.begin(), std::prev(later));
    }
}

Snapshot History::at(TrueTime time) const {
    Snapshot snapshot;
    for (const auto& [node, statements] : nodes_) {
        const auto later = first_after(statements, time);
        if (later != statements.begin()) snapshot.emplace_hint(snapshot.end(), node, *std::prev(later));
    }
    return snapshot;
}

std::vector<Address> way_up(const Snapshot& snapshot, Address node) {
    return follow(snapshot, node, [](const wire::NodeLinks& links) {
        return links.ways_up.empty() ? std::nullopt : std::optional(links.ways_up.front());
    });
}

std::vector<Address> way_down(const Snapshot& snapshot, Address gateway, FlowId valve) {
    return follow(snapshot, gateway, [valve](const wire::NodeLinks& links) {
        const auto way = std::ranges::find(links.ways_down, valve, &wire::WayDown::flow);
        return way == links.ways_down.end() ? std::nullopt : std::optional(way->next);
    });
}

}  // namespace punctual::links

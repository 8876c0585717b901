#include "punctual/gateway/scope.hpp"

#include <set>

#include "punctual/core/lineage.hpp"
#include "punctual/core/names.hpp"
#include "punctual/wire/peer_clock.hpp"

namespace punctual {

Scope::Scope(const Permit& permit, const Directory& lists) {
    if (permit.only.empty()) return;
    std::set<std::string> names;
    for (const std::string& name : permit.only) names.insert(folded(name));
    flows_.emplace();
    for (const FlowEntry& flow : with_removed(lists).flows) {
        if (names.contains(folded(flow.name)) || names.contains(folded(flow.loop))) flows_->add(number(flow.spec.id));
    }
}

void Scope::change_to(Scope next) {
    constexpr int time_to_close = 5s / beat_period;
    if (flows_ == next.flows_) return;
    if (ticks_to_close_ == 0) former_ = {};
    for (const NumberSet::Run run : flows_ ? flows_->runs() : std::vector<NumberSet::Run>{}) former_.add(run);
    flows_ = std::move(next.flows_);
    ticks_to_close_ = time_to_close;
}

std::optional<NumberSet> Scope::among(std::optional<NumberSet> flows) const {
    if (!flows_) return flows;
    if (!flows || !flows->well_formed()) return flows_;
    NumberSet outside = *flows;
    outside.remove(*flows_);
    flows->remove(outside);
    return flows;
}

Directory Scope::part_of(Directory lists) const {
    std::erase_if(lists.flows, [this](const FlowEntry& flow) { return !has(flow.spec.id); });
    std::erase_if(lists.past.flows, [this](const RemovedFlow& flow) { return !has(flow.id); });
    keep(lists.ranges);
    keep(lists.past.deadlines);
    keep(lists.instruments.listed);
    keep(lists.instruments.revisions);
    keep(lists.unlabelled);
    keep(lists.last_rows);
    return lists;
}

}  // namespace punctual

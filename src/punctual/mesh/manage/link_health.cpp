#include "punctual/mesh/manage/link_health.hpp"

#include <algorithm>

#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

/// Longer than two gaps between a node's reports of a lost link.
constexpr Duration fault_life = 7min;
/// A link that mends and breaks again is held out for this long, and twice as long each further time. One that works
/// in one direction only would otherwise be taken back at each beacon.
constexpr Duration first_link_hold = 10s;
constexpr int most_link_hold_doublings = 6;
constexpr Duration forgetting_gap = 1s;
constexpr Duration time_to_restart = 5s;

}  // namespace

void LinkHealth::on_report(Instant now, Address node, std::optional<Address> parent, const DeviceReport& report,
                           const std::function<bool(Address)>& is_explained) {
    using enum DeviceReport::Purpose;
    Node& own = nodes_[node];
    own.heard_at = now;
    complaints_ -= own.complains ? 1 : 0;
    own.complains =
        report.purpose == ask || report.purpose == plea || std::ranges::any_of(report.losses, &LinkLoss::is_used);
    complaints_ += own.complains ? 1 : 0;
    if (report.purpose == confirm) own.confirmed_at = now;
    if (report.purpose == ask || (report.purpose == confirm && own.is_asking)) {
        own.asked_at = now;
        own.is_asking = report.purpose == ask;
    }
    if (report.purpose == ask) excuse(now, node);
    if (report.purpose != news) return;

    if (now >= forgets_at_) forget_old_links(now);
    for (const auto& [neighbour, is_used] : report.losses) {
        if (!is_used || is_explained(neighbour)) continue;
        Link& link = links_[{neighbour, node}];
        if (link.losses == 0) lost_neighbours_[node].push_back(neighbour);
        if (link.losses == 0 || !link.is_out(now)) {
            link.lost_at = now;
            link.is_to_parent = neighbour == parent;
        }
        link.losses += std::exchange(link.is_mended, false) ? 1 : 0;
        link.told_at = now;
    }
    for (const Address lost : lost_neighbours_.of(node)) {
        Link& link = links_.at({lost, node});
        if (link.is_mended) continue;
        link.is_mended = std::ranges::count(report.losses, lost, &LinkLoss::neighbour) == 0;
        const Duration hold = first_link_hold * ((1 << std::min(link.losses - 1, most_link_hold_doublings)) / 2);
        link.trusted_at = now + (link.is_mended ? hold : fault_life);
    }
}

void LinkHealth::forget_old_links(Instant now) {
    forgets_at_ = now + forgetting_gap;
    std::erase_if(links_, [&](const auto& entry) {
        const bool is_old = now >= entry.second.trusted_at + fault_life;
        if (is_old) std::erase(lost_neighbours_[entry.first.reporter], entry.first.lost);
        return is_old;
    });
}

void LinkHealth::on_message(Instant now, Address device) {
    Node& own = nodes_[device];
    own.heard_at = own.message_at = now;
}

void LinkHealth::excuse(Instant now, Address node) {
    const auto mend = [&](Link& link) {
        link.is_mended = true;
        link.trusted_at = std::min(link.trusted_at, now);
    };
    for (const Address lost : lost_neighbours_.of(node)) mend(links_.at({lost, node}));
    for (auto entry = links_.lower_bound({node, Address{}}); entry != links_.end() && entry->first.lost == node;
         ++entry)
        mend(entry->second);
}

std::size_t LinkHealth::lost_by(Address node) const {
    return std::count_if(links_.lower_bound({node, Address{}}), links_.upper_bound({node, broadcast}),
                         [](const auto& entry) { return !entry.second.is_mended; });
}

bool LinkHealth::is_overdue(Instant now, Address device) const {
    return of(device).has_heartbeats() && now >= of(device).heard_at + timing::heartbeat_gap;
}

Instant LinkHealth::unheard_since(const Ends& ends, const Link& link) const {
    const Node& lost = of(ends.lost);
    if (lost.has_heartbeats()) return std::max(link.lost_at, lost.heard_at + timing::missed_heartbeat);
    return lost.heard_at < link.lost_at ? link.lost_at : never;
}

bool LinkHealth::is_silent(Instant now, Address device) const {
    const auto has_lost_it = [&](const auto& entry) {
        return !entry.second.is_mended && now - time_to_restart >= unheard_since(entry.first, entry.second);
    };
    // One that was complaining is more likely to be jammed or cut off, and needs the next plan most.
    return !of(device).complains &&
           std::any_of(links_.lower_bound({device, Address{}}), links_.upper_bound({device, broadcast}), has_lost_it);
}

Instant LinkHealth::dead_since(Address relay, bool lacks_its_part) const {
    Instant first = never;
    Instant second = never;
    for (auto entry = links_.lower_bound({relay, Address{}}); entry != links_.end() && entry->first.lost == relay;
         ++entry) {
        const Link& link = entry->second;
        if (!link.is_to_parent || link.is_mended) continue;
        second = std::min(second, unheard_since(entry->first, link));
        if (second < first) std::swap(first, second);
    }
    if (first == never || of(relay).complains) return never;
    if (of(relay).has_heartbeats()) return first;
    return std::min(second, lacks_its_part ? first + time_to_restart : never);
}

}  // namespace punctual::mesh

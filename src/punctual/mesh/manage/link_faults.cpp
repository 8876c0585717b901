#include "punctual/mesh/manage/link_faults.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// Longer than two gaps between a node's reports of a lost link.
constexpr Duration fault_life = 7min;
/// A link that mends and breaks again is held out for this long, and twice as long each further time. One that works
/// in one direction only would otherwise be taken back at each beacon.
constexpr Duration first_hold = 10s;
constexpr int most_hold_doublings = 6;
/// A link to a device is broken until that has its new part, and the sender has its clock.
constexpr Duration change_explains = 3s;
/// A patch is enough for a fault that ends sooner.
constexpr Duration lasting = 10s;
/// A patch takes only dependable links, so undoing it is not pressing.
constexpr Duration patch_life = 1min;
/// As `LinkReport::delivery`.
constexpr std::uint8_t lost_delivery = 1;

/// For the other links of a device that so many neighbours have lost since it was last heard. They look better than the
/// lost ones, in case it lives. A patch tries one or two of them, and then takes the device for dead.
std::uint8_t most_delivery(std::size_t losses) {
    constexpr std::array<std::uint8_t, 5> by_losses{15, 15, 9, 9, 6};
    return by_losses.at(std::min(losses, by_losses.size() - 1));
}

}  // namespace

bool LinkFaults::is_changing_plans(Instant now, Address node) const {
    const auto asked = asked_at_.find(node);
    const std::optional<std::size_t> region = view_.deployment.region_of(node);
    if (asked != asked_at_.end() && now < asked->second + (asking_.contains(node) ? lasting : change_explains))
        return true;
    return region &&
           view_.cycle_at(now - change_explains) < view_.deployment.layout().regions[*region].notice.start_cycle;
}

/// A device that is silent may be dead, and will then never have its part.
bool LinkFaults::awaits_part(Instant now, Address node) const {
    const Part* part = view_.deployment.find(node);
    if (part == nullptr || !part->parent || !part->assignment.patches || view_.holds(*part)) return false;
    // The patch may have put it where no part can reach it.
    if (has_ignored_its_part(now, node)) return false;
    const auto heard = heard_at_.find(node);
    return heard != heard_at_.end() && now < heard->second + change_explains;
}

bool LinkFaults::has_ignored_its_part(Instant now, Address node) const {
    const Part* part = view_.deployment.find(node);
    return part != nullptr && part->parent && !view_.holds(*part) &&
           view_.time.mapping.to_network(now) >= issued_at(part->version) + change_explains;
}

bool LinkFaults::on_report(Instant now, Address node, const DeviceReport& report) {
    using enum DeviceReport::Purpose;
    heard_at_[node] = now;
    if (report.purpose == ask) {
        excuse(now, node);
        asking_.insert(node);
    }
    if (report.purpose == ask || (report.purpose == confirm && asking_.erase(node) > 0)) asked_at_[node] = now;
    if (report.purpose != news) return false;

    std::erase_if(faults_, [&](const auto& entry) { return now >= entry.second.until + fault_life; });
    const Part* part = view_.deployment.find(node);
    bool is_relied_on = false;
    for (const auto& [neighbour, is_used] : report.losses) {
        // The links of an outdated part break by themselves.
        if (!is_used || part == nullptr || (report.held != part->version && neighbour != part->parent) ||
            awaits_part(now, neighbour) || is_changing_plans(now, neighbour) || is_changing_plans(now, node))
            continue;
        Fault& fault = faults_[{node, neighbour}];
        if (fault.times_lost == 0 || now >= fault.until) fault.since = now;
        fault.times_lost += std::exchange(fault.is_mended, false) ? 1 : 0;
        is_relied_on = true;
    }
    for (auto& [ends, fault] : faults_) {
        if (ends.first != node || fault.is_mended) continue;
        fault.is_mended = std::ranges::count(report.losses, ends.second, &LinkLoss::neighbour) == 0;
        const Duration hold = first_hold * ((1 << std::min(fault.times_lost - 1, most_hold_doublings)) / 2);
        fault.until = now + (fault.is_mended ? hold : fault_life);
    }
    return is_relied_on;
}

void LinkFaults::excuse(Instant now, Address node) {
    for (auto& [ends, fault] : faults_) {
        if (ends.first != node && ends.second != node) continue;
        fault.is_mended = true;
        fault.until = std::min(fault.until, now);
    }
}

void LinkFaults::on_planned(Instant now, std::span<const Address> nodes, Allowance allowance) {
    for (auto& [ends, fault] : faults_) {
        if (!std::ranges::binary_search(nodes, ends.first)) continue;
        if (allowance == Allowance::whole_plan) fault.allowance = Allowance::none;
        if (now < fault.until) fault.allowance = std::max(fault.allowance, allowance);
    }
}

std::vector<std::pair<Address, Instant>> LinkFaults::changes(
    Instant now, const std::function<bool(Address)>& plans_are_cheap) const {
    std::vector<std::pair<Address, Instant>> changes;
    for (const auto& [ends, fault] : faults_) {
        const bool keeps_patch = fault.allowance == Allowance::patch && !plans_are_cheap(ends.first);
        const Instant undone_at = fault.until + (keeps_patch ? patch_life : 0s);
        if (now >= undone_at && fault.allowance != Allowance::none) changes.emplace_back(ends.first, undone_at);
        if (now < fault.until && now >= fault.since + lasting && fault.allowance != Allowance::whole_plan)
            changes.emplace_back(ends.first, fault.since + lasting);
    }
    return changes;
}

std::size_t LinkFaults::newly_lost(Instant now, std::size_t region, Duration within) const {
    std::set<Address> nodes;
    for (const auto& [ends, fault] : faults_) {
        if (now < fault.since + within && view_.deployment.region_of(ends.first) == region) nodes.insert(ends.second);
    }
    return nodes.size();
}

bool LinkFaults::is_confirmed(Instant now, Address node, bool trusts_children) const {
    const Part* part = trusts_children ? view_.deployment.find(node) : nullptr;
    std::multiset<Address> lost;
    for (const auto& [ends, fault] : faults_) {
        if (!fault.is_mended) lost.insert(ends.second);
    }
    return std::ranges::any_of(faults_, [&](const auto& entry) {
        const auto& [ends, fault] = entry;
        return ends.first == node && !fault.is_mended &&
               (lost.count(ends.second) > 1 || now >= fault.since + lasting / 4 ||
                (part != nullptr && part->parent == ends.second));
    });
}

void LinkFaults::discount(Instant now, std::vector<RadioReport>& survey,
                          const std::function<bool(Address, Address)>& is_lost_too) const {
    std::set<std::pair<Address, Address>> lost;
    std::multiset<Address> unheard;  ///< Once for each neighbour that has lost it since its last report.
    std::set<Address> dead;
    for (const auto& [ends, fault] : faults_) {
        if (now >= fault.until) continue;
        lost.insert(std::minmax(ends.first, ends.second));
        const auto heard = heard_at_.find(ends.second);
        if (!view_.is_ready(ends.second) && (heard == heard_at_.end() || heard->second < fault.since)) {
            unheard.insert(ends.second);
            if (now >= fault.since + lasting && has_ignored_its_part(now, ends.second)) dead.insert(ends.second);
        }
    }
    for (RadioReport& report : survey) {
        for (LinkReport& link : report.links) {
            link.delivery = std::min(
                {link.delivery, most_delivery(unheard.count(report.node)), most_delivery(unheard.count(link.from))});
            if (lost.contains(std::minmax(report.node, link.from)) || is_lost_too(report.node, link.from) ||
                dead.contains(report.node) || dead.contains(link.from))
                link.delivery = std::min(link.delivery, lost_delivery);
        }
    }
}

}  // namespace punctual::mesh

#include "punctual/mesh/manage/link_faults.hpp"

#include <algorithm>
#include <set>

namespace punctual::mesh {
namespace {

constexpr Duration forgiven_after = 5min;
/// A link to a device that has restarted is broken until that has its plan and the sender has its clock.
constexpr Duration restart_explains = 3s;
/// As `LinkReport::delivery`. The other links of a device that may be dead must look better than the broken one, in
/// case the device lives.
constexpr std::uint8_t broken_delivery = 1;
constexpr std::uint8_t doubtful_delivery = 6;

}  // namespace

void LinkFaults::on_report(Instant now, Address node, const DeviceReport& report, const PlantView& view) {
    const bool has_restarted = report.purpose == DeviceReport::Purpose::ask;
    if (has_restarted) std::erase_if(faults_, [&](const auto& entry) { return entry.second.neighbour == node; });
    for (auto& [ends, fault] : faults_) fault.neighbour_may_be_dead &= fault.neighbour != node;
    if (has_restarted || report.purpose == DeviceReport::Purpose::confirm) took_plan_at_[node] = now;

    const Part& part = *view.deployment.find(node);
    for (const Address neighbour : report.broken) {
        // The links of an outdated plan break by themselves.
        if (report.held != part.version && neighbour != part.parent) continue;
        const auto taken = took_plan_at_.find(neighbour);
        if (taken != took_plan_at_.end() && now < taken->second + restart_explains) continue;
        // If a plan has kept a link that was known to be broken, there is no other, and a new plan would not help.
        const bool is_device = std::ranges::binary_search(view.lists.devices, neighbour);
        faults_.try_emplace(std::minmax(node, neighbour), Fault{node, neighbour, now, false, is_device})
            .first->second.reported_at = now;
    }
}

void LinkFaults::forgive(Instant now) {
    std::erase_if(faults_, [&](const auto& entry) { return now >= entry.second.reported_at + forgiven_after; });
}

std::vector<Address> LinkFaults::unplanned() const {
    std::vector<Address> reporters;
    for (const auto& [ends, fault] : faults_) {
        if (!fault.planned) reporters.push_back(fault.reporter);
    }
    return reporters;
}

void LinkFaults::discount(std::vector<RadioReport>& survey) const {
    std::set<Address> doubtful;
    for (const auto& [ends, fault] : faults_) {
        if (fault.neighbour_may_be_dead) doubtful.insert(fault.neighbour);
    }
    for (RadioReport& report : survey) {
        for (LinkReport& link : report.links) {
            if (doubtful.contains(report.node) || doubtful.contains(link.from))
                link.delivery = std::min(link.delivery, doubtful_delivery);
            if (faults_.contains(std::minmax(report.node, link.from)))
                link.delivery = std::min(link.delivery, broken_delivery);
        }
    }
}

void LinkFaults::on_planned(std::span<const Address> nodes) {
    for (auto& [ends, fault] : faults_) fault.planned |= std::ranges::binary_search(nodes, fault.reporter);
}

}  // namespace punctual::mesh

#include "punctual/mesh/manage/repairs.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// Newcomers that get power together are planned together, since each may be another's best parent. None waits longer
/// than this for its own survey or the others'.
constexpr Duration survey_patience = 10s;
constexpr Duration company_patience = 2500ms;
/// While devices restart, links break that need no patch. Those that do are reported again.
constexpr Duration restarts_end_after = 2s;
/// Devices for each gateway. So small a region gets a new plan in a second or two, and so follows every change.
constexpr std::size_t small_region = 40;
/// Devices for each channel. With more, a plan's parts collide with the flows, and cost them their promises.
constexpr std::size_t small_crowd = 12;
/// In a larger one, parts take air from the flows for tens of seconds. A whole plan needs a change for each so many
/// devices.
constexpr std::size_t devices_for_a_change = 4;
/// With more nodes newly lost than this, or more parts still on their way, links are breaking for lack of air. Repairs
/// would break more: they took `hall` from 0.92 to 0.12 (journal/mesh-following-links.md).
constexpr std::size_t most_troubled_nodes = 6;
/// Fewer changes earn one after this long.
constexpr Duration longest_neglect = 5min;
/// It waits until no change has come for the first of these, or the first change is as old as the second.
constexpr Duration settling = 2s;
constexpr Duration longest_settling = 7s;
/// Links of a large region count as still breaking for this long after the last.
constexpr Duration trouble_memory = 20s;
/// A patch is given this long to work, before a plea costs its device the plan.
constexpr Duration patch_patience = 2s;

}  // namespace

void Repairs::on_newcomer(Instant now, Address device, const DeviceReport& report) {
    Newcomer& newcomer = newcomers_.try_emplace(device, Newcomer{now}).first->second;
    // Only the first gateway places newcomers, so at the others this may be left from an earlier time.
    if (now > newcomer.asked_at + 2 * survey_patience) newcomer = {now};
    newcomer.is_surveyed |= report.ends_survey || report.held;
}

std::vector<Address> Repairs::take_request(Instant now, Address device, const DeviceReport& report) {
    using enum DeviceReport::Purpose;
    if (report.purpose == ask && newcomers_.contains(device) && !newcomers_.at(device).is_surveyed)
        return strays_.way_from(now, device, view_.survey.links_of(device));
    if (report.purpose != plea || has_help_coming(now, device)) return {};
    std::vector<Address> way = strays_.way_from(now, device, report.links);
    if (way.empty() || !strays_.take_turn(now, device)) return {};
    return way;
}

bool Repairs::has_help_coming(Instant now, Address device) const {
    if (const std::optional<std::size_t> place = view_.deployment.region_of(device)) {
        const Region& region = view_.deployment.layout().regions[*place];
        const Part* part = view_.deployment.find(device);
        const bool is_just_patched = part != nullptr && part->assignment.patches &&
                                     view_.time.mapping.to_network(now) < issued_at(part->version) + patch_patience;
        if (is_just_patched || is_crowded(now, *place)) return true;
        // A small region's parts have long arrived wherever they can.
        if (is_small(*place) && view_.can_run(region)) return false;
        if (view_.cycle_at(now - trouble_memory) < region.notice.start_cycle) return true;
    }
    const auto includes_it = [&](const Change& change) {
        return (change.is_urgent || change.absent) && view_.wants(change) &&
               std::ranges::any_of(change.regions, [&](const Region& next) {
                   return std::ranges::binary_search(next.members.devices, device);
               });
    };
    return std::ranges::any_of(view_.deployment.layout().changes, includes_it);
}

void Repairs::on_report(Instant now, Address node, const DeviceReport& report) {
    using enum DeviceReport::Purpose;
    for (const auto& [one, other] : strays_.on_report(now, node, report)) on_changed_link(now, one, other);
    if (report.purpose == plea) return;
    const bool has_part = view_.deployment.find(node) != nullptr;
    if (!has_part && report.purpose != confirm && !view_.deployment.layout().regions.empty())
        on_newcomer(now, node, report);
    if (has_part) newcomers_.erase(node);
    if (has_part && report.purpose == ask && !report.held && view_.is_current(node)) restart_at_ = now;
    if (report.purpose == news && report.noise && view_.survey.differs(node, *report.noise, view_.hardware))
        noise_changed_at_.try_emplace(node, now);
    if (report.purpose == confirm) confirmed_at_ = now;
    if (!faults_.on_report(now, node, report)) return;
    cut_off_.insert(node);
    lost_a_link_at_[node] = now;
}

void Repairs::on_correction(Instant now, const RadioReport& report) {
    for (const LinkReport& link : report.links) {
        strays_.restore(report.node, link.from);
        on_changed_link(now, report.node, link.from);
    }
}

void Repairs::on_changed_link(Instant now, Address one, Address other) {
    const std::optional<std::size_t> here = view_.deployment.region_of(one);
    const std::optional<std::size_t> there = view_.deployment.region_of(other);
    if (here == there) {
        corrected_at_.try_emplace(other, now);
    } else if (here && there && is_small(*here) && is_small(*there)) {
        redraw_at_ = std::min(redraw_at_, now + longest_settling);
    }
}

bool Repairs::take_redraw(Instant now) {
    if (now < redraw_at_ || view_.is_changing()) return false;
    redraw_at_ = never;
    return true;
}

/// Each goes to the region of the neighbour that it hears best, which may be another newcomer.
void Repairs::place_newcomers(Instant now, std::vector<Need>& needs) {
    std::erase_if(newcomers_, [&](const auto& entry) {
        return view_.deployment.region_of(entry.first) || !std::ranges::binary_search(view_.lists.devices, entry.first);
    });
    const auto has_waited = [&](const auto& entry) { return now >= entry.second.asked_at + survey_patience; };
    const auto is_ready = [&](const auto& entry) { return entry.second.is_surveyed || has_waited(entry); };
    if (!std::ranges::all_of(newcomers_, is_ready) && std::ranges::none_of(newcomers_, has_waited)) return;
    // One with an old survey is ready at once, perhaps before its only good parent has asked.
    const auto is_fresh = [&](const auto& entry) { return now < entry.second.asked_at + company_patience; };
    const auto is_missing = [&](Address device) {
        return !view_.deployment.region_of(device) && !newcomers_.contains(device);
    };
    if (newcomers_.empty() ||
        (std::ranges::all_of(newcomers_, is_fresh) && std::ranges::any_of(view_.lists.devices, is_missing)))
        return;
    std::vector<Address> waiting;
    for (const auto& entry : newcomers_) {
        if (is_ready(entry)) waiting.push_back(entry.first);
    }
    std::erase_if(newcomers_, is_ready);

    std::map<Address, std::optional<std::size_t>> placed;
    const auto place = [&](Address newcomer) {
        std::optional<std::size_t>& region = placed[newcomer];
        int best = -1;
        for (const LinkReport& link : view_.survey.links_of(newcomer)) {
            const std::optional<std::size_t> other = std::max(view_.deployment.region_of(link.from), placed[link.from]);
            if (other && link.best > best) std::tie(region, best) = std::pair(other, link.best);
        }
        if (!region) return false;
        needs[*region].newcomers.push_back(newcomer);
        joined_at_[newcomer] = now;
        return true;
    };
    while (std::erase_if(waiting, place) > 0) {
    }
}

bool Repairs::is_small(std::size_t region) const {
    const Members& members = view_.deployment.layout().regions[region].members;
    return members.devices.size() <=
           std::min(small_region * members.gateways.size(), small_crowd * view_.hardware.channels.size());
}

bool Repairs::is_crowded(Instant now, std::size_t region) const {
    const auto lacks_its_part = [&](Address device) { return !view_.is_current(device); };
    const std::vector<Address>& devices = view_.deployment.layout().regions[region].members.devices;
    const bool is_delivering = now < confirmed_at_ + restarts_end_after &&
                               std::cmp_greater(std::ranges::count_if(devices, lacks_its_part), most_troubled_nodes);
    return is_delivering ||
           (!is_small(region) && faults_.newly_lost(now, region, trouble_memory) > most_troubled_nodes);
}

/// A crowd's own frames can pass for noise, so a few nodes' word counts only if links break too.
bool Repairs::is_jammed(std::size_t region) const {
    const auto is_here = [&](const auto& entry) { return view_.deployment.region_of(entry.first) == region; };
    return std::ranges::any_of(noise_changed_at_, [&](const auto& entry) {
        return is_here(entry) && (view_.is_ready(entry.first) ? std::ranges::any_of(lost_a_link_at_, is_here)
                                                              : lost_a_link_at_.contains(entry.first));
    });
}

bool Repairs::needs_patch(Instant now, std::size_t region) const {
    const auto counts = [&](Address node) {
        return view_.deployment.region_of(node) == region && faults_.is_confirmed(now, node, is_small(region));
    };
    return std::ranges::any_of(cut_off_, counts) && !is_crowded(now, region);
}

bool Repairs::is_outdated(Instant now, std::size_t region, std::span<const std::pair<Address, Instant>> changes) const {
    std::size_t count = 0;
    bool matters = is_jammed(region);
    Instant first = never;
    Instant last = Instant::min();
    for (const auto& [node, at] : changes) {
        if (view_.deployment.region_of(node) != region) continue;
        ++count;
        matters |= !noise_changed_at_.contains(node) || corrected_at_.contains(node);
        first = std::min(first, at);
        last = std::max(last, at);
    }
    if (count == 0) return false;
    const std::size_t devices = view_.deployment.layout().regions[region].members.devices.size();
    if ((is_small(region) && matters) || count * devices_for_a_change >= devices)
        return now >= first + longest_settling || (now >= last + settling && !is_crowded(now, region));
    return now >= first + longest_neglect && !is_crowded(now, region);
}

std::vector<Repairs::Need> Repairs::take_needs(Instant now, bool may_plan_wholly) {
    const std::vector<Region>& regions = view_.deployment.layout().regions;
    std::vector<Need> needs(regions.size());
    for (const auto& [device, region] : strays_.take_surveyed(now)) {
        newcomers_.erase(device);
        needs[region].newcomers.push_back(device);
        joined_at_[device] = now;
    }
    place_newcomers(now, needs);
    std::vector<std::pair<Address, Instant>> changes = faults_.changes(now, [&](Address node) {
        const std::optional<std::size_t> region = view_.deployment.region_of(node);
        return region && is_small(*region);
    });
    // While links keep breaking, a plan that allows for the last ones would be outdated before it starts.
    std::erase_if(changes, [&](const auto& change) {
        const std::optional<std::size_t> region = view_.deployment.region_of(change.first);
        return !region || faults_.newly_lost(now, *region, is_small(*region) ? settling : trouble_memory) > 0;
    });
    for (const auto* more : {&joined_at_, &noise_changed_at_, &corrected_at_})
        changes.insert(changes.end(), more->begin(), more->end());
    const bool is_calm = now >= restart_at_ + restarts_end_after;
    std::erase_if(cut_off_, [&](Address node) { return !is_calm || now >= lost_a_link_at_[node] + survey_patience; });

    for (std::size_t place = 0; place < regions.size(); ++place) {
        Need& need = needs[place];
        Pace& pace = paces_[regions[place].members.gateways.front().address];
        const auto is_here = [&](Address node) { return view_.deployment.region_of(node) == place; };
        if (may_plan_wholly && is_calm && is_outdated(now, place, changes)) {
            need.whole_plan = pace.whole_plans.take(now, random_);
            if (is_small(place) && is_jammed(place)) need.whole_plan |= pace.plans_for_noise.take(now, random_);
        }
        need.is_urgent = need.whole_plan && is_jammed(place);
        need.patch = !need.newcomers.empty() || (needs_patch(now, place) && pace.patches.take(now, random_));
        if (!need.patch) continue;
        std::erase_if(cut_off_, is_here);
        faults_.on_planned(now, regions[place].members.nodes(), LinkFaults::Allowance::patch);
    }
    return needs;
}

void Repairs::on_whole_plan(Instant now, std::span<const Address> nodes) {
    for (const Address node : nodes) {
        if (noise_changed_at_.erase(node) > 0) faults_.excuse(now, node);
        joined_at_.erase(node);
        corrected_at_.erase(node);
        cut_off_.erase(node);
        lost_a_link_at_.erase(node);
    }
    faults_.on_planned(now, nodes, LinkFaults::Allowance::whole_plan);
}

void Repairs::discount(Instant now, std::vector<RadioReport>& survey) const {
    faults_.discount(now, survey, std::bind_front(&Strays::has_vanished, &strays_));
}

}  // namespace punctual::mesh

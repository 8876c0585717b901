#include "punctual/mesh/manage/repairs.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// Newcomers that get power together are planned together, since each may be another's best parent. None waits longer
/// than this for its own survey or the others'.
constexpr Duration survey_patience = 10s;
constexpr Duration company_patience = 2500ms;
/// After a gateway has come or gone, reports of the links that broke meanwhile keep arriving for this long.
constexpr Duration outage_echo = 3s;
/// More corrections of links between regions often follow the first.
constexpr Duration redraw_wait = 7s;
/// Few alarms last longer.
constexpr Duration annexed_cell_life = 5min;
/// A large region's parts are still arriving for this long after its plan has started.
constexpr Duration time_for_stragglers = 20s;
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
        if (is_just_patched || is_crowded(now, view_, region) || is_rescued(now, view_, region, device)) return true;
        // A small region's parts have long arrived wherever they can.
        if (is_small(view_, region) && view_.can_run(region)) return false;
        if (view_.cycle_at(now - time_for_stragglers) < region.notice.start_cycle) return true;
    }
    const auto includes_it = [&](const Change& change) {
        return (change.is_urgent || change.absent) && view_.wants(change) &&
               std::ranges::any_of(change.regions, [&](const Region& next) {
                   return std::ranges::binary_search(next.members.devices, device);
               });
    };
    return std::ranges::any_of(view_.deployment.layout().changes, includes_it);
}

void Repairs::on_report(Instant now, Address node, const DeviceReport& report, Instant ready_since) {
    using enum DeviceReport::Purpose;
    // Patches for what a gateway's outage has broken would spoil the plan for its return. Real losses are told again.
    const bool is_recent = now < ready_since + outage_echo;
    const auto is_outage = [&](Address neighbour) {
        return std::ranges::binary_search(view_.lists.gateways, neighbour) && (is_recent || !view_.is_ready(neighbour));
    };
    const bool is_in_a_dead_cell =
        !view_.is_ready(node) && view_.has_a_plan(node) && view_.way_in_force(now, node).empty();
    const auto follows_outage = [&](const LinkLoss& loss) {
        return loss.is_used && (is_recent || is_in_a_dead_cell || is_outage(loss.neighbour));
    };
    // A node whose noise has ever changed tells it in all its news.
    const bool has_new_noise = report.noise && view_.survey.differs(node, *report.noise, view_.hardware);
    const bool is_echo = !has_new_noise && report.purpose == news && std::ranges::any_of(report.losses, follows_outage);
    const Part* part = view_.deployment.find(node);
    view_.health.on_report(now, node, part != nullptr ? part->parent : std::nullopt, report, [&](Address neighbour) {
        return is_echo || is_outage(neighbour) || is_explained(now, view_, node, report, neighbour);
    });
    if (is_echo) return;
    for (const auto& [one, other] : strays_.on_report(now, node, report)) on_changed_link(now, one, other);
    if (report.purpose == plea) return;
    const bool has_part = part != nullptr;
    if (!has_part && report.purpose != confirm && !view_.deployment.layout().regions.empty())
        on_newcomer(now, node, report);
    if (has_part) newcomers_.erase(node);
    if (report.purpose == ask && !report.held && view_.is_current(node)) view_.health.on_restart(now, node);
    if (report.purpose == news && has_new_noise) view_.health.on_changed_noise(now, node);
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
    const std::vector<Region>& regions = view_.deployment.layout().regions;
    if (here == there) {
        view_.health.on_changed_links(now, other);
    } else if (here && there && is_small(view_, regions[*here]) && is_small(view_, regions[*there])) {
        redraw_at_ = std::min(redraw_at_, now + redraw_wait);
    }
}

void Repairs::put_off_redraw(Instant now) { redraw_at_ = now + annexed_cell_life; }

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
        return true;
    };
    while (std::erase_if(waiting, place) > 0) {
    }
}

/// A device that the region's edition lacks goes with the nearest of its relays that has a part in it.
bool Repairs::belongs_to(Instant now, const Region& region, Address device) const {
    std::vector<Address> way = view_.way_in_force(now, device);
    way.insert(way.begin(), device);
    const auto planned =
        std::ranges::find_if(way, [&](Address node) { return view_.deployment.find(region.planned, node) != nullptr; });
    return planned != way.end() && region.members.contains(*planned);
}

Step Repairs::step_for(Instant now, const Region& region, const Pace& pace) const {
    return next_step(now, view_, region, is_short_of_air(view_, region) ? pace.patched_at : pace.wholly_patched_at);
}

void Repairs::take_patch(Instant now, const Region& region, Pace& pace, Need& need) {
    need.step.patch = !need.newcomers.empty() || (need.step.patch && pace.patches.take(now, random_));
    if (need.step.patch) pace.patched_at = now;
    if (need.step.patch && !is_short_of_air(view_, region)) pace.wholly_patched_at = now;
}

std::vector<Repairs::Need> Repairs::take_needs(Instant now, bool may_plan_wholly) {
    const std::vector<Region>& regions = view_.deployment.layout().regions;
    std::vector<Need> needs(regions.size());
    for (const auto& [device, region] : strays_.take_surveyed(now)) {
        newcomers_.erase(device);
        needs[region].newcomers.push_back(device);
    }
    place_newcomers(now, needs);
    for (std::size_t place = 0; place < regions.size(); ++place) {
        const Region& region = regions[place];
        for (const Address newcomer : needs[place].newcomers) view_.health.on_changed_links(now, newcomer);
        Pace& pace = paces_[region.members.gateways.front().address];
        Step& step = needs[place].step = step_for(now, region, pace);
        if (std::exchange(step.whole_plan, false) && may_plan_wholly) {
            step.whole_plan = pace.whole_plans.take(now, random_);
            if (step.is_jammed && is_small(view_, region)) step.whole_plan |= pace.plans_for_noise.take(now, random_);
        }
        take_patch(now, region, pace, needs[place]);
    }
    return needs;
}

std::vector<Repairs::Need> Repairs::take_needs(Instant now, const Change& change) {
    std::vector<Need> needs;
    for (const Region& region : change.regions) {
        Pace& pace = paces_of_next_[region.members.gateways.front().address];
        Need& need = needs.emplace_back(Need{{.patch = step_for(now, region, pace).patch}});
        const Instant made_at = std::max(view_.time.mapping.to_local(region.ordered_at), pace.patched_at);
        for (const Address device : view_.lists.devices) {
            if (view_.health.of(device).links_changed_at > made_at && belongs_to(now, region, device))
                need.newcomers.push_back(device);
        }
        take_patch(now, region, pace, need);
    }
    return needs;
}

void Repairs::on_whole_plan(Instant now, const Region& region) {
    const Instant ordered_at = view_.time.mapping.to_local(region.ordered_at);
    for (const Address node : region.members.nodes()) {
        if (view_.health.of(node).noise_changed_at > ordered_at) view_.health.excuse(now, node);
    }
}

void Repairs::discount(Instant now, std::vector<RadioReport>& survey, bool is_for_a_patch) const {
    mesh::discount(now, view_, survey, is_for_a_patch, std::bind_front(&Strays::has_vanished, &strays_));
}

}  // namespace punctual::mesh

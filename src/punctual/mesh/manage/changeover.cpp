#include "punctual/mesh/manage/changeover.hpp"

#include "punctual/mesh/join/timetable.hpp"
#include "punctual/mesh/manage/next_step.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"
#include "punctual/mesh/manage/round.hpp"
#include "punctual/mesh/manage/way_ends.hpp"

namespace punctual::mesh {
namespace {

/// Of the devices. The rest mostly get their parts while the notice spreads.
constexpr double nearly_all = 0.97;
/// Without its standby plan, a quarter or more have no gateway.
constexpr double enough_for_a_standby = 0.88;
/// Until a plan runs, parts travel ten times as fast and harm no flow. So the first plan waits for the standby plans,
/// unless that doubles the cold start, or comes near the time at which the controller refuses flows.
constexpr NetworkTime latest_first_start{35s};
/// A plant of up to so many devices is to have its flows admitted within 15 s.
constexpr std::size_t small_plant = 200;
constexpr NetworkTime latest_small_start{9s};

// In cycles: with no new confirmation for so long, those that are missing are off or out of reach.
constexpr int urgent_patience = 45;
constexpr int patience = 120;
/// To start without them would cost more flows than an ordinary change gains.
constexpr int patience_with_many = 360;
/// A crowd that lacks its parts at the start must contend for them, which took Marrowind from 0.80 on time to 0.45.
/// A small plan that few hold waits as long, if the one in force works.
constexpr int patience_with_a_crowd = 5 * patience_with_many;

/// Devices for each gateway. So few call for their new neighbours' clocks while the notice spreads, and harm no flow.
constexpr double few_callers = 40;
/// For a gateway that has returned to link with its controllers.
constexpr Duration comeback_wait = 1s;
/// A gateway that is merely cut off mostly returns within this time.
constexpr Duration short_outage = 10s;

/// Of the surviving gateways' radios. A standby plan that would need more costs the survivors' flows a third of their
/// share, and gains the others little (journal/mesh-standby-plans.md).
constexpr std::size_t most_heirs_load_percent = 80;
/// A gateway that is away for longer is not just restarting, and its cell's priorities must then have their turn.
constexpr Duration longest_hold = 1min;

double devices_for_a_gateway(const Change& change, std::size_t devices) {
    std::size_t gateways = 0;
    for (const Region& region : change.regions) gateways += region.members.gateways.size();
    return static_cast<double>(devices) / static_cast<double>(std::max<std::size_t>(gateways, 1));
}

/// In cycles: a notice's time to spread, as fitted to its last hundredth on plants of 12 to 2,580 devices. Its parcels
/// queue in a crowd. A node that hears it late loses messages until then, as does its subtree.
std::int64_t notice_lead(const Change& change, std::size_t devices, std::size_t depth) {
    const double crowd = devices_for_a_gateway(change, devices);
    return std::lround(2 + 0.6 * std::sqrt(crowd) + 0.5 * static_cast<double>(depth)) * (change.is_urgent ? 1 : 2);
}

WayEnds ways_in_force(Instant now, const PlantView& view) {
    return WayEnds(
        [&view, cycle = view.cycle_at(now)](Address node) { return view.deployment.parent_at(node, cycle); });
}

/// Standby plans that count on the annexed devices are void.
void take_devices(const Region& annexed, const Lists& lists, Layout& layout) {
    keep_in_one_region(annexed.members.devices, annexed.name, lists, layout);
    std::erase_if(layout.changes, [](const Change& change) {
        return std::ranges::count(change.regions, Tag{0}, &Region::flows_digest) > 0;
    });
}

/// The notice is brought to each cut-off subtree in so many places. Each costs a parcel that contends.
constexpr int entries_for_a_subtree = 3;

/// Spread over the cycle.
std::vector<Opening> openings_of(const PlantView& view, const Part* part, Address node) {
    const std::optional<NodePlan> plan =
        part != nullptr ? decode_plan(part->assignment.plan, node, 1, view.hardware) : std::nullopt;
    if (!plan || plan->windows.empty()) return {{node, 0, 0}};
    std::vector<Opening> openings;
    const std::size_t count = std::min(plan->windows.size(), most_openings);
    for (std::size_t place = 0; place < count; ++place) {
        const Window& window = plan->windows[place * plan->windows.size() / count];
        openings.push_back({node, window.start, window.channel});
    }
    return openings;
}

}  // namespace

void plan_notice(Instant now, const PlantView& view, const Change& change, std::vector<Part>& parts) {
    ByAddress<std::optional<Address>> old_parents;
    ByAddress<const Part*> old_parts;
    for (const Region& region : view.deployment.layout().standing()) {
        if (change.replaces.empty() && !change.annexes) break;
        for (const Address device : region.members.devices) {
            const Part* part = old_parts[device] = view.deployment.find(region.planned, device);
            const Address parent = part != nullptr ? part->parent.value_or(broadcast) : broadcast;
            const bool lives = view.is_ready(parent) || std::ranges::binary_search(view.lists.devices, parent);
            const bool stays_behind = change.annexes && !change.regions.front().members.contains(parent);
            if (lives && parent != change.absent && !stays_behind && !view.is_parted(now, device, parent))
                old_parents[device] = parent;
        }
    }
    ByAddress<Part*> own;
    for (Part& part : parts) {
        if (part.edition() == change.edition) own[part.node] = &part;
    }
    const auto new_parent = [&](Address node) { return own.of(node) != nullptr ? own.of(node)->parent : std::nullopt; };
    const auto old_parent = [&](Address node) { return old_parents.of(node); };
    WayEnds new_ways(new_parent);
    WayEnds old_ways(old_parent);
    std::vector<std::pair<std::size_t, Address>> top_down;
    for (const Part& part : parts) {
        if (own.of(part.node) == &part) top_down.emplace_back(new_ways.of(part.node).hops, part.node);
    }
    std::ranges::sort(top_down);

    ByAddress<int> entries;
    for (const auto& [depth, node] : top_down) {
        const std::optional<Address> parent = new_parent(node);
        const Address top = old_ways.of(node).top;
        if (!parent || own.of(*parent) == nullptr || view.is_ready(top) || old_ways.of(*parent).top == top ||
            ++entries[top] > entries_for_a_subtree)
            continue;
        std::ranges::copy(openings_of(view, old_parts.of(node), node),
                          std::back_inserter(own.of(*parent)->assignment.orphans));
        own.of(node)->assignment.is_orphan = true;
        for (const Address relay : ancestors(node, old_parent)) {
            if (own.of(relay) != nullptr) own.of(relay)->assignment.is_orphan = true;
        }
    }
}

Changeover::Progress Changeover::progress_of(Instant now, const Change& change) const {
    // A report that crosses a notice voids a confirmation, but only a restart makes a device forget its last plan.
    const auto has_run = [&](Address node) {
        const auto holding = view_.holdings.find(node);
        const std::optional<std::size_t> place = view_.deployment.region_of(node);
        return holding != view_.holdings.end() && place &&
               holding->second.empty_at.time_since_epoch() / Timing(view_.hardware).cycle() <
                   view_.deployment.layout().regions[*place].notice.start_cycle;
    };
    const bool goes_back = change.kind == Change::Kind::comeback;
    WayEnds in_force = ways_in_force(now, view_);
    Progress progress;
    for (const Region& region : change.regions) {
        WayEnds ways([&](Address node) {
            const Part* part = view_.deployment.find(region.planned, node);
            return part != nullptr && (view_.holds(*part) || (goes_back && has_run(node))) ? part->parent
                                                                                           : std::nullopt;
        });
        for (const Address device : region.members.devices) {
            const WayEnds::End way = ways.of(device);
            // The plan in force does not serve it either, and this one may be the repair of its death.
            if (way.hops == 0 && change.kind == Change::Kind::next && view_.health.is_silent(now, device)) continue;
            ++progress.devices;
            if (way.hops == 0) continue;
            ++progress.holders;
            progress.carried += std::ranges::count(region.members.gateways, way.top, &PlannedGateway::address);
            progress.depth = std::max(progress.depth, way.hops);
            // The notice to go back comes down the standby plan's ways, which are much the longer.
            if (goes_back && view_.is_ready(in_force.of(device).top))
                progress.depth = std::max(progress.depth, in_force.of(device).hops);
        }
    }
    return progress;
}

bool Changeover::would_overload(const Change& standby) const {
    std::size_t load = view_.load_of(standby.absent.value());
    std::size_t radios = 0;
    for (const Region& region : standby.regions) {
        for (const PlannedGateway& gateway : region.members.gateways) {
            load += view_.load_of(gateway.address);
            radios += gateway.radios;
        }
    }
    return load > most_heirs_load_percent * radios;
}

bool Changeover::is_due(Instant now, const Change& change, const Progress& progress, const Watch& watch) const {
    if (change.kind == Change::Kind::standby && progress.devices > small_plant && now < watch.since + longest_hold &&
        would_overload(change))
        return false;
    const Timing timing(view_.hardware);
    const auto has_stalled = [&](int cycles) { return now >= watch.rose_at + cycles * timing.cycle(); };
    if (watch.nearly_all_at == never) {
        if (!has_stalled(change.is_urgent ? urgent_patience : patience_with_many)) return false;
        WayEnds in_force = ways_in_force(now, view_);
        const auto is_served = [&](Address device) {
            return view_.has_a_plan(device) && !view_.health.of(device).complains &&
                   view_.is_ready(in_force.of(device).top);
        };
        std::size_t served = 0;
        for (const Region& region : change.regions) served += std::ranges::count_if(region.members.devices, is_served);
        // The switch costs the devices that are served several seconds, so a standby plan must gain at least half of
        // the others.
        if (change.absent)
            return 2 * progress.carried >= served + progress.devices || has_stalled(patience_with_a_crowd);
        const bool may_risk_it =
            progress.devices <= small_plant && (change.is_urgent || 2 * progress.carried >= served);
        return progress.carried >= served || has_stalled(may_risk_it ? patience_with_many : patience_with_a_crowd);
    }
    if (change.is_urgent) return now >= watch.nearly_all_at;
    return now >= watch.nearly_all_at + settling_time(change, progress) &&
           (change.kind == Change::Kind::comeback || progress.carried == progress.devices || has_stalled(patience));
}

Duration Changeover::settling_time(const Change& change, const Progress& progress) const {
    const Layout& layout = view_.deployment.layout();
    const Timing timing(view_.hardware);
    // It only ends a cell that no other gateway can take, and a gateway that is merely cut off will serve that again.
    if (change.regions.empty()) return short_outage;
    // Many nodes learn their new neighbours' clocks from beacons, of which every second is firm. A new hop key can't
    // wait for that, and mostly comes with the same links.
    const bool awaits_beacons =
        devices_for_a_gateway(change, progress.devices) > few_callers && change.hop_key == layout.hop_key;
    if (change.kind != Change::Kind::comeback) return awaits_beacons ? 2 * Timetable::beacon_period(timing) : 0s;
    const auto is_dead = [&](const Region& standby) { return change.ends(standby.name) && !view_.can_run(standby); };
    return std::ranges::any_of(layout.regions, is_dead) ? 0s : comeback_wait;
}

/// Such a plan would lack routes for new flows, or use channels that are jammed. No patch mends either. But other
/// changes must not keep a revoked device in the mesh.
bool Changeover::is_overtaken(Instant now, const Change& change) const {
    const Layout& layout = view_.deployment.layout();
    const auto can_run = [&](const Region& region) { return view_.can_run(region); };
    const auto is_outdated = [&](const Region& region) {
        const Step step = change.is_urgent ? Step() : next_step(now, view_, region, never);
        return (step.whole_plan && step.is_jammed) ||
               region.flows_digest != digest(view_.lists.flows_of(region.members.devices));
    };
    return change.kind == Change::Kind::next && change.hop_key == layout.hop_key && !layout.regions.empty() &&
           std::ranges::all_of(layout.regions, can_run) && std::ranges::any_of(change.regions, is_outdated);
}

void Changeover::on_patch(Edition edition) {
    const auto watch = watches_.find(edition);
    if (watch != watches_.end() && watch->second.nearly_all_at != never) watch->second.holders = 0;
}

bool Changeover::awaits_standbys(Instant now, bool is_planning) {
    const Layout& layout = view_.deployment.layout();
    if (!layout.regions.empty()) return false;
    const NetworkTime twice_as_late{2 * static_cast<std::int64_t>(layout.changes.front().edition) * 1ms};
    const NetworkTime latest = view_.lists.devices.size() <= small_plant ? latest_small_start : latest_first_start;
    if (view_.time.mapping.to_network(now) >= std::min(twice_as_late, latest)) return false;
    Progress all;
    for (const Change& change : layout.changes) {
        const Progress progress = layout.allows(change) ? progress_of(now, change) : Progress();
        all.devices += progress.devices;
        all.holders += progress.holders;
    }
    if (all.holders > standbys_.holders || is_planning) standbys_ = {all.holders, now};
    return (is_planning || static_cast<double>(all.holders) < nearly_all * static_cast<double>(all.devices)) &&
           now < standbys_.rose_at + urgent_patience * Timing(view_.hardware).cycle();
}

std::optional<Layout> Changeover::start_with_standby(Instant now) const {
    const Layout& layout = view_.deployment.layout();
    const auto standby = std::ranges::find_if(layout.changes, [&](const Change& change) {
        return change.absent && !view_.is_ready(*change.absent) && layout.allows(change) &&
               change.hop_key == layout.hop_key;
    });
    const auto first = std::ranges::find(layout.changes, Change::Kind::next, &Change::kind);
    if (!layout.regions.empty() || standby == layout.changes.end() || first == layout.changes.end())
        return std::nullopt;
    // With more to deliver, a new first plan is sooner.
    const Progress progress = progress_of(now, *standby);
    if (2 * progress.carried <= progress.devices) return std::nullopt;
    Layout next = layout;
    next.version = view_.next_version(now);
    for (const Edition edition : {first->edition, standby->edition}) {
        next.apply(std::ranges::find(next.changes, edition, &Change::edition) - next.changes.begin(),
                   view_.cycle_at(now) + notice_lead(*standby, progress.devices, progress.depth));
    }
    const auto can_run = [&](const Region& region) { return view_.can_run(region); };
    return std::ranges::all_of(next.regions, can_run) ? std::optional(next) : std::nullopt;
}

std::optional<Layout> Changeover::review(Instant now, bool is_planning) {
    const Layout& layout = view_.deployment.layout();
    const auto begin_next = [&] {
        Layout next = layout;
        next.version = view_.next_version(now);
        return next;
    };
    if (std::optional<Layout> next = start_with_standby(now)) return next;
    if (view_.deployment.is_disputed()) {
        const Change all{.is_urgent = true, .regions = layout.regions};
        const Progress progress = progress_of(now, all);
        Layout next = begin_next();
        next.restate(view_.cycle_at(now) + notice_lead(all, progress.devices, progress.depth));
        return next;
    }
    std::map<Edition, Watch> before = std::exchange(watches_, {});
    for (std::size_t place = layout.changes.size(); place-- > 0;) {
        const Change& change = layout.changes[place];
        if (!view_.wants(change)) continue;
        const Progress progress = progress_of(now, change);
        Watch& watch = watches_[change.edition] =
            before.try_emplace(change.edition, Watch{.rose_at = now, .since = now}).first->second;
        if (progress.holders > watch.holders) std::tie(watch.holders, watch.rose_at) = std::pair(progress.holders, now);
        const double enough = change.absent ? enough_for_a_standby : nearly_all;
        if (static_cast<double>(progress.carried) >= enough * static_cast<double>(progress.devices))
            watch.nearly_all_at = std::min(watch.nearly_all_at, now);
        // The last parts of a large plan may take tens of seconds over the trunks that it is to relieve. Those of an
        // annexed cell come quicker once it runs.
        const int last_wait = change.annexes ? urgent_patience : patience;
        if (change.is_urgent && !layout.regions.empty() && (progress.devices > small_plant || change.annexes) &&
            static_cast<double>(progress.carried) >= enough_for_a_standby * static_cast<double>(progress.devices))
            watch.nearly_all_at = std::min(watch.nearly_all_at, now + last_wait * Timing(view_.hardware).cycle());
        // Devices that have restarted don't know which plan to go back to.
        const bool is_forgotten = change.kind == Change::Kind::comeback && watch.nearly_all_at == never;
        const bool is_dropped = is_forgotten || is_overtaken(now, change);
        // A notice goes by the links of the plan before, so that must be running.
        const bool is_early = std::ranges::any_of(layout.regions, [&](const Region& region) {
            return change.ends(region.name) && view_.cycle_at(now) < region.notice.start_cycle;
        });
        if (!is_dropped && (is_early || !is_due(now, change, progress, watch) || awaits_standbys(now, is_planning)))
            continue;

        watches_.merge(before);
        watches_.erase(change.edition);
        Layout next = begin_next();
        for (Region& region : next.regions) {
            // As if its flows had changed, so that it is planned again at once.
            if (is_dropped && !is_forgotten && change.ends(region.name)) region.flows_digest = 0;
        }
        // Patches have often mended what made a change urgent, and haste would then only cost the flows that are back.
        const auto is_served = [&](const Region& region) {
            return view_.can_run(region) && std::ranges::all_of(region.members.devices, [&](Address device) {
                       return view_.has_a_plan(device);
                   });
        };
        const bool has_time = change.is_urgent && !change.absent && !layout.regions.empty() &&
                              std::ranges::all_of(layout.regions, is_served);
        const std::int64_t lead = notice_lead(change, progress.devices, progress.depth) * (has_time ? 2 : 1);
        is_dropped ? void(next.changes.erase(next.changes.begin() + static_cast<std::ptrdiff_t>(place)))
                   : next.apply(place, view_.cycle_at(now) + lead);
        if (change.annexes && !is_dropped) take_devices(next.regions.back(), view_.lists, next);
        return next;
    }
    return std::nullopt;
}

}  // namespace punctual::mesh

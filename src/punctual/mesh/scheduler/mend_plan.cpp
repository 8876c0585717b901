#include <algorithm>
#include <cmath>

#include "punctual/mesh/scheduler/appointments.hpp"
#include "punctual/mesh/scheduler/command_routes.hpp"
#include "punctual/mesh/scheduler/margins.hpp"
#include "punctual/mesh/scheduler/mend_tree.hpp"
#include "punctual/mesh/scheduler/node_plans.hpp"
#include "punctual/mesh/scheduler/ways_up.hpp"
#include "punctual/mesh/scheduler/windows.hpp"

// A patch takes the steps of a whole plan, but each step first enters what the running plan has and can keep.
namespace punctual::mesh {
namespace {

using namespace scheduler;

/// A link whose load has grown by less keeps the slots that it has, which spares its ends a new part.
constexpr double notable_growth = 1.1;
/// In a cycle. With fewer messages, windows are cheaper.
constexpr double least_appointed_messages = 0.5;

class Mender {
public:
    Mender(const PlanningTask& region, const Plan& running) : draft_(region), running_(running, draft_.model) {
        avoid_slots(draft_, region.beside);
        former_bits_.resize(draft_.model.size());
        for (const RadioIndex device : draft_.model.all()) {
            std::size_t hops = 0;
            for (std::optional relay = device; relay && hops++ <= most_route_hops; relay = running_.parent(*relay))
                former_bits_[*relay] += draft_.demand.loads[device].bits;
        }
    }

    /// It adds to `barred` the moves after which some link on the way up has no room.
    Computed<Plan> run(bool appoints, BarredMoves& barred) {
        const std::vector<RadioIndex> moved = mend_tree(draft_, running_, barred);
        for (const RadioIndex device : moved) former_bits_[device] = 0;
        std::vector<RadioIndex> devices = draft_.top_down();
        std::erase_if(devices, [&](RadioIndex radio) { return draft_.is_gateway(radio); });
        if (appoints) appoint(devices);
        route_commands();
        for (const RadioIndex device : devices) size_parent_links(draft_, device);
        // A device that has moved keeps its other ways, since each new one would cost a neighbour a new part.
        std::vector<RadioIndex> newcomers = moved;
        std::erase_if(newcomers, [&](RadioIndex device) { return running_.parent(device).has_value(); });
        add_other_ways_up(draft_, newcomers);
        for (const RadioIndex device : devices) keep_other_ways_up(device);
        for (DraftLink& link : draft_.links) keep_windows(link);
        for (DraftLink& link : draft_.links) place_windows(draft_, link);
        choose_appointment_channels(draft_);
        add_retry_windows(draft_, moved);
        for (const RadioIndex device : moved) {
            if (!has_room_to_gateway(device)) barred.emplace(device, draft_.radios[device].way_up->to);
        }

        Plan plan;
        write_plan(draft_, plan);
        draft_.work.add(draft_.links.size(), 10us);
        return {std::move(plan), draft_.work.total()};
    }

private:
    [[nodiscard]] bool has_room_to_gateway(RadioIndex device) const {
        const auto fits = [&](const DraftLink& link) { return has_room(draft_, link, link.essential_bits); };
        for (const DraftLink* up = draft_.radios[device].way_up; up != nullptr; up = draft_.radios[up->to].way_up) {
            if (!fits(*up) || !fits(*draft_.find_link(up->to, up->from, Link::Use::down))) return false;
        }
        return true;
    }

    [[nodiscard]] bool has_grown(RadioIndex device) const {
        return draft_.radios[device].load.bits > notable_growth * former_bits_[device];
    }

    /// A gateway's running appointments may be on any of their channels, so its other radios must keep off them all.
    void reserve_spare_channels(bool reserved) {
        for (const DraftLink& link : draft_.links) {
            for (const DraftSlot& slot : link.appointments) {
                std::uint16_t channels = channel_bit(slot.channels.front().channel);
                for (const DraftSlot::Choice& choice : slot.channels)
                    channels |= reserved ? channel_bit(choice.channel) : 0;
                for (int tick = slot.start; tick < slot.start + slot.length && draft_.is_gateway(slot.to); ++tick)
                    draft_.radios[slot.to].appointed_channels[in_cycle(tick)] = channels;
            }
        }
    }

    /// A relay's window may have twenty senders, which would all need new parts if an appointment took its time.
    void protect_windows() {
        for (const RadioIndex node : draft_.model.all()) {
            for (const Link& old : running_.part(node).links) {
                const std::optional<RadioIndex> neighbour = draft_.model.find(old.neighbour);
                if (!neighbour || is_lost(draft_.model, node, *neighbour)) continue;
                for (const FarWindow& window : old.windows) {
                    const DraftSlot slot = running_.slot({node, *neighbour}, window);
                    Calendar& calendar = draft_.radios[slot.to].calendar;
                    for (int tick = -draft_.sizes.pause(); tick < slot.longest + draft_.sizes.pause(); ++tick) {
                        if (calendar.at(slot.start + tick) == Booking::free)
                            calendar.book(slot.start + tick, 1, Booking::kept);
                    }
                }
            }
        }
    }

    /// For the load that a link's appointments can't hold.
    [[nodiscard]] int overflow_windows(const DraftLink& link) const {
        constexpr int most = 6;
        double bits = draft_.radios[link.from].appointed_bits;
        for (const DraftSlot& slot : link.appointments) bits -= draft_.sizes.bits_in(slot.length);
        return std::clamp(static_cast<int>(std::ceil(2 * bits / SlotSizes::most_bits)), 0, most);
    }

    void appoint(const std::vector<RadioIndex>& devices) {
        protect_windows();
        reserve_spare_channels(true);
        for (const RadioIndex device : devices) {
            DraftRadio& radio = draft_.radios[device];
            const std::vector<Link>& old_links = running_.part(device).links;
            const bool was_appointed = !old_links.empty() && !old_links.front().appointments.empty();
            if (!was_appointed && radio.load.messages < least_appointed_messages) continue;
            radio.appointed_bits = (radio.load.bits + std::sqrt(radio.load.bits_variance)) *
                                   (draft_.is_gateway(radio.way_up->to) ? radio.load.last_hop_share() : 1);
            if (has_grown(device) || (was_appointed && !radio.is_appointed() && !radio.children.empty()))
                top_up_appointments(draft_, device);
        }
        reserve_spare_channels(false);
    }

    /// By node, without the routes and detours that pass a node which has left the plan.
    [[nodiscard]] std::map<RadioIndex, CommandRoute> running_routes(const ValveDemand& valve) const {
        std::map<RadioIndex, CommandRoute> routes;
        for (const RadioIndex node : draft_.model.all()) {
            const std::vector<CommandRoute>& all = running_.part(node).routes;
            const auto route = std::ranges::find(all, valve.flows.front(), &CommandRoute::flow);
            if (route != all.end() && draft_.is_planned(node)) routes[node] = *route;
        }
        const auto leads_on = [&](const CommandRoute::Way& way) {
            const auto next = draft_.model.find(way.next);
            return next && (*next == valve.device || routes.contains(*next));
        };
        while (std::erase_if(routes, [&](const auto& entry) { return !leads_on(entry.second.way); }) > 0) {
        }
        for (auto& [node, route] : routes) {
            if (route.detour && !leads_on(*route.detour)) route.detour.reset();
        }
        return routes;
    }

    /// A new route loses commands until its last relay has its part. So one that works by a detour stays.
    bool keep_routes(const ValveDemand& valve, std::map<RadioIndex, DraftRoute>& kept) {
        const auto routes = running_routes(valve);
        const auto first = std::ranges::find_if(routes, [&](const auto& one) { return draft_.is_gateway(one.first); });
        if (first == routes.end() || !draft_.is_planned(valve.device)) return false;
        const auto next_of = [&](const CommandRoute::Way& way) { return draft_.model.find(way.next).value(); };
        const bool has_other_way = std::ranges::any_of(draft_.model[valve.device].neighbours, [&](auto neighbour) {
            return is_dependable(draft_.model, valve.device, draft_.model[neighbour.radio].node);
        });
        std::map<RadioIndex, RadioIndex> taken;
        for (RadioIndex node = first->first; node != valve.device; node = taken[node]) {
            const CommandRoute& route = routes.at(node);
            const bool is_cut = is_lost(draft_.model, node, next_of(route.way));
            const RadioIndex next = next_of(is_cut ? route.detour.value_or(route.way) : route.way);
            if (!taken.emplace(node, next).second || (has_other_way && is_lost(draft_.model, node, next))) return false;
        }
        // A device that has moved may have taken a place in a table.
        for (const auto& [node, route] : routes) {
            for (const RadioIndex next : {next_of(route.way), next_of(route.detour.value_or(route.way))}) {
                if (!draft_.may_link(node, next)) return false;
                draft_.link(node, next, Link::Use::down);
            }
        }
        const auto enter = [&](RadioIndex node, const CommandRoute::Way& way) {
            DraftLink& link = draft_.link(node, next_of(way), Link::Use::down);
            const double share = taken.contains(node) && taken[node] == link.to ? 1 : 0;
            link.messages += share * valve.commands;
            link.bits += share * valve.bits;
            link.needs.include(valve.needs);
            link.essential_bits = std::max(link.essential_bits, valve.needs.largest_bits);
            draft_.radios[link.to].commands += share * valve.commands;
            return DraftRoute::Way{&link, way.hops};
        };
        for (const auto& [node, route] : routes) {
            kept[node].way = enter(node, route.way);
            if (route.detour) kept[node].detour = enter(node, *route.detour);
        }
        return true;
    }

    void route_commands() {
        std::vector<std::size_t> valves;
        for (std::size_t valve = 0; valve < draft_.demand.valves.size(); ++valve) {
            if (!keep_routes(draft_.demand.valves[valve], draft_.routes[valve])) valves.push_back(valve);
        }
        if (valves.empty()) return;
        CommandRouter router(draft_);
        router.route(valves);
        router.add_detours(valves);
        for (const DraftLink& link : draft_.links) {
            if (link.wanted_windows > 0) rerouted_.push_back(&link);
        }
    }

    /// Whether parents, and with `by_alternates` those too, lead from one node to the other.
    [[nodiscard]] bool leads(RadioIndex from, RadioIndex to, bool by_alternates) const {
        std::vector reached{from};
        for (std::size_t next = 0; next < reached.size() && reached[next] != to; ++next) {
            const DraftRadio& radio = draft_.radios[reached[next]];
            for (const RadioIndex node : radio.table) {
                const bool is_way = node == radio.way_up->to ||
                                    (by_alternates && draft_.find_link(reached[next], node, Link::Use::alternate));
                if (is_way && std::ranges::count(reached, node) == 0) reached.push_back(node);
            }
        }
        return std::ranges::count(reached, to) > 0;
    }

    void keep_other_ways_up(RadioIndex device) {
        const RadioIndex parent = draft_.radios[device].way_up->to;
        for (const Link& old : running_.part(device).links) {
            const auto node = draft_.model.find(old.neighbour);
            // A parent that it has left may well mend, and so may a lost alternate, if it gets a new part anyway.
            const bool is_given_up = old.use == Link::Use::alternate && node && running_.parent(device) != parent &&
                                     is_lost(draft_.model, device, *node);
            const bool is_rescue = old.use == Link::Use::rescue || old.use == Link::Use::parent || is_given_up;
            if ((!is_rescue && old.use != Link::Use::alternate) || !node || node == parent ||
                !draft_.is_planned(*node) || !draft_.may_link(device, *node) || leads(*node, device, !is_rescue) ||
                (is_rescue && !draft_.is_gateway(parent) && leads(*node, parent, false)))
                continue;
            draft_.link(device, *node, is_rescue ? Link::Use::rescue : old.use).needs = draft_.radios[device].needs;
        }
    }

    /// Whether a new appointment has taken some of its time, or its channel.
    [[nodiscard]] bool is_displaced(const DraftSlot& window) const {
        const int pause = draft_.sizes.pause();
        const int length = std::max(window.longest, draft_.sizes.window());
        const auto displaces = [&](const DraftSlot& slot) {
            // A span takes none of its gateway's time, and a frame in it costs at most a poll.
            if (slot.early > 0) return false;
            const bool overlaps = in_cycle(window.start - slot.start) < slot.length + pause ||
                                  in_cycle(slot.start - window.start) < length + pause;
            const auto has = [&](RadioIndex radio) { return slot.from == radio || slot.to == radio; };
            return overlaps && !slot.channels.front().running &&
                   (has(window.from) || has(window.to) || slot.channels[0].channel == window.channels[0].channel);
        };
        const auto sends = [&](RadioIndex device) {
            const DraftLink* link = draft_.radios[device].way_up;
            return link != nullptr && std::ranges::any_of(link->appointments, displaces);
        };
        return std::ranges::any_of(std::array{window.from, window.to}, [&](RadioIndex radio) {
            return sends(radio) || std::ranges::any_of(draft_.radios[draft_.model[radio].node].children, sends);
        });
    }

    /// A device that moves is reached, and can go on sending, before it has its new part: its new links take over the
    /// windows that it has open, and those that it already sends to.
    void inherit_windows(DraftLink& link) {
        const bool down = link.direction() == Direction::down;
        const std::optional<RadioIndex> sender = down ? running_.parent(link.to) : link.from;
        if (!sender || (down && draft_.radios[link.to].way_up->to != link.from)) return;
        for (const Link& old : running_.part(*sender).links) {
            if (old.neighbour != draft_.model[link.to].id.node || (old.use == Link::Use::down) != down) continue;
            for (const FarWindow& window : old.windows) {
                DraftSlot slot = running_.slot(link, window);
                const Calendar& own = draft_.radios[slot.from].calendar;
                slot.length = std::min(slot.length, own.ticks_until_appointment()[slot.start]);
                const bool is_new = std::ranges::count(link.windows, slot.start, &DraftSlot::start) == 0;
                if (is_new && !is_displaced(slot)) draft_.add_window(link, slot);
            }
        }
    }

    void keep_windows(DraftLink& link) {
        const Link* old = running_.find(link);
        if (old == nullptr) return inherit_windows(link);
        const bool may_grow = link.use == Link::Use::parent
                                  ? has_grown(link.from) || link.appointments.size() < old->appointments.size()
                                  : std::ranges::count(rerouted_, &link) > 0;
        link.wanted_windows =
            std::max(may_grow ? link.wanted_windows + (link.use == Link::Use::parent ? overflow_windows(link) : 0) : 0,
                     static_cast<int>(old->windows.size()));
        for (const FarWindow& window : old->windows) {
            if (const DraftSlot slot = running_.slot(link, window); !is_displaced(slot)) draft_.add_window(link, slot);
        }
    }

    Draft draft_;
    RunningPlan running_;
    std::vector<double> former_bits_;  ///< By device: the load that its link to its parent was planned for.
    std::vector<const DraftLink*> rerouted_;
};

}  // namespace

Computed<Plan> mend_plan(const PlanningTask& region, const Plan& running) {
    constexpr int appointing_attempts = 2;
    // Each bars one more parent for a device that found no room.
    constexpr int attempts = 16;
    Computed<Plan> patch;
    BarredMoves barred;
    for (int attempt = 0; attempt < attempts; ++attempt) {
        const std::size_t barred_before = barred.size();
        // A new appointment may leave some link no time for a window, so the later attempts do without.
        auto [plan, work] = Mender(region, running).run(attempt < appointing_attempts, barred);
        patch = {std::move(plan), patch.work + work};
        const bool is_stuck = attempt >= appointing_attempts && barred.size() == barred_before;
        if (is_stuck || check_plan(region, patch.result).empty()) break;
    }
    return patch;
}

bool has_same_slots(NodePlan one, NodePlan other) {
    for (NodePlan* part : {&one, &other}) {
        for (Link& link : part->links) {
            link.hops = 0;
            for (Appointment& appointment : link.appointments) appointment.onward = {};
            for (FarWindow& window : link.windows) window.onward = {};
        }
        std::ranges::sort(part->links, {}, [](const Link& link) { return std::pair(link.use, link.neighbour); });
        std::ranges::sort(part->incoming, {}, [](const auto& slot) { return std::pair(slot.radio, slot.start); });
        std::ranges::sort(part->routes, {}, &CommandRoute::flow);
    }
    return one == other;
}

}  // namespace punctual::mesh

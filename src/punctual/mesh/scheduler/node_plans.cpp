#include "punctual/mesh/scheduler/node_plans.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/mesh/scheduler/windows.hpp"

namespace punctual::mesh::scheduler {
namespace {

/// The nodes of a plan that the draft has, parents first.
std::vector<std::pair<RadioIndex, const NodePlan*>> known_parts(const Plan& plan, const Draft& draft) {
    std::vector<std::pair<RadioIndex, const NodePlan*>> parts;
    for (const NodePlan& part : plan) {
        if (const auto node = draft.model.find(part.node)) parts.emplace_back(*node, &part);
    }
    std::ranges::stable_sort(parts, {}, [&](const auto& part) {
        return draft.is_gateway(part.first) || part.second->links.empty() ? 0 : part.second->links.front().hops;
    });
    return parts;
}

void read_commands(const NodePlan& part, RadioIndex node, Draft& draft) {
    for (const ValveDemand& valve : draft.demand.valves) {
        const auto route = std::ranges::find(part.routes, valve.flows.front(), &CommandRoute::flow);
        const auto next = route == part.routes.end() ? std::nullopt : draft.model.find(route->way.next);
        if (!next) continue;
        DraftLink& link = draft.link(node, *next, Link::Use::down);
        link.messages += valve.commands;
        link.bits += valve.bits;
        draft.radios[*next].commands += valve.commands;
    }
}

void read_slots(const Link& running, RadioIndex from, RadioIndex to, Draft& draft) {
    DraftLink& link = draft.link(from, to, running.use);
    link.wanted_windows = static_cast<int>(running.windows.size());
    const auto slot_of = [&](std::uint8_t radio, std::uint8_t far_radio, Tick start, Tick length, Channel channel) {
        return DraftSlot{.from = from + std::min<RadioIndex>(radio, draft.model[from].node_radios - 1),
                         .to = to + std::min<RadioIndex>(far_radio, draft.model[to].node_radios - 1),
                         .start = start,
                         .length = length,
                         .channels = {{static_cast<ChannelIndex>(channel - first_channel)}},
                         .running = true};
    };
    for (const Appointment& appointment : running.appointments) {
        draft.add_appointment(link, slot_of(0, appointment.far_radio, appointment.start, appointment.length,
                                            appointment.channels.front().channel));
    }
    if (running.use == Link::Use::parent && link.appointments.empty()) {
        link.messages = draft.radios[from].load.messages;
        link.bits = draft.radios[from].load.bits;
    }
    for (const FarWindow& window : running.windows) {
        DraftSlot slot =
            slot_of(window.radio, window.far_radio, window.start, window.clear_length, window.channel.channel);
        slot.longest = window.longest;
        draft.add_window(link, slot);
    }
}

/// What a node holds for neighbours that the draft lacks still takes its time.
void read_own_slots(const NodePlan& part, RadioIndex node, Draft& draft) {
    const auto calendar_of = [&](std::uint8_t radio) -> Calendar& {
        return draft.radios[node + std::min<RadioIndex>(radio, draft.model[node].node_radios - 1)].calendar;
    };
    for (const IncomingAppointment& incoming : part.incoming) {
        if (!draft.model.find(incoming.child))
            calendar_of(incoming.radio).book(incoming.start, incoming.length, Booking::receiving);
    }
    for (const Window& window : part.windows) {
        calendar_of(window.radio)
            .add_sender(window.start, window.takes_readings ? Direction::up : Direction::down,
                        window.channel - first_channel);
    }
}

class PlanWriter {
public:
    PlanWriter(const Draft& draft, Plan& plan)
        : draft_(draft), plan_(plan), full_power_dbm_(static_cast<int>(std::ceil(draft.hardware.tx_power_dbm))) {}

    void run() {
        add_parts();
        // A device's first link is to its parent.
        for (const bool parents : {true, false}) {
            for (const DraftLink& link : draft_.links) {
                if ((link.use == Link::Use::parent) == parents) write(link);
            }
        }
        for (NodePlan& part : plan_) {
            std::ranges::sort(part.windows, {},
                              [](const Window& window) { return std::pair(window.start, window.radio); });
        }
        for (std::size_t valve = 0; valve < draft_.routes.size(); ++valve)
            write_routes(draft_.demand.valves[valve], draft_.routes[valve]);
    }

private:
    [[nodiscard]] Address address(RadioIndex radio) const { return draft_.model[radio].id.node; }
    [[nodiscard]] std::uint8_t place(RadioIndex radio) const { return draft_.model[radio].id.radio; }
    NodePlan& part_of(RadioIndex radio) {
        return *std::ranges::lower_bound(plan_, address(radio), {}, &NodePlan::node);
    }

    void add_parts() {
        Plan added;
        for (const RadioIndex node : draft_.model.all()) {
            const bool is_new = !std::ranges::binary_search(plan_, address(node), {}, &NodePlan::node);
            // Each of its senders raises its acknowledgements' power to that of its own frames.
            if (is_new && draft_.is_planned(node) && draft_.model[node].node == node)
                added.push_back({.node = address(node), .ack_power_dbm = power_dbm(deepest_power_cut_db)});
        }
        plan_.insert(plan_.end(), added.begin(), added.end());
        std::ranges::sort(plan_, {}, &NodePlan::node);
    }

    [[nodiscard]] std::int8_t power_dbm(float cut_db) const {
        return static_cast<std::int8_t>(full_power_dbm_ - static_cast<int>(cut_db));
    }

    LinkChannel channel_of(const DraftLink& link, const DraftSlot& slot, DraftSlot::Choice choice) {
        const float failure = draft_.model.failures(slot.from, slot.to)[choice.channel];
        const LinkChannel channel{
            static_cast<Channel>(first_channel + choice.channel),
            power_dbm(draft_.model.power_cuts_db(slot.from, slot.to, link.direction())[choice.channel]),
            // Collisions are counted as a mean number, of which none may happen.
            std::clamp((1 - failure) * std::exp(-choice.collision_risk), 0.01F, 1.0F)};
        std::int8_t& ack_power_dbm = part_of(slot.to).ack_power_dbm;
        ack_power_dbm = std::max(ack_power_dbm, channel.power_dbm);
        return channel;
    }

    Link& entry_of(const DraftLink& link) {
        std::vector<Link>& links = part_of(link.from).links;
        const auto found = std::ranges::find_if(
            links, [&](const Link& entry) { return entry.neighbour == address(link.to) && entry.use == link.use; });
        if (found != links.end()) return *found;
        const int hops = link.use == Link::Use::down ? 0 : draft_.radios[link.to].depth + 1;
        return links.emplace_back(
            Link{address(link.to), draft_.model[link.to].gateway, link.use, static_cast<std::uint8_t>(hops)});
    }

    void write_appointment(const DraftLink& link, const DraftSlot& slot) {
        const auto start = static_cast<Tick>(slot.start);
        const auto length = static_cast<Tick>(slot.length);
        Appointment appointment{start, length, place(slot.to)};
        appointment.onward = draft_.ticks_to_gateway(link.to, slot.start + slot.length) * draft_.sizes.timing.tick;
        IncomingAppointment incoming{address(link.from), start, length, place(slot.to)};
        for (const DraftSlot::Choice choice : slot.channels) {
            appointment.channels.push_back(channel_of(link, slot, choice));
            incoming.channels.push_back(appointment.channels.back().channel);
        }
        entry_of(link).appointments.push_back(appointment);
        part_of(link.to).incoming.push_back(incoming);
    }

    void write_window(const DraftLink& link, const DraftSlot& slot) {
        const bool up = link.direction() == Direction::up;
        const int ticks = draft_.sizes.window_slot(link.needs.largest_bits, link.direction());
        const int onward = up ? ticks + draft_.ticks_to_gateway(link.to, slot.start + ticks) : 0;
        const FarWindow far{.start = static_cast<Tick>(slot.start),
                            .radio = place(slot.from),
                            .far_radio = place(slot.to),
                            .channel = channel_of(link, slot, slot.channels.front()),
                            .clear_length = static_cast<Tick>(slot.length),
                            .longest = static_cast<Tick>(slot.longest),
                            .onward = onward * draft_.sizes.timing.tick};
        std::vector<FarWindow>& far_windows = entry_of(link).windows;
        far_windows.insert(std::ranges::upper_bound(far_windows, far.start, {}, &FarWindow::start), far);
        const Window window{far.start, far.channel.channel, far.far_radio, up};
        std::vector<Window>& windows = part_of(link.to).windows;
        if (std::ranges::count(windows, window) == 0) windows.push_back(window);
    }

    void write(const DraftLink& link) {
        std::vector<DraftSlot> appointments = link.appointments;
        std::ranges::sort(appointments, {}, &DraftSlot::start);
        for (const DraftSlot& slot : appointments) {
            if (!slot.running) write_appointment(link, slot);
        }
        for (const DraftSlot& slot : link.windows) {
            if (!slot.running) write_window(link, slot);
        }
    }

    void write_routes(const ValveDemand& valve, const std::map<RadioIndex, DraftRoute>& routes) {
        const auto works = [&](const DraftRoute::Way& way) {
            return has_room(draft_, *way.link, valve.needs.largest_bits);
        };
        bool detours_work = true;
        for (const auto& [node, route] : routes) {
            if (!works(route.way) && !route.only_for_detours) return;
            detours_work &= works(route.way) && (!route.detour || works(*route.detour));
        }
        const auto way_of = [&](const DraftRoute::Way& way) {
            return CommandRoute::Way{address(way.link->to), static_cast<std::uint8_t>(std::min(way.hops, 255))};
        };
        for (const auto& [node, route] : routes) {
            if (route.only_for_detours && !detours_work) continue;
            const auto detour = route.detour && detours_work ? std::optional(way_of(*route.detour)) : std::nullopt;
            for (const FlowId flow : valve.flows) part_of(node).routes.push_back({flow, way_of(route.way), detour});
        }
    }

    const Draft& draft_;
    Plan& plan_;
    int full_power_dbm_;
};

}  // namespace

void read_plan(const Plan& running, Draft& draft) {
    const auto parts = known_parts(running, draft);
    for (const auto& [node, part] : parts) {
        if (draft.is_gateway(node) || part->links.empty()) continue;
        const auto parent = draft.model.find(part->links.front().neighbour);
        if (parent && draft.is_planned(*parent)) draft.adopt(node, *parent);
    }
    for (const auto& [node, part] : parts) {
        read_own_slots(*part, node, draft);
        read_commands(*part, node, draft);
    }
    for (const auto& [node, part] : parts) {
        for (const Link& link : part->links) {
            if (const auto to = draft.model.find(link.neighbour)) read_slots(link, node, *to, draft);
        }
        draft.work.add(part->links.size() + 1, 5us);
    }
}

void write_plan(const Draft& draft, Plan& plan) { PlanWriter(draft, plan).run(); }

}  // namespace punctual::mesh::scheduler

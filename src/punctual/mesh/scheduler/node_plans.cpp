#include "punctual/mesh/scheduler/node_plans.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/mesh/scheduler/windows.hpp"

namespace punctual::mesh::scheduler {
namespace {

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

    LinkChannel channel_of(const DraftLink& link, const DraftSlot& slot, const DraftSlot::Choice& choice) {
        const float failure = draft_.model.failures(slot.from, slot.to)[choice.channel];
        const LinkChannel channel = choice.running.value_or(
            LinkChannel{static_cast<Channel>(first_channel + choice.channel),
                        power_dbm(draft_.model.power_cuts_db(slot.from, slot.to, link.direction())[choice.channel]),
                        // Collisions are counted as a mean number, of which none may happen.
                        std::clamp((1 - failure) * std::exp(-choice.collision_risk), 0.01F, 1.0F)});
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
        appointment.early = incoming.early = static_cast<Tick>(slot.early);
        for (const DraftSlot::Choice& choice : slot.channels) {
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
        for (const DraftSlot& slot : appointments) write_appointment(link, slot);
        for (const DraftSlot& slot : link.windows) write_window(link, slot);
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

void write_plan(const Draft& draft, Plan& plan) { PlanWriter(draft, plan).run(); }

}  // namespace punctual::mesh::scheduler

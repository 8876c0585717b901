#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <string_view>

#include "punctual/mesh/frame/data_frame.hpp"
#include "punctual/mesh/frame/sizes.hpp"
#include "punctual/mesh/scheduler/scheduler.hpp"

// It reads only the task and the plan, so that a mistake in the scheduler's own bookkeeping can't hide here too.
namespace punctual::mesh {
namespace {

bool overlaps_any(TickSpan span, const std::vector<TickSpan>& others) {
    return std::ranges::any_of(others, [&](TickSpan other) { return span.overlaps(other); });
}

/// A polled device listens in its span until it is polled, so `check_polls` deals with that.
std::vector<TickSpan> sending_spans(const NodePlan& node) {
    std::vector<TickSpan> spans;
    for (const Link& link : node.links) {
        for (const Appointment& appointment : link.appointments) {
            if (!appointment.is_polled()) spans.push_back(span_of(appointment));
        }
    }
    return spans;
}

std::vector<TickSpan> receiving_spans(const NodePlan& node, std::uint8_t radio) {
    std::vector<TickSpan> spans;
    for (const IncomingAppointment& incoming : node.incoming) {
        if (incoming.radio == radio && !incoming.is_polled()) spans.push_back(span_of(incoming));
    }
    return spans;
}

const Link* find_link(const NodePlan& node, Address neighbour, Link::Use use) {
    const auto found = std::ranges::find_if(
        node.links, [&](const Link& link) { return link.neighbour == neighbour && link.use == use; });
    return found == node.links.end() ? nullptr : &*found;
}

IncomingAppointment as_received(Address child, const Appointment& appointment) {
    IncomingAppointment incoming{child, appointment.start, appointment.length, appointment.far_radio};
    for (const LinkChannel& channel : appointment.channels) incoming.channels.push_back(channel.channel);
    incoming.early = appointment.early;
    return incoming;
}

/// The body of a frame that holds only one message of this flow: a reading, a command, or a command's receipt.
std::size_t body_bytes(const FlowSpec& flow, Direction direction) {
    const Kind upward = flow.direction == Direction::up ? Kind::reading : Kind::receipt;
    DataFrame frame;
    Message& message = frame.list.messages.emplace_back();
    message.kind = direction == Direction::up ? upward : Kind::command;
    message.flow = flow.id;
    message.whole_serial = message.goes_down();
    message.payload.resize(flow.payload_bytes);
    return bytes_for(encoded_bits(frame));
}

class Checker {
public:
    Checker(const PlanningTask& task, const Plan& plan) : task_(task), plan_(plan), timing_(task.hardware) {
        for (const NodePlan& node : plan) parts_[node.node] = &node;
        for (const PlannedGateway& gateway : task.gateways) gateways_[gateway.address] = &gateway;
        for (const RadioSurvey& report : task.survey) {
            for (const HeardLink& link : report.heard) surveyed_.insert(std::minmax(report.at.node, link.from));
        }
    }

    /// Each stage relies on the ones before it.
    std::vector<std::string> run() {
        check_nodes();
        for (const auto stage : {&Checker::check_entries, &Checker::check_parent, &Checker::check_node}) {
            if (!faults_.empty()) return faults_;
            for (const NodePlan& node : plan_) (this->*stage)(node);
        }
        check_tables();
        check_alternates();
        for (const FlowSpec& flow : task_.flows) {
            if (!parts_.contains(flow.device)) continue;
            check_room_up(flow);
            if (flow.direction == Direction::down) check_commands(flow);
        }
        return faults_;
    }
    [[nodiscard]] const std::set<Address>& unsound_nodes() const { return unsound_nodes_; }

private:
    bool require(bool holds, Address node, std::string_view otherwise) {
        if (holds) return true;
        unsound_nodes_.insert(node);
        std::string fault = "node " + std::to_string(number(node)) + " " + std::string(otherwise);
        if (faults_.empty() || faults_.back() != fault) faults_.push_back(std::move(fault));
        return false;
    }
    [[nodiscard]] bool is_gateway(Address node) const { return gateways_.contains(node); }
    [[nodiscard]] std::uint8_t radios(Address node) const { return is_gateway(node) ? gateways_.at(node)->radios : 1; }
    [[nodiscard]] const NodePlan& part(Address node) const { return *parts_.at(node); }
    [[nodiscard]] const Link& way_up(Address device) const { return part(device).links.front(); }
    [[nodiscard]] int depth(Address node) const { return is_gateway(node) ? 0 : way_up(node).hops; }

    void check_nodes() {
        for (std::size_t place = 0; place < plan_.size(); ++place) {
            const Address node = plan_[place].node;
            require(place == 0 || plan_[place - 1].node < node, node, "is out of order");
            require(is_gateway(node) || std::ranges::binary_search(task_.devices, node), node, "is not in the task");
        }
        for (const auto& [address, gateway] : gateways_) require(parts_.contains(address), address, "has no part");
    }

    void check_place(Address node, Tick start, std::uint8_t radio, Address radio_owner) {
        require(start < cycle_ticks, node, "has a slot outside the cycle");
        require(radio < radios(radio_owner), node, "names a radio that does not exist");
    }

    void check_channel(Address node, const LinkChannel& channel) {
        require(std::ranges::count(task_.hardware.channels, channel.channel) > 0, node,
                "uses a channel outside the band");
        require(channel.power_dbm <= std::ceil(task_.hardware.tx_power_dbm), node, "sends with too much power");
        require(channel.success >= 0 && channel.success <= 1, node, "has a chance that is none");
    }

    void check_entries(const NodePlan& node) {
        const Address self = node.node;
        for (const Link& link : node.links) {
            if (!require(link.neighbour != self && parts_.contains(link.neighbour), self, "links to an unplanned node"))
                continue;
            const auto group =
                is_gateway(link.neighbour) ? std::optional(gateways_.at(link.neighbour)->group) : std::nullopt;
            require(link.gateway == group, self, "has a wrong group for a neighbour");
            require(find_link(node, link.neighbour, link.use) == &link, self, "has a link twice");
            require(surveyed_.contains(std::minmax(self, link.neighbour)), self, "has a link that the survey lacks");
            require(link.use == Link::Use::down ? !group : !is_gateway(self), self,
                    "has a link in the wrong direction");
            require(!link.appointments.empty() || !link.windows.empty(), self, "has a link without slots");
            require(link.appointments.empty() || link.use == Link::Use::parent, self,
                    "has an appointment with another than its parent");
            for (const Appointment& appointment : link.appointments) {
                check_place(self, appointment.start, appointment.far_radio, link.neighbour);
                require(!appointment.channels.empty() && appointment.length >= timing_.slot_ticks(0) &&
                            span_of(appointment).length <= cycle_ticks,
                        self, "has an appointment that can't be kept");
                for (const LinkChannel& channel : appointment.channels) check_channel(self, channel);
            }
            for (const FarWindow& window : link.windows) {
                check_place(self, window.start, window.far_radio, link.neighbour);
                check_place(self, window.start, window.radio, self);
                check_channel(self, window.channel);
            }
        }
        for (const IncomingAppointment& incoming : node.incoming) {
            const Link* link =
                parts_.contains(incoming.child) ? find_link(part(incoming.child), self, Link::Use::parent) : nullptr;
            const auto is_this = [&](const Appointment& sent) { return as_received(incoming.child, sent) == incoming; };
            require(link != nullptr && std::ranges::any_of(link->appointments, is_this), self,
                    "awaits an appointment that its child lacks");
        }
        for (const Window& window : node.windows) {
            check_place(self, window.start, window.radio, self);
            check_channel(self, {.channel = window.channel, .power_dbm = node.ack_power_dbm});
        }
        if (is_gateway(self)) return;
        require(!node.links.empty() && node.links.front().use == Link::Use::parent &&
                    std::ranges::count(node.links, Link::Use::parent, &Link::use) == 1,
                self, "has not exactly one parent, as its first link");
    }

    /// Hops that fall by one at each parent also show that the tree has no loop.
    void check_parent(const NodePlan& node) {
        for (const Link& link : node.links) {
            require(link.hops == (link.use == Link::Use::down ? 0 : depth(link.neighbour) + 1), node.node,
                    "counts its hops wrongly");
        }
        require(depth(node.node) <= static_cast<int>(most_route_hops), node.node, "is too deep for a parcel");
    }

    void check_node(const NodePlan& node) {
        for (std::uint8_t radio = 0; radio < radios(node.node); ++radio) check_radio(node, radio);
        require(std::ranges::is_sorted(node.windows, {}, &Window::start), node.node, "has its windows out of order");
        check_gateway_channels(node);
        check_polls(node);
        for (const Link& link : node.links) {
            for (const Appointment& appointment : link.appointments) {
                require(std::ranges::count(part(link.neighbour).incoming, as_received(node.node, appointment)) == 1,
                        node.node, "has an appointment that its parent lacks");
            }
            for (const FarWindow& window : link.windows) check_window(node, link, window);
            if (link.use == Link::Use::rescue) check_rescue(node.node, link.neighbour);
        }
        if (is_gateway(node.node)) return;
        const std::size_t parcel = bytes_for(data_overhead_bits + 1 + byte_bits * small_parcel_bytes);
        const Link& up = way_up(node.node);
        require(has_room(&up, parcel), node.node, "has no room for a parcel to its parent");
        require(has_room(find_link(part(up.neighbour), node.node, Link::Use::down), parcel), node.node,
                "has no room for a parcel from its parent");
    }

    void check_radio(const NodePlan& node, std::uint8_t radio) {
        std::vector<TickSpan> spans = receiving_spans(node, radio);
        for (const Window& window : node.windows) {
            if (window.radio == radio) spans.push_back({window.start, timing_.window_ticks()});
        }
        require(spans.size() <= most_repeating_windows, node.node, "has more windows than its radio holds");
        std::vector<TickSpan> sending = sending_spans(node);
        spans.insert(spans.end(), sending.begin(), sending.end());
        while (!spans.empty()) {
            const TickSpan span = spans.back();
            spans.pop_back();
            require(!overlaps_any(span, spans), node.node, "has a radio that does two things at once");
        }
        const int space = timing_.ticks_for(std::max(timing_.interframe - timing_.turn - timing_.guard, {}));
        for (const TickSpan span : sending) {
            require(!overlaps_any({(span.start + span.length) % cycle_ticks, space}, sending), node.node,
                    "sends again within the interframe space");
        }
    }

    void check_polls(const NodePlan& node) {
        if (std::ranges::none_of(node.incoming, &IncomingAppointment::is_polled)) return;
        require(is_gateway(node.node) && std::ranges::all_of(node.incoming, &IncomingAppointment::is_polled), node.node,
                "polls beside fixed appointments, or is no gateway");
        for (const IncomingAppointment& incoming : node.incoming) {
            const Address child = incoming.child;
            const TickSpan span = span_of(incoming);
            require(incoming.radio == 0 && way_up(child).appointments.size() == 1 &&
                        !overlaps_any(span, receiving_spans(part(child), 0)),
                    child, "has a span that it can't keep");
            const auto takes_polls = [&](const FarWindow& window) {
                return TickSpan{span.start, incoming.early}.holds(window.start) && window.radio == 0 &&
                       std::ranges::count(incoming.channels, window.channel.channel) > 0;
            };
            const Link* down = find_link(node, child, Link::Use::down);
            require(down != nullptr && std::ranges::any_of(down->windows, takes_polls), child,
                    "has no window for polls");
        }
    }

    /// An appointment is mostly on its first channel, where no other radio of the gateway may listen or answer.
    void check_gateway_channels(const NodePlan& node) {
        for (const IncomingAppointment& incoming : node.incoming) {
            const auto spoils = [&](std::uint8_t radio, TickSpan span, Channel channel) {
                return radio != incoming.radio && channel == incoming.channels.front() &&
                       span.overlaps({incoming.start, incoming.length});
            };
            bool spoilt = std::ranges::any_of(node.windows, [&](const Window& window) {
                return spoils(window.radio, {window.start, timing_.window_ticks()}, window.channel);
            });
            for (const IncomingAppointment& other : node.incoming) {
                for (const Channel channel : other.channels)
                    spoilt |= spoils(other.radio, {other.start, other.length}, channel);
            }
            require(!spoilt, node.node, "has two radios on one channel at once");
        }
    }

    void check_window(const NodePlan& node, const Link& link, const FarWindow& window) {
        const NodePlan& far = part(link.neighbour);
        const bool down = link.use == Link::Use::down;
        const Window opened{window.start, window.channel.channel, window.far_radio, !down};
        require(std::ranges::count(far.windows, opened) == 1, node.node, "sends to a window that is not opened");

        const TickSpan clear{window.start, window.clear_length};
        const TickSpan longest{window.start, window.longest};
        const std::vector<TickSpan> own_receiving = receiving_spans(node, window.radio);
        const std::vector<TickSpan> far_receiving = receiving_spans(far, window.far_radio);
        const bool is_clear = !overlaps_any(clear, sending_spans(node)) && !overlaps_any(clear, own_receiving) &&
                              !overlaps_any(clear, far_receiving);
        const bool is_allowed =
            window.clear_length <= window.longest && !overlaps_any(longest, sending_spans(far)) &&
            (down || !(overlaps_any(longest, own_receiving) || overlaps_any(longest, far_receiving)));
        require(is_clear && is_allowed, node.node, "has a window whose slot runs into an appointment");
    }

    void check_rescue(Address device, Address neighbour) {
        const Address parent = way_up(device).neighbour;
        bool avoids = neighbour != parent;
        for (Address relay = neighbour; !is_gateway(relay); relay = way_up(relay).neighbour)
            avoids &= relay != device && relay != parent;
        require(avoids, device, "has a rescue link that does not avoid its parent");
    }

    [[nodiscard]] bool has_room(const Link* link, std::size_t body) const {
        if (link == nullptr) return false;
        const auto fits_window = [&](const FarWindow& window) {
            return body <= (link->use == Link::Use::down ? timing_.body_bytes_in(window.longest)
                                                         : timing_.body_bytes_in(window.clear_length, long_ack_bytes));
        };
        const auto fits = [&](const Appointment& appointment) {
            return body <= timing_.body_bytes_in(appointment.length);
        };
        return std::ranges::any_of(link->appointments, fits) || std::ranges::any_of(link->windows, fits_window);
    }

    void check_tables() {
        std::map<Address, std::set<Address>> neighbours;
        for (const NodePlan& node : plan_) {
            for (const Link& link : node.links) {
                neighbours[node.node].insert(link.neighbour);
                neighbours[link.neighbour].insert(node.node);
            }
        }
        for (const auto& [node, table] : neighbours) {
            require(is_gateway(node) || table.size() <= task_.hardware.neighbours, node,
                    "has more neighbours than its table holds");
        }
    }

    /// Whether no walk from `from` along `next` comes back to a node. `finished` holds the nodes that have been met.
    static bool has_no_loop(Address from, const std::function<std::vector<Address>(Address)>& next,
                            std::map<Address, bool>& finished) {
        if (const auto [met, is_new] = finished.emplace(from, false); !is_new) return met->second;
        const bool none = std::ranges::all_of(next(from), [&](Address to) { return has_no_loop(to, next, finished); });
        return finished[from] = none;
    }

    void check_alternates() {
        const auto usual_ways_up = [&](Address node) {
            std::vector<Address> ways;
            for (const Link& link : part(node).links) {
                if (link.use == Link::Use::parent || link.use == Link::Use::alternate) ways.push_back(link.neighbour);
            }
            return ways;
        };
        std::map<Address, bool> finished;
        for (const NodePlan& node : plan_) {
            if (!require(has_no_loop(node.node, usual_ways_up, finished), node.node, "has alternates that make a loop"))
                return;
        }
    }

    void check_room_up(const FlowSpec& flow) {
        const std::size_t body = body_bytes(flow, Direction::up);
        for (Address node = flow.device; !is_gateway(node); node = way_up(node).neighbour)
            require(has_room(&way_up(node), body), node, "has no room for a message on its way up");
    }

    [[nodiscard]] bool is_behind_full_routes(Address device) const {
        const auto flows = static_cast<std::size_t>(std::ranges::count(task_.flows, device, &FlowSpec::device));
        for (Address relay = way_up(device).neighbour; !is_gateway(relay); relay = way_up(relay).neighbour) {
            if (part(relay).routes.size() + flows > most_routes) return true;
        }
        return false;
    }

    void check_commands(const FlowSpec& flow) {
        std::map<Address, const CommandRoute*> routes;
        for (const NodePlan& node : plan_) {
            for (const CommandRoute& route : node.routes) {
                if (route.flow == flow.id)
                    require(node.node != flow.device && routes.emplace(node.node, &route).second, node.node,
                            "has a route too many");
            }
        }
        const std::size_t body = body_bytes(flow, Direction::down);
        const auto check_way = [&](Address node, CommandRoute::Way way) {
            const int after = way.next == flow.device ? 0 : routes.contains(way.next) ? routes[way.next]->way.hops : -2;
            require(way.hops == after + 1, node, "has a route that does not lead to its valve");
            require(has_room(find_link(part(node), way.next, Link::Use::down), body), node,
                    "has no room for a command");
        };
        const auto next_hops = [&](Address node) -> std::vector<Address> {
            if (!routes.contains(node)) return {};
            const CommandRoute& route = *routes[node];
            return {route.way.next, route.detour.value_or(route.way).next};
        };
        std::map<Address, bool> finished;
        bool from_gateway = false;
        for (const auto& [node, route] : routes) {
            from_gateway |= is_gateway(node);
            check_way(node, route->way);
            if (!require(has_no_loop(node, next_hops, finished), node, "has a route that makes a loop")) return;
            if (!route->detour) continue;
            check_way(node, *route->detour);
            Address relay = route->detour->next;
            while (relay != route->way.next && routes.contains(relay)) relay = routes[relay]->way.next;
            require(relay != route->way.next, node, "has a detour that does not go round its next node");
        }
        require(from_gateway || is_behind_full_routes(flow.device), flow.device,
                "has commands that no gateway has a route for");
    }

    const PlanningTask& task_;
    const Plan& plan_;
    Timing timing_;
    std::map<Address, const NodePlan*> parts_;
    std::map<Address, const PlannedGateway*> gateways_;
    std::set<std::pair<Address, Address>> surveyed_;
    std::vector<std::string> faults_;
    std::set<Address> unsound_nodes_;
};

}  // namespace

std::vector<std::string> check_plan(const PlanningTask& region, const Plan& plan) {
    return Checker(region, plan).run();
}

std::set<Address> unsound_nodes(const PlanningTask& region, const Plan& plan) {
    Checker checker(region, plan);
    checker.run();
    return checker.unsound_nodes();
}

}  // namespace punctual::mesh

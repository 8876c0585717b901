// Prints the figures of a plant's plan, made from an emulated survey, and the time that it took.
//
//     plan_figures PLANT [radio.KEY=VALUE]...
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <map>

#include "scheduler/surveyed_plant.hpp"

namespace punctual::mesh {
namespace {

class Figure {
public:
    void add(double value) {
        sum_ += value;
        least_ = count_ == 0 ? value : std::min(least_, value);
        most_ = std::max(most_, value);
        ++count_;
    }
    void print(const std::string& name) const {
        fmt::print("  {:44} {:6} {:8.2f} {:8.2f} {:8.2f}\n", name, count_, sum_ / count_, least_, most_);
    }

private:
    int count_ = 0;
    double sum_ = 0;
    double least_ = 0;
    double most_ = 0;
};
using Figures = std::map<std::string, Figure>;

template <class Function>
auto timed(const std::string& name, Figures& figures, Function function) {
    const std::clock_t start = std::clock();
    auto computed = function();
    figures["time: " + name + ", s"].add(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    figures["time: " + name + ", s charged"].add(to_seconds(computed.work));
    return std::move(computed.result);
}

void add_link(const Link& link, bool for_commands, Figures& figures) {
    constexpr std::array uses{"parent", "alternate", "rescue", "down, parcels"};
    const std::string name = std::string("link ") + (for_commands ? "down, commands" : uses.at(number(link.use)));
    if (!link.appointments.empty())
        figures["appointed: slots a link"].add(static_cast<double>(link.appointments.size()));
    if (link.appointments.empty()) figures[name + ": windows"].add(static_cast<double>(link.windows.size()));
    for (const Appointment& appointment : link.appointments) {
        const std::string to = link.gateway ? "appointed to gateway: " : "appointed to device: ";
        figures[to + "success"].add(appointment.channels.front().success);
        figures[to + "spare's success"].add(appointment.channels.back().success);
        figures[to + "ticks"].add(appointment.length);
        figures["appointed: onward, ms"].add(to_ms(appointment.onward));
    }
    for (const FarWindow& window : link.windows) {
        figures[name + ": success"].add(window.channel.success);
        figures[name + ": clear ticks"].add(window.clear_length);
    }
}

void add_node(const NodePlan& node, const PlannedGateway* gateway, Figures& figures) {
    double entries = static_cast<double>(node.windows.size() + node.incoming.size() + node.routes.size());
    double ticks = 0;
    for (const Link& link : node.links) {
        const auto leads_there = [&](const CommandRoute& route) { return route.way.next == link.neighbour; };
        add_link(link, link.use == Link::Use::down && std::ranges::any_of(node.routes, leads_there), figures);
        entries += static_cast<double>(link.windows.size() + link.appointments.size());
        for (const Appointment& appointment : link.appointments) ticks += appointment.length;
    }
    for (const IncomingAppointment& incoming : node.incoming) ticks += incoming.length;
    if (gateway != nullptr) {
        figures["gateway: share appointed"].add(ticks / cycle_ticks / gateway->radios);
        for (const CommandRoute& route : node.routes) figures["gateway: hops to a valve"].add(route.way.hops);
        return;
    }
    figures["device: entries"].add(entries);
    figures["device: depth"].add(node.links.front().hops);
    if (ticks > 0)
        figures[fmt::format("device: share appointed in ring {}", std::min<int>(node.links.front().hops, 4))].add(
            ticks / cycle_ticks);
}

int run(const Plant& plant) {
    const PlanningTask task = surveyed_plant(plant, 1);
    Figures figures;
    std::size_t faults = 0;
    for (const PlanningTask& region : timed("divide", figures, [&] { return divide(task); })) {
        const Plan plan = timed("make_plan", figures, [&] { return make_plan(region); });
        figures["region: devices"].add(static_cast<double>(region.devices.size()));
        figures["region: devices left out"].add(
            static_cast<double>(region.devices.size() + region.gateways.size() - plan.size()));
        for (const std::string& fault : check_plan(region, plan)) {
            fmt::print("{}\n", fault);
            ++faults;
        }
        for (const NodePlan& node : plan) {
            const auto gateway = std::ranges::find(region.gateways, node.node, &PlannedGateway::address);
            add_node(node, gateway == region.gateways.end() ? nullptr : &*gateway, figures);
        }
    }
    fmt::print("  {:44} {:>6} {:>8} {:>8} {:>8}\n", plant.name, "count", "mean", "least", "most");
    for (const auto& [name, figure] : figures) figure.print(name);
    return faults == 0 ? 0 : 1;
}

}  // namespace
}  // namespace punctual::mesh

int main(int count, char** arguments) {
    if (count < 2) {
        fmt::print(stderr, "usage: plan_figures PLANT [radio.KEY=VALUE]...\n");
        return 2;
    }
    return punctual::mesh::run(punctual::load_plant(arguments[1], {arguments + 2, arguments + count}));
}

#include "punctual/planner/traffic.hpp"

namespace punctual::planner {
namespace {

std::map<Address, std::size_t> places_of(const Directory& directory) {
    std::map<Address, std::size_t> places;
    for (std::size_t i = 0; i < directory.devices.size(); ++i) places[directory.devices[i].address] = i;
    return places;
}

}  // namespace

DeviceIndexes flow_devices(const Directory& directory) {
    const auto places = places_of(directory);
    DeviceIndexes devices;
    for (const FlowEntry& flow : directory.flows) devices.push_back(places.at(flow.spec.device));
    return devices;
}

TrafficMeter::TrafficMeter(const Plant& plant, const Scenario& scenario)
    : plant_(plant),
      scored_(scored_span(scenario)),
      timing_(plant.radio),
      devices_(plant.directory.devices.size()),
      places_(places_of(plant.directory)) {}

void TrafficMeter::on_transmit(TrueTime /*now*/, RadioPlace place, const Transmission& transmission) {
    devices_[place.device].last_frame = timing_.on_air(mac_overhead_bytes + transmission.frame.body.size());
}

void TrafficMeter::on_hop(TrueTime now, RadioPlace place, Address to, const mesh::Message& message) {
    if (!scored_.holds(now) || !places_.contains(to)) return;
    if (message.goes_down()) {
        ++devices_[places_.at(to)].commands_from[message.flow][plant_.directory.devices[place.device].address];
    } else {
        ++devices_[place.device].up_to[to];
    }
}

void TrafficMeter::on_transmit_done(TrueTime now, RadioPlace place, TransmitResult& result) {
    Device& device = devices_[place.device];
    if (scored_.holds(now)) device.on_air += result.transmissions * device.last_frame;
}

bool TrafficMeter::on_frame(TrueTime now, RadioPlace place, Reception& reception) {
    if (scored_.holds(now) && reception.frame.destination == plant_.directory.devices[place.device].address) {
        devices_[place.device].on_air += timing_.on_air(mac_overhead_bytes + reception.frame.body.size());
    }
    return true;
}

Traffic TrafficMeter::traffic(const report::Findings& findings) const {
    const DeviceIndexes owners = flow_devices(plant_.directory);
    std::vector<std::optional<Address>> stated(devices_.size());
    for (std::size_t i = 0; i < owners.size(); ++i) {
        if (findings.flows[i].via) stated[owners[i]] = findings.flows[i].via;
    }
    const auto way_from = [&](std::size_t owner, std::optional<FlowId> commands) {
        DeviceIndexes way{owner};
        const auto onwards = [&](Address hop) {
            return places_.contains(hop) && std::ranges::count(way, places_.at(hop)) == 0;
        };
        const auto busiest = [&](const Hops& hops) {
            std::optional<Address> found;
            for (const auto& [hop, messages] : hops) {
                if (onwards(hop) && (!found || messages > hops.at(*found))) found = hop;
            }
            return found;
        };
        while (plant_.directory.devices[way.back()].role != Role::gateway) {
            const Device& device = devices_[way.back()];
            std::optional<Address> hop = stated[way.back()];
            if (commands && device.commands_from.contains(*commands)) {
                hop = busiest(device.commands_from.at(*commands));
            } else if (!hop || !onwards(*hop)) {
                // A repeater has no flow to state its first hop.
                hop = busiest(device.up_to);
            }
            if (!hop) break;
            way.push_back(places_.at(*hop));
        }
        return way;
    };
    Traffic traffic;
    for (std::size_t i = 0; i < owners.size(); ++i) {
        traffic.ways.push_back(way_from(owners[i], plant_.directory.flows[i].spec.id));
        traffic.ways_up.push_back(way_from(owners[i], std::nullopt));
    }
    for (const Device& device : devices_) {
        traffic.on_air.push_back(to_seconds(device.on_air) / to_seconds(scored_.length()));
    }
    return traffic;
}

}  // namespace punctual::planner

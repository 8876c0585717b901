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
    : plant_(plant), scored_(scored_span(scenario)), timing_(plant.radio), devices_(plant.directory.devices.size()) {}

void TrafficMeter::on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) {
    Device& device = devices_[place.device];
    const Frame& frame = transmission.frame;
    device.last_frame = timing_.on_air(mac_overhead_bytes + frame.body.size());
    if (scored_.holds(now) && frame.destination != broadcast && transmission.message_bytes > 0) {
        device.message_bytes_to[frame.destination] += transmission.message_bytes;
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
    const auto places = places_of(plant_.directory);
    const DeviceIndexes owners = flow_devices(plant_.directory);
    std::vector<std::optional<Address>> stated(devices_.size());
    for (std::size_t i = 0; i < owners.size(); ++i) {
        if (findings.flows[i].via) stated[owners[i]] = findings.flows[i].via;
    }
    // A repeater has no flow to state its first hop. That is where it sent most, other than back along the way.
    const auto next_hop = [&](const DeviceIndexes& way) -> std::optional<std::size_t> {
        const auto onwards = [&](Address hop) {
            return places.contains(hop) && std::ranges::count(way, places.at(hop)) == 0;
        };
        if (const auto hop = stated[way.back()]; hop && onwards(*hop)) return places.at(*hop);
        std::optional<std::size_t> busiest;
        std::uint64_t most = 0;
        for (const auto& [hop, bytes] : devices_[way.back()].message_bytes_to) {
            if (bytes <= most || !onwards(hop)) continue;
            most = bytes;
            busiest = places.at(hop);
        }
        return busiest;
    };
    Traffic traffic;
    for (const std::size_t owner : owners) {
        DeviceIndexes& way = traffic.ways.emplace_back(1, owner);
        while (plant_.directory.devices[way.back()].role != Role::gateway) {
            const auto hop = next_hop(way);
            if (!hop) break;
            way.push_back(*hop);
        }
    }
    for (const Device& device : devices_) {
        traffic.on_air.push_back(to_seconds(device.on_air) / to_seconds(scored_.length()));
    }
    return traffic;
}

}  // namespace punctual::planner

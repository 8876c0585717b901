#include "punctual/client/flow_choice.hpp"

#include <fmt/format.h>

#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::client {

FlowChoice::FlowChoice(const Directory& directory, const std::vector<std::string>& names) {
    NameIndex flows;
    NameIndex loops;
    NameIndex devices;
    for (const FlowEntry& flow : directory.flows) {
        flows.add(flow.name);
        if (!flow.loop.empty()) loops.add(flow.loop);
    }
    for (const DeviceEntry& device : directory.devices) devices.add(device.name);
    for (const std::string& name : names) {
        if (const auto flow = flows.find(name)) {
            flows_.insert(directory.flows[*flow].spec.id);
        } else if (loops.find(name)) {
            loops_.insert(folded(name));
        } else if (const auto device = devices.find(name)) {
            devices_.insert(directory.devices[*device].address);
        } else {
            std::vector<std::string_view> known(flows.names().begin(), flows.names().end());
            known.insert(known.end(), loops.names().begin(), loops.names().end());
            throw BadInput(fmt::format("the plant has no flow, loop or device {}{}", shown(name), advice(name, known)));
        }
    }
}

bool FlowChoice::has(const FlowEntry& flow) const {
    return has_all() || flows_.contains(flow.spec.id) || devices_.contains(flow.spec.device) ||
           loops_.contains(folded(flow.loop));
}

}  // namespace punctual::client

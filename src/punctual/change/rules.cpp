#include "punctual/change/rules.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "punctual/plant/words.hpp"

namespace punctual::change {
namespace {

std::vector<std::string> gateways_of(const Directory& directory) {
    std::vector<std::string> gateways;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway) gateways.push_back(device.name);
    }
    std::ranges::sort(gateways);
    return gateways;
}

}  // namespace

Mistakes impossible_changes(const Directory& before, const Directory& after) {
    Mistakes mistakes;
    std::vector<std::string> gateways;
    std::ranges::set_symmetric_difference(gateways_of(before), gateways_of(after), std::back_inserter(gateways));
    for (const std::string& name : gateways) {
        mistakes.add(
            "devices.csv", 0,
            fmt::format("gateway {} is added, removed or renamed, which needs a restart of the plant", shown(name)));
    }
    if (gateways.empty() && gateways_of(after).size() < 2)
        mistakes.add("devices.csv", 0, "only a plant of two gateways or more takes a change while it runs");
    return mistakes;
}

bool is_tighter(const FlowSpec& before, const FlowSpec& after) {
    return after.deadline < before.deadline || after.q > before.q;
}

bool is_harder(const FlowSpec& before, const FlowSpec& after) {
    return is_tighter(before, after) || after.period < before.period || after.min_period < before.min_period ||
           after.payload_bytes > before.payload_bytes || after.priority > before.priority;
}

void put_back(Directory& loaded, std::size_t row, const Directory& before, const FlowEntry& old) {
    FlowEntry& flow = loaded.flows[row];
    const FlowSpec numbered = std::exchange(flow.spec, old.spec);
    flow.spec.id = numbered.id;
    flow.spec.device = numbered.device;
    flow.loop = old.loop;
    std::erase_if(loaded.ranges, [&](const FlowRange& range) { return range.flow == numbered.id; });
    if (const auto range = std::ranges::find(before.ranges, old.spec.id, &FlowRange::flow);
        range != before.ranges.end())
        loaded.ranges.push_back({numbered.id, range->range});
}

}  // namespace punctual::change

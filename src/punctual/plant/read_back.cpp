#include "punctual/plant/read_back.hpp"

#include <fmt/format.h>

#include <utility>

#include "punctual/plant/settings.hpp"

namespace punctual {
namespace {

/// All that a row says, without the numbers that follow from its place in the list.
using DeviceRow = std::tuple<DeviceEntry, std::optional<Position>>;
using FlowRow = std::tuple<FlowEntry, std::string, ValueRange, Instrument>;

struct RowsByName {
    explicit RowsByName(const MeantPlant& of) {
        const Directory& lists = of.plant.directory;
        for (std::size_t place = 0; place < lists.devices.size(); ++place) {
            DeviceEntry device = lists.devices[place];
            device.address = {};
            if (of.has(place)) devices[device.name] = {device, of.plant.positions.at(place)};
        }
        auto ranges = ranges_by_flow(lists);
        for (FlowEntry flow : lists.flows) {
            const FlowId id = std::exchange(flow.spec.id, {});
            const std::size_t device = number(std::exchange(flow.spec.device, {}));
            flow.spec.loop = 0;
            // A loop is spelt as in its first row.
            flow.loop = folded(flow.loop);
            Instrument instrument = lists.instruments.of(id);
            instrument.flow = {};
            if (of.has(device)) flows[flow.name] = {flow, lists.devices.at(device).name, ranges[id], instrument};
        }
    }

    std::map<std::string, DeviceRow> devices;
    std::map<std::string, FlowRow> flows;
};

template <class Value>
std::optional<std::string> first_that_differs(const std::map<std::string, Value>& one,
                                              const std::map<std::string, Value>& other) {
    const auto [first, second] = std::ranges::mismatch(one, other);
    if (first == one.end()) return second == other.end() ? std::nullopt : std::optional(second->first);
    return second == other.end() ? first->first : std::min(first->first, second->first);
}

}  // namespace

Plant read_back(const std::filesystem::path& folder, const std::vector<std::string>& overrides,
                const MeantPlant& meant) {
    Plant written = load_plant(folder, overrides);
    const RowsByName rows({written});
    const RowsByName meant_rows(meant);
    for (const auto& [file, name] : {std::pair("devices.csv", first_that_differs(rows.devices, meant_rows.devices)),
                                     std::pair("flows.csv", first_that_differs(rows.flows, meant_rows.flows))}) {
        if (!name) continue;
        throw BadInput(
            fmt::format("{}: the row of {} reads otherwise in the copy, which has other rows; write its numbers with "
                        "a decimal point and no thousands' mark",
                        file, shown(*name)));
    }
    if (const auto key = first_that_differs(setting_values(folder, overrides), meant.settings))
        throw BadInput(fmt::format("plant.toml: {} reads otherwise in the copy", *key));
    return written;
}

}  // namespace punctual

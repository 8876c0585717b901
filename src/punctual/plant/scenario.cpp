#include "punctual/plant/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <set>

#include "punctual/plant/toml_section.hpp"

namespace punctual {
namespace {

using What = decltype(Event::what);

// In the order of the alternatives of Event::what.
constexpr std::array<std::string_view, std::variant_size_v<What>> event_types{
    "alarm", "interference", "obstruct", "loss", "power_off", "pause", "partition", "slow_disk", "clock_step", "open"};
constexpr std::array<std::string_view, 3> disk_names{"kept", "empty", "old"};

template <std::size_t index = 0>
What blank_event(std::size_t type) {
    if constexpr (index + 1 < std::variant_size_v<What>) {
        if (type != index) return blank_event<index + 1>(type);
    }
    return What(std::in_place_index<index>);
}

// Reads the keys that each type of event has.
class EventReader {
public:
    explicit EventReader(const Plant& plant)
        : directory_(plant.directory),
          has_positions_(std::ranges::count(plant.positions, std::optional<Position>{}) == 0) {
        for (const DeviceEntry& device : directory_.devices) devices_.add(device.name);
        for (const FlowEntry& flow : directory_.flows) flows_.add(flow.name);
    }

    void read(TomlSection& keys, event::Alarm& alarm) const {
        alarm.flows = places(keys.required("flows"), "flow", flows_);
        alarm.period = milliseconds(keys.required("period_ms"), {0.1, limits::period_ms.most});
    }

    void read(TomlSection& keys, event::Interference& noise) const {
        const TomlValue x_m = keys.required("x_m");
        if (!has_positions_) x_m.place().blame("interference needs x_m and y_m for every device in devices.csv");
        noise.position.x_m = x_m.number(limits::position_m).value_or(0);
        noise.position.y_m = keys.required("y_m").number(limits::position_m).value_or(0);
        noise.power_dbm = keys.required("power_dbm").number({-150, 100}).value_or(0);
        noise.channels = keys.required("channels").channels();
        const TomlValue off = keys.required("off_ms");
        noise.mean_off = milliseconds(off, {0, limits::period_ms.most});
        noise.mean_on = noise.mean_off == 0us ? milliseconds(keys.optional("on_ms"), {0, limits::period_ms.most})
                                              : milliseconds(keys.required("on_ms"), {0.01, limits::period_ms.most});
    }

    void read(TomlSection& keys, event::Obstruct& obstruct) const {
        obstruct.devices = places(keys.required("devices"), "device", devices_);
        obstruct.loss_db = keys.required("loss_db").number({0, 1000}).value_or(0);
    }

    void read(TomlSection& keys, event::Loss& loss) const {
        const TomlValue corrupt = keys.optional("corrupt");
        loss.corrupt = corrupt.number({0, 1}).value_or(0);
        loss.drop = (corrupt.present() ? keys.optional("drop") : keys.required("drop")).number({0, 1}).value_or(0);
        const TomlValue devices = keys.optional("devices");
        loss.devices = places(devices, "device", devices_);
        if (!devices.present()) {
            loss.devices.resize(directory_.devices.size());
            std::iota(loss.devices.begin(), loss.devices.end(), 0);
        }
    }

    void read(TomlSection& keys, event::PowerOff& power_off) const {
        power_off.devices = places(keys.required("devices"), "device", devices_);
        power_off.disk = static_cast<event::PowerOff::Disk>(keys.optional("disk").choice(disk_names).value_or(0));
    }

    void read(TomlSection& keys, event::Pause& pause) const {
        pause.devices = places(keys.required("devices"), "device", devices_);
    }

    void read(TomlSection& keys, event::Partition& partition) const {
        std::set<std::string> named;
        for (const TomlValue& members : keys.required("sides").filled_list()) {
            event::Partition::Side& side = partition.sides.emplace_back();
            for (const TomlValue& member : members.filled_list()) {
                const auto name = member.text();
                if (!name) continue;
                if (!named.insert(folded(*name)).second) {
                    member.place().blame(fmt::format("{} is named twice, but can be on one side only", shown(*name)));
                } else if (folded(*name) == "controller") {
                    side.controller = true;
                } else if (const auto device = member.place().look_up("gateway", *name, devices_)) {
                    require_gateway(*device, member.place());
                    side.gateways.push_back(*device);
                }
            }
        }
    }

    void read(TomlSection& keys, event::SlowDisk& slow_disk) const {
        slow_disk.devices = gateways(keys.required("devices"));
        slow_disk.sync = milliseconds(keys.required("sync_ms"), {0, limits::period_ms.most});
    }

    void read(TomlSection& keys, event::ClockStep& clock_step) const {
        constexpr double thirty_years_ms = 1e12;
        clock_step.devices = gateways(keys.required("devices"));
        clock_step.step = milliseconds(keys.required("ms"), {-thirty_years_ms, thirty_years_ms});
    }

    void read(TomlSection& keys, event::Open& open) const {
        open.flows = places(keys.required("flows"), "flow", flows_);
    }

private:
    static Duration milliseconds(const TomlValue& value, limits::Range range) {
        return from_ms(value.number(range).value_or(0));
    }

    // A name that is listed twice counts once. A list may be empty, as at the start of a sweep.
    static std::vector<std::size_t> places(const TomlValue& list, std::string_view kind, const NameIndex& names) {
        std::vector<std::size_t> found;
        std::set<std::size_t> seen;
        for (const TomlValue& value : list.list()) {
            const auto name = value.text();
            const auto place = name ? value.place().look_up(kind, *name, names) : std::nullopt;
            if (place && seen.insert(*place).second) found.push_back(*place);
        }
        return found;
    }

    [[nodiscard]] DeviceIndexes gateways(const TomlValue& list) const {
        DeviceIndexes found = places(list, "gateway", devices_);
        for (const std::size_t device : found) require_gateway(device, list.place());
        return found;
    }

    void require_gateway(std::size_t index, const Place& place) const {
        const DeviceEntry& device = directory_.devices[index];
        if (device.role != Role::gateway) place.blame(fmt::format("{} is not a gateway", device.name));
    }

    const Directory& directory_;
    bool has_positions_;
    NameIndex devices_;
    NameIndex flows_;
};

Event read_event(TomlSection keys, const EventReader& reader, limits::Range run_s) {
    Event event;
    event.at = from_seconds(keys.required("at_s").number(run_s).value_or(0));
    if (const auto for_s = keys.optional("for_s").number({0.001, limits::scenario_s.most})) {
        event.lasts = from_seconds(*for_s);
    }
    const TomlValue type_name = keys.optional("type");
    if (!type_name.present()) type_name.place().blame("type is missing" + advice("", event_types));
    if (const auto type = type_name.choice(event_types)) {
        event.what = blank_event(*type);
        std::visit([&](auto& what) { reader.read(keys, what); }, event.what);
        keys.finish();
    }
    return event;
}

void read_score(const TomlValue& score, limits::Range run_s, Scenario& scenario) {
    scenario.score_from = 0s;
    scenario.score_until = scenario.duration;
    const std::vector<TomlValue> ends = score.filled_list();
    if (ends.empty()) return;
    const auto from_s = ends.front().number(run_s);
    const auto until_s = ends.back().number(run_s);
    if (!from_s || !until_s) return;
    if (ends.size() != 2 || *from_s >= *until_s) score.place().blame("score must be [from, until], such as [60, 180]");
    scenario.score_from = from_seconds(*from_s);
    scenario.score_until = from_seconds(*until_s);
}

Scenario read_scenario(TomlSection keys, const Plant& plant) {
    Scenario scenario;
    // Applications stop 3 s before the end.
    const auto duration_s = keys.required("duration_s").number({4, limits::scenario_s.most});
    const limits::Range run_s{0, duration_s.value_or(limits::scenario_s.most)};
    scenario.duration = from_seconds(run_s.most);
    scenario.seed = keys.optional("seed").seed().value_or(scenario.seed);
    read_score(keys.optional("score"), run_s, scenario);

    const EventReader reader(plant);
    for (const TomlValue& value : keys.optional("event").list()) {
        if (scenario.events.size() == limits::events) {
            value.place().blame(fmt::format("more than the limit of {} events", limits::events));
            break;
        }
        if (const toml::table* table = value.table()) {
            scenario.events.push_back(read_event({*table, value.place()}, reader, run_s));
        }
    }
    keys.finish();
    return scenario;
}

}  // namespace

void put_off(Scenario& scenario, Duration time) {
    scenario.duration += time;
    scenario.score_from += time;
    scenario.score_until += time;
    for (Event& event : scenario.events) {
        if (event.at > 0s) {
            event.at += time;
        } else if (event.lasts) {
            *event.lasts += time;
        }
    }
}

Scenario load_scenario(const std::filesystem::path& file, const Plant& plant) {
    Mistakes mistakes;
    const std::string source = file.string();
    const auto text = read_text(file, mistakes);
    const auto table = text ? parse_toml(*text, source, mistakes) : std::nullopt;
    Scenario scenario;
    if (table) scenario = read_scenario({*table, {mistakes, source}}, plant);
    mistakes.throw_if_any();
    return scenario;
}

}  // namespace punctual

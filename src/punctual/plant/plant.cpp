#include "punctual/plant/plant.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "punctual/plant/complex.hpp"
#include "punctual/plant/instrument_columns.hpp"
#include "punctual/plant/lookalike_columns.hpp"
#include "punctual/plant/settings.hpp"
#include "punctual/plant/sheet.hpp"

namespace punctual {
namespace {

// The names in one column, which must differ from each other in more than letter case.
class UniqueNames {
public:
    explicit UniqueNames(std::string_view column) : column_(column) {}

    // False if the row has no name of its own.
    bool add(const Sheet::Row& row) {
        const std::string_view name = row.text(column_);
        if (name.empty()) return false;
        row.place().check_name(column_, name);
        if (const auto place = index_.find(name)) {
            row.place().blame(fmt::format("{} {} is on line {} already", column_, shown(name), lines_[*place]));
            return false;
        }
        index_.add(name);
        lines_.push_back(row.place().line);
        return true;
    }

    [[nodiscard]] const NameIndex& index() const { return index_; }

private:
    std::string_view column_;
    NameIndex index_;
    std::vector<std::size_t> lines_;
};

std::optional<Position> read_position(const Sheet::Row& row, bool needed) {
    const auto x_m = row.number("x_m", limits::position_m);
    const auto y_m = row.number("y_m", limits::position_m);
    if (x_m && y_m) return Position{*x_m, *y_m};
    if (!needed && row.text("x_m").empty() != row.text("y_m").empty()) {
        row.place().blame("x_m and y_m must be given together");
    }
    return std::nullopt;
}

DeviceEntry read_device(const Sheet::Row& row) {
    DeviceEntry device{.name = std::string(row.text("device"))};
    device.role = static_cast<Role>(row.choice("role", role_names).value_or(number(Role::sensor)));
    device.hardware = static_cast<std::uint32_t>(row.whole("hardware", {0, 1e9}).value_or(0));
    row.place().check_file_name("device", device.name);
    if (device.role == Role::gateway && folded(device.name) == "controller") {
        row.place().blame("a gateway cannot be named \"controller\", which is the controller's name in scenarios");
    }
    return device;
}

auto one_of(std::span<const std::string_view> words) {
    return [words](std::string_view word) { return std::ranges::count(words, word) > 0; };
}

Sheet::Layout device_layout(bool needs_positions) {
    Sheet::Layout layout{{"device", "role"}, {"hardware"}, {"x_m", "y_m"}, limits::devices, {}, "role",
                         one_of(role_names)};
    auto& columns = needs_positions ? layout.required : layout.optional;
    columns.insert(columns.end(), {"x_m", "y_m"});
    return layout;
}

void read_devices(const Sheet& sheet, UniqueNames& names, Plant& plant) {
    auto& devices = plant.directory.devices;
    for (const Sheet::Row& row : sheet.rows()) {
        DeviceEntry device = read_device(row);
        device.address = static_cast<Address>(devices.size());
        const auto position = read_position(row, !plant.radio.links);
        if (!names.add(row)) continue;
        devices.push_back(std::move(device));
        plant.positions.push_back(position);
    }
    if (!sheet.readable()) return;
    const auto gateways = static_cast<std::size_t>(std::ranges::count(devices, Role::gateway, &DeviceEntry::role));
    if (gateways == 0) sheet.whole_file().blame("no device has the role gateway");
    if (gateways > limits::gateways) {
        sheet.whole_file().blame(fmt::format("{} gateways are over the limit of {}", gateways, limits::gateways));
    }
}

double read_q(const Sheet::Row& row) {
    const auto q = row.number("q");
    if (q && *q > 1 && *q < 100) {
        row.place().blame(fmt::format("q is {0}, but is a probability: for {0}% write {1:g}", *q, *q / 100));
    } else if (q && (*q <= 0 || *q >= 1)) {
        row.place().blame(fmt::format("q is {}, but must be over 0 and under 1, such as 0.99", *q));
    }
    return q.value_or(0);
}

FlowSpec read_spec(const Sheet::Row& row) {
    FlowSpec spec;
    spec.direction = static_cast<Direction>(row.choice("direction", direction_names).value_or(0));
    const auto period_ms = row.number("period_ms", limits::period_ms);
    const auto min_period_ms = row.number("min_period_ms", limits::period_ms);
    if (period_ms && min_period_ms && *min_period_ms > *period_ms) {
        row.place().blame(fmt::format("min_period_ms is {}, but cannot be more than period_ms, which is {}",
                                      *min_period_ms, *period_ms));
    }
    spec.period = from_ms(period_ms.value_or(0));
    spec.min_period = min_period_ms ? from_ms(*min_period_ms) : spec.period;
    spec.deadline = from_ms(row.number("deadline_ms", limits::deadline_ms).value_or(0));
    spec.q = read_q(row);
    spec.priority = static_cast<std::uint8_t>(row.whole("priority", limits::priority).value_or(spec.priority));
    spec.payload_bytes = static_cast<std::uint8_t>(
        row.whole("payload_bytes", {min_payload_bytes, max_payload_bytes}).value_or(spec.payload_bytes));
    return spec;
}

ValueRange read_range(const Sheet::Row& row) {
    ValueRange range;
    const limits::Range floats{range.min, range.max};
    range.min = static_cast<float>(row.number("min", floats).value_or(range.min));
    range.max = static_cast<float>(row.number("max", floats).value_or(range.max));
    if (range.min > range.max) {
        row.place().blame(fmt::format("min is {}, but cannot be more than max, which is {}", range.min, range.max));
    }
    return range;
}

Address read_flow_device(const Sheet::Row& row, const NameIndex& names, const Directory& directory) {
    if (row.text("device").empty()) return {};
    const auto place = row.place().look_up("device", row.text("device"), names);
    if (!place) return {};
    const DeviceEntry& device = directory.devices[*place];
    if (device.role == Role::gateway) {
        row.place().blame(fmt::format("{} is a gateway, but a flow belongs to a device in the field", device.name));
    }
    return device.address;
}

// `devices` is null if their list could not be read, which is no reason to call each of them unknown.
void read_flows(const Sheet& sheet, const NameIndex* devices, Directory& directory) {
    UniqueNames names("flow");
    NameIndex loops;
    check_instruments_size(sheet);
    for (const Sheet::Row& row : sheet.rows()) {
        FlowEntry flow{.name = std::string(row.text("flow")), .spec = read_spec(row)};
        flow.spec.id = static_cast<FlowId>(directory.flows.size());
        if (devices != nullptr) flow.spec.device = read_flow_device(row, *devices, directory);
        if (const std::string_view loop = row.text("loop"); !loop.empty()) {
            row.place().check_name("loop", loop);
            const auto known = loops.find(loop);
            const std::size_t place = known ? *known : loops.add(loop);
            flow.loop = loops.names()[place];
            flow.spec.loop = static_cast<std::uint16_t>(place + 1);
        }
        const ValueRange range = read_range(row);
        Instrument instrument = read_instrument(row, flow.spec, range);
        if (!names.add(row)) continue;
        directory.instruments.add(std::move(instrument));
        if (range != ValueRange{}) directory.ranges.push_back({flow.spec.id, range});
        directory.flows.push_back(std::move(flow));
    }
}

bool still_hold(const LoadLimits& planned, const Plant& plant) {
    std::size_t gateways = 0;
    for (const DeviceEntry& device : plant.directory.devices) {
        if (device.role != Role::gateway) continue;
        if (!planned.gateways.contains(device.name)) return false;
        ++gateways;
    }
    return gateways == planned.gateways.size() && planned.gateway_radios == plant.radio.gateway_radios;
}

}  // namespace

Plant load_plant(const std::filesystem::path& folder, const std::vector<std::string>& overrides) {
    std::error_code unreadable;
    if (!std::filesystem::is_directory(folder, unreadable)) {
        throw BadInput(folder.string() + ": not a folder; a plant is one with plant.toml, devices.csv and flows.csv");
    }
    refuse_complex(folder);
    Mistakes mistakes;
    Plant plant;
    read_settings(folder, overrides, plant, mistakes);

    const Sheet devices(folder / "devices.csv", device_layout(!plant.radio.links), mistakes);
    UniqueNames device_names("device");
    read_devices(devices, device_names, plant);

    const Sheet flows(
        folder / "flows.csv",
        {.required = {"flow", "device", "direction", "period_ms", "deadline_ms", "q"},
         .optional = {"min_period_ms", "priority", "payload_bytes", "loop", "values", "watchdog_ms", "fail_safe_value",
                      "units", "description"},
         .numeric = {"period_ms", "min_period_ms", "deadline_ms", "q", "min", "max", "watchdog_ms", "fail_safe_value"},
         .most_rows = limits::flows,
         .short_optional = {"min", "max"},
         .keyword_column = "direction",
         .is_keyword = one_of(direction_names),
         .lookalike = flows_lookalike,
         .repeatable = {"description"}},
        mistakes);
    read_flows(flows, devices.readable() ? &device_names.index() : nullptr, plant.directory);
    for (const Sheet* sheet : {&devices, &flows}) {
        if (IgnoredColumns ignored = sheet->ignored_columns(); !ignored.headings.empty())
            plant.ignored_columns.push_back(std::move(ignored));
    }
    plant.load_limits = read_load_limits(folder, mistakes);
    if (plant.load_limits && !still_hold(*plant.load_limits, plant)) plant.load_limits.reset();
    mistakes.throw_if_any();
    return plant;
}

}  // namespace punctual

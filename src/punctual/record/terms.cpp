#include "punctual/record/terms.hpp"

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "punctual/plant/limits.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/record/field_reader.hpp"
#include "punctual/record/names.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int terms_version = 1;

template <class Enum>
Enum named(std::span<const std::string_view> names, const std::string& name) {
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) throw BadInput(fmt::format("{:?} is none of {}", name, fmt::join(names, ", ")));
    return static_cast<Enum>(found - names.begin());
}

double within(double value, limits::Range range) {
    if (!(value >= range.least && value <= range.most)) throw BadInput(fmt::format("{} is out of range", value));
    return value;
}

/// Numbers devices, flows and loops as they come, as `load_plant` does.
class Lists {
public:
    /// A device that is listed already stays as it is.
    Address add_device(const std::string& name, Role role, std::optional<Position> position = {}) {
        if (addresses_.size() > limits::devices) throw BadInput("there are too many devices");
        const auto [place, added] = addresses_.try_emplace(name, static_cast<Address>(addresses_.size()));
        if (added) {
            directory_.devices.push_back({.name = name, .address = place->second, .role = role});
            positions_.push_back(position);
        }
        return place->second;
    }

    void add_flow(FlowEntry flow, const std::string& device) {
        if (directory_.flows.size() > limits::flows) throw BadInput("there are too many flows");
        if (!(flow.spec.q > 0 && flow.spec.q < 1)) throw BadInput(fmt::format("q = {} is out of range", flow.spec.q));
        flow.spec.id = static_cast<FlowId>(directory_.flows.size());
        flow.spec.device = add_device(device, flow.spec.direction == Direction::up ? Role::sensor : Role::actuator);
        flow.spec.loop = flow.loop.empty() ? 0 : loops_.try_emplace(flow.loop, loops_.size() + 1).first->second;
        directory_.flows.push_back(std::move(flow));
    }

    void put_into(Plant& plant) && {
        plant.directory = std::move(directory_);
        plant.positions = std::move(positions_);
    }

private:
    Directory directory_;
    std::vector<std::optional<Position>> positions_;
    std::map<std::string, Address> addresses_;
    std::map<std::string, std::uint16_t> loops_;
};

void read_terms(const Json& terms, Plant& plant) {
    if (terms.at("version") != terms_version) {
        throw BadInput(fmt::format("it has version {}, but this release of Punctual reads version {}",
                                   terms.at("version").dump(), terms_version));
    }
    Lists lists;
    for (const Json& device : terms.at("devices")) {
        lists.add_device(
            device.at("device"), named<Role>(role_names, device.at("role")),
            device.contains("x_m") ? std::optional<Position>({device.at("x_m"), device.at("y_m")}) : std::nullopt);
    }
    for (const Json& flow : terms.at("flows")) {
        lists.add_flow({.name = flow.at("flow"),
                        .loop = flow.at("loop"),
                        .spec = {.direction = named<Direction>(direction_names, flow.at("direction")),
                                 .period = from_ms(within(flow.at("period_ms"), limits::period_ms)),
                                 .min_period = from_ms(within(flow.at("min_period_ms"), limits::period_ms)),
                                 .deadline = from_ms(within(flow.at("deadline_ms"), limits::deadline_ms)),
                                 .q = flow.at("q"),
                                 .priority = flow.at("priority"),
                                 .payload_bytes = flow.at("payload_bytes")}},
                       flow.at("device"));
    }
    plant.name = terms.at("plant");
    std::move(lists).put_into(plant);
}

/// flows.csv guards a name that a spreadsheet would take for a formula.
std::string unguarded(const std::string& cell) {
    return cell.starts_with('\'') && cell.find_first_of("=+-@", 1) == 1 ? cell.substr(1) : cell;
}

/// A record without a file of terms has most of them in its table of flows, which lacks periods and positions.
void read_flow_table(const fs::path& record, Plant& plant) {
    Lists lists;
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) {
        const DeviceEntry& device = plant.directory.devices[i];
        const bool later = device.role == Role::gateway && !exists(record / "stored" / (device.name + ".csv"));
        if (!later) lists.add_device(device.name, device.role, plant.positions[i]);
    }
    std::error_code no_disks;
    const fs::directory_iterator disks(record / "stored", no_disks);
    for (const fs::path& disk : std::set<fs::path>(begin(disks), end(disks))) {
        if (disk.extension() == ".csv") lists.add_device(disk.stem(), Role::gateway);
    }
    std::map<std::string, FlowSpec> listed;
    for (const FlowEntry& flow : plant.directory.flows) listed[flow.name] = flow.spec;
    const std::vector<std::string_view> columns{"flow", "device", "direction", "priority", "deadline_ms", "q", "loop"};
    read_csv(record / "flows.csv", columns, columns.size(), [&](auto row) {
        const std::string name = unguarded(row[0]);
        FlowSpec spec = listed.try_emplace(name, FlowSpec{.period = 1s, .min_period = 1s}).first->second;
        spec.direction = named<Direction>(direction_names, row[2]);
        spec.priority = FieldReader::number<std::uint8_t>(row[3]);
        spec.deadline = from_ms(within(FieldReader::number<double>(row[4]), limits::deadline_ms));
        spec.q = FieldReader::number<double>(row[5]);
        lists.add_flow({.name = name, .loop = unguarded(row[6]), .spec = spec}, unguarded(row[1]));
    });
    std::move(lists).put_into(plant);
}

}  // namespace

void write_terms(const fs::path& record, const Plant& plant) {
    const Names names(plant.directory);
    Json terms{{"version", terms_version}, {"plant", plant.name}, {"devices", Json::array()}, {"flows", Json::array()}};
    for (std::size_t i = 0; i < plant.directory.devices.size(); ++i) {
        const DeviceEntry& device = plant.directory.devices[i];
        Json row{{"device", device.name}, {"role", role_names[number(device.role)]}};
        if (const auto& position = plant.positions[i]) row.update({{"x_m", position->x_m}, {"y_m", position->y_m}});
        terms["devices"].push_back(std::move(row));
    }
    for (const FlowEntry& flow : plant.directory.flows) {
        terms["flows"].push_back({{"flow", flow.name},
                                  {"device", names.of(flow.spec.device)},
                                  {"direction", direction_names[number(flow.spec.direction)]},
                                  {"period_ms", to_ms(flow.spec.period)},
                                  {"min_period_ms", to_ms(flow.spec.min_period)},
                                  {"deadline_ms", to_ms(flow.spec.deadline)},
                                  {"q", flow.spec.q},
                                  {"priority", flow.spec.priority},
                                  {"payload_bytes", flow.spec.payload_bytes},
                                  {"loop", flow.loop}});
    }
    write_text(record / terms_file, terms.dump(1, ' ', false, Json::error_handler_t::replace) + '\n');
}

Plant recorded_plant(const fs::path& record, Plant today) {
    if (const fs::path file = record / terms_file; exists(file)) {
        try {
            read_terms(Json::parse(std::ifstream(file)), today);
        } catch (const Json::exception& error) {
            throw BadInput(fmt::format("{}: it is damaged: {}", file.string(), error.what()));
        } catch (const BadInput& error) {
            throw BadInput(fmt::format("{}: {}", file.string(), error.what()));
        }
    } else if (exists(record / "flows.csv") && !exists(record / "plant.toml")) {
        read_flow_table(record, today);
    }
    return today;
}

}  // namespace punctual

#include "punctual/plant/plant_parts.hpp"

#include <fmt/format.h>

#include <fstream>
#include <set>
#include <sstream>

#include "punctual/plant/complex.hpp"
#include "punctual/plant/plant_copy.hpp"
#include "punctual/plant/read_back.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/plant/settings.hpp"
#include "punctual/plant/settings_table.hpp"
#include "punctual/plant/sheet.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

/// A list's text as it was saved, cut where each row begins.
class ListText {
public:
    ListText(const fs::path& file, const Sheet::Layout& layout) {
        Mistakes of_other_columns;
        const Sheet sheet(file, layout, of_other_columns);
        std::ifstream saved(file, std::ios::binary);
        const std::string text{std::istreambuf_iterator(saved), {}};
        std::string_view rest = text;
        std::size_t line = 1;
        for (const Sheet::Row& row : sheet.rows()) {
            std::string& piece = pieces_.emplace_back();
            for (; line < row.place().line; ++line) {
                piece += rest.substr(0, first_line_length(rest));
                rest.remove_prefix(first_line_length(rest));
            }
        }
        pieces_.emplace_back(rest);
    }

    /// The title and the header, and the rows for which `keeps` holds.
    [[nodiscard]] std::string with(const std::function<bool(std::size_t row)>& keeps) const {
        std::string text = pieces_.front();
        for (std::size_t row = 0; row + 1 < pieces_.size(); ++row) {
            if (keeps(row)) text += pieces_[row + 1];
        }
        return text;
    }

private:
    std::vector<std::string> pieces_;
};

std::string toml_text(const toml::table& table) {
    std::ostringstream text;
    text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
    return text.str();
}

/// Returns whether any is left. "controller" is in every area.
bool keep_names(toml::array& names, const NameIndex& own, bool keeps_controller = false) {
    for (auto name = names.begin(); name != names.end();) {
        const std::string& text = name->as_string()->get();
        name = own.find(text) || (keeps_controller && folded(text) == "controller") ? name + 1 : names.erase(name);
    }
    return !names.empty();
}

/// Leaves the event of a valid scenario only the area's own names. Returns whether it still does anything.
bool narrow_event(toml::table& event, const NameIndex& devices, const NameIndex& flows) {
    if (toml::array* named = event["devices"].as_array()) return keep_names(*named, devices);
    if (toml::array* named = event["flows"].as_array()) return keep_names(*named, flows);
    toml::array* sides = event["sides"].as_array();
    if (sides == nullptr) return true;
    for (auto side = sides->begin(); side != sides->end();)
        side = keep_names(*side->as_array(), devices, true) ? side + 1 : sides->erase(side);
    return sides->size() > 1;
}

std::string scenario_text_for(toml::table scenario, const Directory& area) {
    NameIndex devices;
    NameIndex flows;
    for (const DeviceEntry& device : area.devices) devices.add(device.name);
    for (const FlowEntry& flow : area.flows) flows.add(flow.name);
    if (toml::array* events = scenario["event"].as_array()) {
        for (auto event = events->begin(); event != events->end();)
            event = narrow_event(*event->as_table(), devices, flows) ? event + 1 : events->erase(event);
        if (events->empty()) scenario.erase("event");
    }
    return toml_text(scenario);
}

class PartWriter {
public:
    PartWriter(const fs::path& from, const std::vector<std::string>& overrides, const Plant& plant)
        : plant_(plant),
          settings_(settings_table(from, overrides)),
          values_(setting_values(from, overrides)),
          devices_(from / "devices.csv", {.required = {"device", "role"}, .most_rows = limits::devices}),
          flows_(from / "flows.csv", {.required = {"flow", "device", "direction", "period_ms", "deadline_ms", "q"},
                                      .most_rows = limits::flows}) {
        std::set<fs::path> known{
            from / "plant.toml", from / "devices.csv",           from / "flows.csv",
            from / "scenarios",  plant.radio.links.value_or(""), plant.radio.noise_trace.value_or("")};
        for (const fs::path& entry : fs::directory_iterator(from)) {
            if (!known.contains(entry)) left_out_.insert(entry.filename());
        }
        if (!is_directory(from / "scenarios")) return;
        for (const fs::path& file : fs::directory_iterator(from / "scenarios")) {
            if (file.extension() != ".toml") {
                left_out_.insert("scenarios" / file.filename());
                continue;
            }
            load_scenario(file, plant);
            Mistakes mistakes;
            scenarios_[file.filename()] = toml::parse(read_text(file, mistakes).value_or(""));
        }
    }

    [[nodiscard]] std::vector<std::string> left_out() const { return {left_out_.begin(), left_out_.end()}; }

    void write(const fs::path& folder, std::size_t area, const std::vector<std::size_t>& area_of) const {
        const auto has_device = [&](std::size_t device) { return area_of[device] == area; };
        const auto has_flow = [&](std::size_t flow) {
            return has_device(number(plant_.directory.flows[flow].spec.device));
        };
        create_directories(folder / "scenarios");
        constexpr std::size_t networks = 65'535;
        const auto network = static_cast<std::int64_t>((plant_.radio.network.value_or(0) + area) % networks);
        write_plant_toml(folder, network);
        replace_text(folder / "devices.csv", devices_.with(has_device));
        replace_text(folder / "flows.csv", flows_.with(has_flow));
        MeantPlant meant{plant_, values_, has_device};
        meant.settings["name"] = folder.filename();
        meant.settings["radio.network"] = std::to_string(network);
        const Plant part = read_back(folder, {}, meant);
        for (const auto& [name, scenario] : scenarios_) {
            replace_text(folder / "scenarios" / name, scenario_text_for(scenario, part.directory));
            load_scenario(folder / "scenarios" / name, part);
        }
    }

private:
    void write_plant_toml(const fs::path& folder, std::int64_t network) const {
        toml::table settings = settings_;
        settings.insert_or_assign("name", folder.filename().string());
        toml::table& radio = radio_table(settings);
        radio.insert_or_assign("network", network);
        for (const auto& [key, trace] :
             {std::pair{"links", plant_.radio.links}, {"noise_trace", plant_.radio.noise_trace}}) {
            if (!trace) continue;
            copy_file(*trace, folder / trace->filename());
            radio.insert_or_assign(key, trace->filename().string());
        }
        replace_text(folder / "plant.toml", toml_text(settings));
    }

    const Plant& plant_;
    toml::table settings_;
    std::map<std::string, std::string> values_;
    ListText devices_;
    ListText flows_;
    std::map<fs::path, toml::table> scenarios_;
    std::set<std::string> left_out_;
};

}  // namespace

std::vector<std::string> write_as_complex(const fs::path& from, const std::vector<std::string>& overrides,
                                          const Plant& plant, const std::vector<std::string>& areas,
                                          const std::vector<std::size_t>& area_of, const fs::path& to) try {
    check_copy_target(from, to);
    const PartWriter writer(from, overrides, plant);
    try {
        for (std::size_t area = 0; area < areas.size(); ++area) writer.write(to / areas[area], area, area_of);
        const std::vector<std::string_view> names(areas.begin(), areas.end());
        replace_text(to / complex_file, complex_text(plant.name, names));
    } catch (const std::exception&) {
        std::error_code ignored;
        for (const std::string& area : areas) remove_all(to / area, ignored);
        throw;
    }
    return writer.left_out();
} catch (const fs::filesystem_error& error) {
    throw BadInput(fmt::format("{}: {}", error.path1().string(), error.code().message()));
}

}  // namespace punctual

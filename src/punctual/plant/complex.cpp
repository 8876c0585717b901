#include "punctual/plant/complex.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "punctual/plant/toml_section.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

/// A complex's state folder keeps its clients under this name, beside the areas' folders.
constexpr std::array reserved_area_names{std::string_view("clients"), complex_file};

void check_area_name(const Place& place, std::string_view name) {
    place.check_name("area", name);
    place.check_file_name("area", name);
    if (name.empty() || name.find(':') != std::string_view::npos)
        place.blame(
            fmt::format("area name {} cannot be empty or have a colon, which ends it in AREA:NAME", shown(name)));
    if (std::ranges::count(reserved_area_names, folded(name)) > 0)
        place.blame(fmt::format("area name {} is kept for the state folder's own use", shown(name)));
}

std::vector<Area> areas_in(const toml::table& table, const Place& place, const fs::path& folder) {
    std::vector<std::pair<toml::source_position, std::string_view>> keys;
    for (const auto& [key, value] : table) keys.emplace_back(value.source().begin, key.str());
    std::sort(keys.begin(), keys.end());
    if (keys.empty() || keys.size() > limits::areas) {
        place.blame(fmt::format("there are {} areas, but a complex has from 1 to {}", keys.size(), limits::areas));
        return {};
    }
    TomlSection section(table, place);
    std::vector<Area> areas;
    NameIndex names;
    std::map<fs::path, std::string_view> folders;
    for (const auto& [position, name] : keys) {
        const TomlValue value = section.required(name);
        check_area_name(value.place(), name);
        if (names.find(name)) value.place().blame(fmt::format("area {} is listed twice", shown(name)));
        names.add(name);
        const auto path = value.text();
        if (!path) continue;
        areas.push_back({std::string(name), folder / *path});
        std::error_code out_of_reach;
        const fs::path real = weakly_canonical(areas.back().folder / "", out_of_reach);
        if (std::error_code absent; equivalent(real, folder, absent))
            value.place().blame(fmt::format("area {} needs a folder of its own, without this file", shown(name)));
        if (const auto [first, is_new] = folders.emplace(real, name); !is_new && !out_of_reach)
            value.place().blame(fmt::format("areas {} and {} have the same folder", shown(first->second), shown(name)));
    }
    return areas;
}

std::optional<std::size_t> find_area(std::span<const std::string_view> areas, std::string_view name) {
    NameIndex names;
    for (const std::string_view area : areas) names.add(area);
    return names.find(name);
}

}  // namespace

std::vector<std::string_view> Complex::area_names() const {
    std::vector<std::string_view> names;
    for (const Area& area : areas) names.emplace_back(area.name);
    return names;
}

bool is_complex(const fs::path& folder) {
    std::error_code unreadable;
    return exists(folder / complex_file, unreadable);
}

Complex read_complex(const fs::path& folder) {
    Mistakes mistakes;
    const std::string file = folder / complex_file;
    const auto text = read_text(file, mistakes);
    const auto table = text ? parse_toml(*text, file, mistakes) : std::nullopt;
    Complex complex;
    if (table) {
        TomlSection top(*table, {mistakes, file});
        const TomlValue name = top.optional("name");
        complex.name = name.text().value_or("");
        name.place().check_name("complex", complex.name);
        if (complex.name.empty()) complex.name = canonical(folder).filename();
        const TomlValue areas = top.required("areas");
        if (const toml::table* listed = areas.table()) complex.areas = areas_in(*listed, areas.place(), folder);
        top.finish();
    }
    mistakes.throw_if_any();
    return complex;
}

// Every JSON string is a TOML string.
std::string complex_text(std::string_view name, std::span<const std::string_view> areas) {
    return fmt::format("name = {}\n\n[areas]\n{}", nlohmann::json(name).dump(), area_lines(areas));
}

std::string area_lines(std::span<const std::string_view> areas) {
    std::string text;
    for (const std::string_view area : areas) text += fmt::format("{0} = {0}\n", nlohmann::json(area).dump());
    return text;
}

fs::path Area::scenario(fs::path scenario_name) const {
    if (scenario_name.has_parent_path()) {
        throw BadInput(fmt::format(
            "{}: a complex takes a scenario's name, such as {}, and each area plays its own scenarios/NAME.toml",
            scenario_name.string(), scenario_name.stem().string()));
    }
    if (scenario_name.extension() != ".toml") scenario_name += ".toml";
    return folder / "scenarios" / scenario_name;
}

std::vector<Plant> load_areas(const Complex& complex, const std::vector<std::string>& overrides) {
    std::vector<Plant> plants;
    std::vector<std::string> mistakes;
    for (const Area& area : complex.areas) {
        try {
            plants.push_back(load_plant(area.folder, overrides));
        } catch (const BadInput& error) {
            mistakes.push_back(fmt::format("area {}:\n{}", shown(area.name), error.what()));
        }
    }
    if (!mistakes.empty()) throw BadInput(fmt::format("{}", fmt::join(mistakes, "\n")));
    return plants;
}

fs::path folder_of_area(const fs::path& folder, std::string_view area) {
    if (!is_complex(folder)) return folder / area;
    const Complex complex = read_complex(folder);
    const auto place = find_area(complex.area_names(), area);
    return place ? complex.areas[*place].folder : folder / area;
}

void refuse_complex(const fs::path& folder) {
    if (!is_complex(folder)) return;
    throw BadInput(fmt::format("{} is a complex, but this takes one area: name its folder, such as {}", folder.string(),
                               read_complex(folder).areas.front().folder.string()));
}

std::size_t area_named(std::span<const std::string_view> areas, std::string_view name) {
    if (const auto found = find_area(areas, name)) return *found;
    throw BadInput(fmt::format("the complex has no area {}{}", shown(name), advice(name, areas)));
}

AreaName split_name(std::span<const std::string_view> areas, std::string_view text) {
    const std::size_t colon = text.find(':');
    const auto area = colon == std::string_view::npos ? std::nullopt : find_area(areas, text.substr(0, colon));
    return {area, std::string(area ? text.substr(colon + 1) : text)};
}

std::string full_name(std::string_view area, std::string_view name) { return fmt::format("{}:{}", area, name); }

}  // namespace punctual

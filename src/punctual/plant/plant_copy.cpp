#include "punctual/plant/plant_copy.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "punctual/plant/read_back.hpp"
#include "punctual/plant/settings.hpp"
#include "punctual/plant/settings_table.hpp"
#include "punctual/plant/sheet.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

bool is_within(const fs::path& path, const fs::path& folder) {
    const fs::path relative = fs::relative(path, folder);
    return !relative.empty() && *relative.begin() != "..";
}

std::string devices_text(const fs::path& file, const Plant& grown, std::size_t first_new) {
    Mistakes mistakes;
    const Sheet sheet(file, {.required = {"device", "role", "x_m", "y_m"}, .most_rows = limits::devices}, mistakes);
    // As it is, since a spreadsheet reads accents by the byte-order mark.
    std::ifstream original(file, std::ios::binary);
    std::string text{std::istreambuf_iterator(original), {}};
    const std::string_view line_end = text.find("\r\n") == std::string::npos ? "\n" : "\r\n";
    if (!text.ends_with('\n')) text += line_end;
    for (std::size_t i = first_new; i < grown.directory.devices.size(); ++i) {
        const DeviceEntry& device = grown.directory.devices[i];
        text += sheet.line_of({{"device", device.name},
                               {"role", std::string(role_names.at(number(device.role)))},
                               {"x_m", std::to_string(std::lround(grown.positions[i]->x_m))},
                               {"y_m", std::to_string(std::lround(grown.positions[i]->y_m))}});
        text += line_end;
    }
    return text;
}

void write_plant_toml(const fs::path& folder, const toml::table& settings) {
    std::ostringstream text;
    text << settings << '\n';
    replace_text(folder / "plant.toml", text.str());
}

void write_settings(const fs::path& from, const std::vector<std::string>& overrides, const Plant& given,
                    const Plant& grown, const fs::path& to) {
    const toml::table original = settings_table(from, {});
    toml::table settings = settings_table(from, overrides);
    const auto set = [&](std::string_view key, auto value) { radio_table(settings).insert_or_assign(key, value); };
    if (grown.radio.gateway_radios != given.radio.gateway_radios)
        set("gateway_radios", static_cast<std::int64_t>(grown.radio.gateway_radios));
    for (const auto& [key, trace] : {std::pair{"links", given.radio.links}, {"noise_trace", given.radio.noise_trace}}) {
        if (trace && !is_within(*trace, from))
            set(key, (fs::canonical(trace->parent_path()) / trace->filename()).string());
    }
    if (settings != original) write_plant_toml(to, settings);
}

/// Links are followed, so that the copy stands alone. One that leads nowhere stays a link.
void copy_contents(const fs::path& from, const fs::path& to) {
    fs::create_directories(to);
    for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
        const fs::path copy = to / entry.path().filename();
        if (!entry.exists()) {
            fs::copy_symlink(entry, copy);
        } else if (entry.is_directory()) {
            copy_contents(entry, copy);
        } else {
            fs::copy(entry, copy);
        }
    }
}

}  // namespace

void replace_text(const fs::path& file, std::string_view text) {
    const fs::path draft = file.string() + ".new";
    std::error_code error;
    fs::remove(draft, error);
    std::ofstream out(draft, std::ios::binary);
    out << text;
    out.close();
    if (out) fs::rename(draft, file, error);
    if (out && !error) return;
    fs::remove(draft, error);
    throw BadInput(file.string() + ": can't be written");
}

void check_copy_target(const fs::path& from, const fs::path& to) try {
    if (fs::exists(to) && !(fs::is_directory(to) && fs::is_empty(to)))
        throw BadInput(to.string() + ": is there already; name a new or empty folder");
    if (is_within(fs::absolute(to), from)) throw BadInput(to.string() + ": is inside the plant; name another folder");
} catch (const fs::filesystem_error& error) {
    throw BadInput(fmt::format("{}: {}", to.string(), error.code().message()));
}

void add_traces(const fs::path& from, const std::vector<std::string>& overrides, const fs::path& to) {
    const Plant plant = load_plant(from, overrides);
    const toml::table original = settings_table(from, {});
    toml::table settings = original;
    toml::table in_force = settings_table(from, overrides);
    for (const auto& [key, trace] : {std::pair{"links", plant.radio.links}, {"noise_trace", plant.radio.noise_trace}}) {
        if (!trace) continue;
        const std::string named = radio_table(in_force)[key].value_or("");
        fs::path inner = named;
        if (inner.is_absolute() || std::ranges::count(inner, "..") > 0) {
            if (original["radio"][key].value<std::string>() != named)
                throw BadInput(fmt::format("--set names the trace {}, which is outside the plant's folder", named));
            inner = fs::path("traces") / key / inner.filename();
            radio_table(settings).insert_or_assign(key, inner.string());
        }
        fs::create_directories((to / inner).parent_path());
        if (fs::copy_file(*trace, to / inner, fs::copy_options::skip_existing))
            fs::permissions(to / inner, fs::perms::owner_read | fs::perms::owner_write);
    }
    if (settings != original) write_plant_toml(to, settings);
    read_back(to, overrides, {plant, setting_values(from, overrides)});
}

void copy_plant(const fs::path& from, const std::vector<std::string>& overrides, const Plant& grown,
                const fs::path& to) try {
    check_copy_target(from, to);
    const Plant given = load_plant(from, overrides);
    copy_contents(from, to);
    if (const std::size_t had = given.directory.devices.size(); had < grown.directory.devices.size())
        replace_text(to / "devices.csv", devices_text(from / "devices.csv", grown, had));
    write_settings(from, overrides, given, grown, to);
    fs::remove(to / load_limits_file);
    MeantPlant meant{grown, setting_values(from, overrides)};
    meant.settings["radio.gateway_radios"] = std::to_string(grown.radio.gateway_radios);
    try {
        read_back(to, {}, meant);
    } catch (const BadInput&) {
        for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(to), {})) fs::remove_all(entry);
        throw;
    }
} catch (const fs::filesystem_error& error) {
    const std::string also = error.path2().empty() ? "" : " to " + error.path2().string();
    throw BadInput(fmt::format("{}{}: {}", error.path1().string(), also, error.code().message()));
}

}  // namespace punctual

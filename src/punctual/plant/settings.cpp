#include "punctual/plant/settings.hpp"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <fstream>

#include "punctual/plant/toml_section.hpp"

namespace punctual {
namespace {

using SettingValues = std::map<std::string, std::string>;

void read_trace_path(const TomlValue& value, const std::filesystem::path& folder,
                     std::optional<std::filesystem::path>& path) {
    const auto text = value.text();
    if (!text) return;
    path = folder / *text;
    std::error_code ignored;
    if (!std::filesystem::is_regular_file(*path, ignored)) {
        value.place().blame(fmt::format("there is no file {:?}", path->string()));
    }
}

/// Puts what each key then stands at into `values`, so that no key can be read and left out of `setting_values`.
void read_radio(TomlSection section, const std::filesystem::path& folder, RadioSettings& radio, SettingValues& values) {
    const auto note = [&](std::string_view key, const auto& value) {
        values[fmt::format("radio.{}", key)] = fmt::to_string(value);
    };
    const auto number = [&](std::string_view key, double& value, limits::Range range) {
        value = section.optional(key).number(range).value_or(value);
        note(key, value);
    };
    const auto count = [&](std::string_view key, std::size_t& value, limits::Range range) {
        if (const auto given = section.optional(key).whole(range)) value = static_cast<std::size_t>(*given);
        note(key, value);
    };
    const auto microseconds = [&](std::string_view key, Duration& value) {
        if (const auto given = section.optional(key).number({0, 100'000})) value = from_ms(*given / 1000);
        note(key, value.count());
    };
    constexpr limits::Range spread_db{0, 30};

    Hardware& hardware = radio.hardware;
    number("bitrate_kbps", hardware.bitrate_kbps, {10, 4000});
    if (auto channels = section.optional("channels").channels(); !channels.empty()) {
        hardware.channels = std::move(channels);
    }
    note("channels", fmt::format("[{}]", fmt::join(hardware.channels, ", ")));
    count("gateway_radios", radio.gateway_radios, {1, 16});
    number("tx_power_dbm", hardware.tx_power_dbm, {-40, 30});
    number("noise_dbm", radio.noise_dbm, {-130, -40});
    count("queue_messages", hardware.queue_messages, {1, 4096});
    count("neighbours", hardware.neighbours, {1, 255});
    number("clock_ppm", hardware.clock_ppm, {0, 1000});
    microseconds("host_delay_us", radio.host_delay);
    microseconds("ifs_us", radio.ifs);
    number("path_loss_exponent", radio.path_loss_exponent, {1, 8});
    number("shadowing_db", radio.shadowing_db, spread_db);
    number("channel_spread_db", radio.channel_spread_db, spread_db);
    number("fading_db", radio.fading_db, spread_db);
    number("fading_s", radio.fading_s, {0.001, 86'400});
    number("receiver_spread_db", radio.receiver_spread_db, spread_db);
    number("lock_db", radio.lock_db, {-20, 30});
    number("capture_db", radio.capture_db, {-20, 30});
    radio.site_seed = section.optional("site_seed").seed().value_or(radio.site_seed);
    note("site_seed", radio.site_seed);
    // 65535 is the standard's broadcast.
    if (const auto given = section.optional("network").whole({0, 65'534})) radio.network = std::lround(*given);
    note("network", radio.network.value_or(0));
    read_trace_path(section.optional("links"), folder, radio.links);
    read_trace_path(section.optional("noise_trace"), folder, radio.noise_trace);
    section.finish();
    hardware.sensitivity_dbm = radio.noise_dbm + radio.lock_db;
}

void apply(std::string_view text, const std::string& source, const std::filesystem::path& folder, Plant& plant,
           Mistakes& mistakes, SettingValues& values) {
    const auto table = parse_toml(text, source, mistakes);
    if (!table) return;
    TomlSection section(*table, {mistakes, source});
    const TomlValue name = section.optional("name");
    if (const auto given = name.text(); given && !given->empty()) {
        name.place().check_name("plant", *given);
        values["name"] = plant.name = *given;
    }
    const TomlValue radio = section.optional("radio");
    if (const toml::table* keys = radio.table()) read_radio({*keys, radio.place()}, folder, plant.radio, values);
    section.finish();
}

SettingValues read_all(const std::filesystem::path& folder, const std::vector<std::string>& overrides, Plant& plant,
                       Mistakes& mistakes) {
    SettingValues values{{"name", "(none)"}};
    apply("[radio]", "the defaults", folder, plant, mistakes, values);
    plant.name = std::filesystem::canonical(folder).filename().string();
    const std::filesystem::path file = folder / "plant.toml";
    if (const auto text = read_text(file, mistakes)) apply(*text, file.string(), folder, plant, mistakes, values);
    for (const std::string& setting : overrides) apply(setting, "--set " + setting, folder, plant, mistakes, values);
    return values;
}

}  // namespace

std::string trace_in_words(const std::optional<std::filesystem::path>& path) {
    if (!path) return "(none)";
    std::ifstream file(*path, std::ios::binary);
    boost::crc_32_type checksum;
    std::for_each(std::istreambuf_iterator<char>(file), {}, std::ref(checksum));
    return fmt::format("{} (checksum {:08x})", path->filename().string(), checksum());
}

void read_settings(const std::filesystem::path& folder, const std::vector<std::string>& overrides, Plant& plant,
                   Mistakes& mistakes) {
    read_all(folder, overrides, plant, mistakes);
}

SettingValues setting_values(const std::filesystem::path& folder, const std::vector<std::string>& overrides) {
    Plant plant;
    Mistakes mistakes;
    SettingValues values = read_all(folder, overrides, plant, mistakes);
    mistakes.throw_if_any();
    values["radio.links"] = trace_in_words(plant.radio.links);
    values["radio.noise_trace"] = trace_in_words(plant.radio.noise_trace);
    return values;
}

}  // namespace punctual

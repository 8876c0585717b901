#include "punctual/live/provisioning/started_settings.hpp"

#include <fmt/format.h>

#include "punctual/client/access.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/mesh/station_config.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/plant/settings.hpp"

namespace punctual::live {
namespace {

struct StartedSettings {
    static constexpr std::string_view file = "settings";
    static constexpr std::string_view heading = "punctual settings 1\n";

    struct Setting {
        std::string key;
        std::string value;
        static auto fields(auto& self) { return std::tie(self.key, self.value); }
    };
    std::vector<std::string> overrides;
    std::vector<Setting> settings;
    static auto fields(auto& self) { return std::tie(self.overrides, self.settings); }
};

/// The settings that a running plant had when its parts' folders got others.
struct FormerSettings {
    static constexpr std::string_view file = "settings.former";
    static constexpr std::string_view heading = "punctual former settings 1\n";
    UtcTime replaced_at;
    std::vector<StartedSettings::Setting> settings;
    static auto fields(auto& self) { return std::tie(self.replaced_at, self.settings); }
};

/// None if the plant has been started since.
std::vector<StartedSettings::Setting> former_settings(const StateFolder& state, Duration running_for) {
    if (!exists(state.root / FormerSettings::file)) return {};
    const auto former = host::read_setup<FormerSettings>(state.root / FormerSettings::file);
    if (net::utc_now() - running_for >= former.replaced_at) return {};
    return former.settings;
}

/// Releases up to 0.2.0 recorded only what the gateways were told.
bool has_other_radios(const StateFolder& state, const RadioSettings& radio) {
    GatewaySetup setup = provisioned_setup(state);
    setup.hardware.channels = radio.hardware.channels;
    return encoded(setup.hardware) != encoded(radio.hardware) || setup.radios != radio.gateway_radios;
}

}  // namespace

GatewaySetup provisioned_setup(const StateFolder& state) {
    // A change that was cut short may have left a new gateway without one.
    for (const auto& [name, endpoint] : client::read_addresses(state.root / client::addresses_file).gateways) {
        const Path file = state.gateway(name) / gateway_setup_file;
        if (exists(file)) return host::read_setup<GatewaySetup>(file);
    }
    throw BadInput(fmt::format("{} has no gateway's folder: provision the plant again", state.root.string()));
}

std::vector<Channel> first_channels(const StateFolder& state, const GatewayLists& lists) {
    const std::vector<Channel> provisioned = provisioned_setup(state).hardware.channels;
    const auto& started = lists.first_channels();
    return started.empty() || started.contains(provisioned) ? provisioned : *started.begin();
}

void note_settings(const StateFolder& state, const Path& plant_folder, const std::vector<std::string>& overrides,
                   Duration running_for) {
    if (running_for == 0s) {
        remove(state.root / FormerSettings::file);
    } else if (exists(state.root / StartedSettings::file) && former_settings(state, running_for).empty()) {
        const FormerSettings former{net::utc_now(),
                                    host::read_setup<StartedSettings>(state.root / StartedSettings::file).settings};
        net::write_private_file(state.root / FormerSettings::file, host::setup_text(former));
    }
    StartedSettings started{overrides};
    for (const auto& [key, value] : setting_values(plant_folder, overrides)) started.settings.push_back({key, value});
    net::write_private_file(state.root / StartedSettings::file, host::setup_text(started));
}

std::vector<std::string> started_overrides(const StateFolder& state) {
    const Path file = state.root / StartedSettings::file;
    return (exists(file) ? host::read_setup<StartedSettings>(file) : StartedSettings{}).overrides;
}

std::vector<Channel> channels_to_apply(const StateFolder& state, const Path& plant_folder) {
    Plant plant;
    Mistakes mistakes;
    read_settings(plant_folder, started_overrides(state), plant, mistakes);
    mistakes.throw_if_any();
    return plant.radio.hardware.channels;
}

std::vector<std::string> edited_settings(const StateFolder& state, const Path& plant_folder, const Plant& loaded,
                                         Duration running_for) {
    std::vector<std::string> lines;
    if (!exists(state.root / StartedSettings::file)) {
        if (has_other_radios(state, loaded.radio)) lines.emplace_back("radio: not as the gateways have it");
        return lines;
    }
    const auto started = host::read_setup<StartedSettings>(state.root / StartedSettings::file);
    const auto now = setting_values(plant_folder, started.overrides);
    const auto former = former_settings(state, running_for);
    for (const auto& [key, value] : former.empty() ? started.settings : former) {
        if (key == "radio.channels") continue;
        if (const auto found = now.find(key); found != now.end() && found->second != value)
            lines.push_back(fmt::format("{}: {} -> {}", key, value, found->second));
    }
    return lines;
}

}  // namespace punctual::live

#pragma once

#include "punctual/live/provisioning/gateway_lists.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/plant.hpp"

// A plant's parts read plant.toml, and the traces that it names, only when they start.
namespace punctual::live {

/// That of one of the gateways, which has what all have in common. Throws BadInput if there is none.
GatewaySetup provisioned_setup(const StateFolder& state);
/// The channels of a plant whose lists name none. The gateways know better than the state folder, which may be a
/// backup.
std::vector<Channel> first_channels(const StateFolder& state, const GatewayLists& lists);

/// Records the settings that `run` or `provision` has given the parts. `overrides` are those of `--set`.
/// A plant that has been `running_for` any time keeps the former ones until it is started again.
void note_settings(const StateFolder& state, const Path& plant_folder, const std::vector<std::string>& overrides,
                   Duration running_for);

/// The `overrides` of the last `note_settings`.
std::vector<std::string> started_overrides(const StateFolder& state);

/// A line for each setting that has been edited since the plant's start, such as "radio.channels: [11, 12] -> [15,
/// 20]". `loaded` is the plant in `plant_folder`.
std::vector<std::string> edited_settings(const StateFolder& state, const Path& plant_folder, const Plant& loaded,
                                         Duration running_for);
/// Those of plant.toml, with the overrides of the plant's start.
std::vector<Channel> channels_to_apply(const StateFolder& state, const Path& plant_folder);

}  // namespace punctual::live

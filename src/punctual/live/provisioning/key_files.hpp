#pragma once

#include "punctual/client/device_setup.hpp"
#include "punctual/core/plant_keys.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// The files that hold a plant's keys.
namespace punctual::live {

/// Within the state folder and each gateway's, from the first renewal on. It is also kept under its version, as in
/// generations.hpp.
inline constexpr std::string_view renewed_keys_file = "renewed.keys";

void make_founding_key(const StateFolder& state);
Key read_founding_key(const StateFolder& state);

/// The newest in the folder, if it has any that are sound.
std::optional<PlantKeys> readable_keys(const Path& folder, const Key& founding);
/// The same. Throws std::runtime_error if all are damaged, or of a plant with another `founding` key.
PlantKeys read_keys(const Path& folder, const Key& founding);
/// Does nothing if the folder has these or newer ones.
void write_keys(const Path& folder, const Key& founding, const PlantKeys& keys);

/// The newest keys that a state folder has, its gateways' folders included.
struct StateKeys {
    explicit StateKeys(const StateFolder& state);
    /// Sets the keys of `setup.device`.
    void give_to(client::DeviceSetup& setup, const Directory& directory) const;

    Key founding;
    PlantKeys renewed;
};

}  // namespace punctual::live

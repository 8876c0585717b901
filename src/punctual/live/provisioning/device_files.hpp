#pragma once

#include "punctual/live/provisioning/key_files.hpp"

// The `.device` files in a state folder.
namespace punctual::live {

/// Writes the file of each device on these lists if it differs, and removes the others.
void write_device_files(const StateFolder& state, const Directory& directory, const Hardware& hardware,
                        const StateKeys& keys);

/// Whether the file of a listed device has other keys than the state folder now knows, as after a restore.
bool devices_lack_keys(const StateFolder& state, const Directory& directory);

}  // namespace punctual::live

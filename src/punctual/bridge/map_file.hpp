#pragma once

#include <filesystem>

#include "punctual/bridge/register_bank.hpp"
#include "punctual/bridge/user_layout.hpp"

namespace punctual::bridge {

/// Reads a user's register map, checks it against the plant, and puts it in order.
/// Throws BadInput, with the line and cause of each mistake.
std::vector<MapRow> read_map(const std::filesystem::path& file, const Directory& directory,
                             const ModbusOptions& options);

}  // namespace punctual::bridge

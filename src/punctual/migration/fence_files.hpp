#pragma once

#include <filesystem>

#include "punctual/core/ids.hpp"

// Releases up to 0.2.0 kept each valve's fence in a file of its own, beside the device's boot counter.
namespace punctual::host {

std::filesystem::path fence_path(std::filesystem::path counter, FlowId flow);

/// A file that is missing, or that a loss of power has left blank, counts as 0. Throws std::runtime_error if it is
/// damaged.
Serial read_fence_file(const std::filesystem::path& path);

}  // namespace punctual::host

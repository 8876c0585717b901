#pragma once

#include <functional>
#include <map>

#include "punctual/plant/plant.hpp"

namespace punctual {

/// What a plant's folder that has just been written must load as.
struct MeantPlant {
    const Plant& plant;
    std::map<std::string, std::string> settings;  ///< As from `setting_values`.
    /// The devices that are to be there with their flows, by their places in the list.
    std::function<bool(std::size_t device)> has = [](std::size_t /*device*/) { return true; };
};

/// Loads the folder, and throws BadInput unless every row and setting is as meant. How a cell reads can depend on the
/// other rows, as when they settle whether 1,000 is one or a thousand.
Plant read_back(const std::filesystem::path& folder, const std::vector<std::string>& overrides,
                const MeantPlant& meant);

}  // namespace punctual

#pragma once

#include "punctual/live/provisioning/administrator.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::change {

struct Rollout {
    std::uint64_t version = 0;
    live::Confirmations gateways;
};

/// Writes the parts' folders, and returns the lists with the numbers that they have there. A gateway that is
/// `readdressed` gets the address that the lists give it.
Directory write_folders(const live::StateFolder& state, Plant loaded, const std::string& readdressed = {});
/// Gives those lists to the gateways. Throws std::runtime_error unless a majority confirms them.
Rollout roll_out(live::Administrator& administrator, const Directory& lists);

}  // namespace punctual::change

#pragma once

#include <set>

#include "punctual/live/provisioning/state_folder.hpp"

// Two plants with one set of keys would each take the other's work for its own. So whatever is about to start a
// plant's gateways, or to make folders for them from a backup, first asks whether that plant runs.
namespace punctual::live {

/// Such as "GW-1 answers at 10.0.0.5:7400", for a gateway that is at one of the state folder's addresses or of the
/// `other` ones, and is not about to stop. Empty if there is none but those that are `expected`. To a drill, only a
/// drill answers.
std::string answering_gateway(const StateFolder& state, std::vector<client::Addresses> other = {},
                              const std::set<std::string>& expected = {});

/// Whether a `run` has that folder and is not stopping. One that is stopping is waited for.
bool goes_on_running(const StateFolder& state);

}  // namespace punctual::live

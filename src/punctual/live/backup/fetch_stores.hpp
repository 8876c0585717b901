#pragma once

#include <map>

#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Copies the store of each of the `gateways` into its folder under `copy`, from all at once, and from each at no more
/// than `bytes_per_s`. One that does not answer is read from `state`, if it last ran from there.
/// Returns why each store is missing that is. Throws if the copy can't be written, or a signal stops it.
std::map<std::string, std::string> fetch_stores(const StateFolder& state, const client::Addresses& gateways,
                                                const StateFolder& copy, double bytes_per_s);

}  // namespace punctual::live

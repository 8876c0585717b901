#pragma once

#include <set>

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/wire/administration.hpp"

// Single calls with a state folder's authority, on which it only listens.
namespace punctual::renewal {

/// Why calls to those gateways fail, where a certificate is the cause.
std::set<std::string> refusals_by(const live::StateFolder& state, const std::set<std::string>& gateways);

/// The certificates of the air and of the devices' hosts that it serves. None if it does not answer.
std::vector<wire::Certificate> ask_air(const live::StateFolder& state);

}  // namespace punctual::renewal

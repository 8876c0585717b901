#pragma once

#include <cstdint>

#include "punctual/live/provisioning/state_folder.hpp"

// A note in the state folder from the start of `renew authority` until its success. The gateways can't tell whether
// the operator has seen that success, and so whether the next such command repeats the last or asks for another.
namespace punctual::renewal {

enum class OpenRenewal : std::uint8_t { none, planned, after_theft };

/// Of the authority with that generation. A backup's note counts for nothing: its renewal may have ended long ago, and
/// the authority that it made may be the one that has now been stolen.
OpenRenewal read_open_renewal(const live::StateFolder& state, std::uint32_t generation);
void write_open_renewal(const live::StateFolder& state, std::uint32_t generation, OpenRenewal kind);
void close_renewal(const live::StateFolder& state);

}  // namespace punctual::renewal

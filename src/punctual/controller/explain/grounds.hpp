#pragma once

#include <optional>
#include <vector>

#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// The devices that a mark's reason calls silent or out of service. When they change, it has to be stated again.
struct Grounds {
    std::optional<Address> silent;
    std::vector<Address> gateways;

    bool operator==(const Grounds&) const = default;
};

/// For a mark that has no culprit.
Grounds grounds_of(Cause cause, Address device, const Surroundings& around);

}  // namespace punctual::control

#pragma once

#include <set>
#include <string>
#include <vector>

#include "punctual/core/directory.hpp"

namespace punctual::client {

/// The flows that a user names: by their own names, or else by their loops' or their devices'.
class FlowChoice {
public:
    /// No name chooses all. Throws BadInput for a name that the plant lacks.
    FlowChoice(const Directory& directory, const std::vector<std::string>& names);

    /// Also right for a flow that has joined the plant since.
    [[nodiscard]] bool has(const FlowEntry& flow) const;
    [[nodiscard]] bool has(const DeviceEntry& device) const { return has_all() || devices_.contains(device.address); }

private:
    [[nodiscard]] bool has_all() const { return flows_.empty() && loops_.empty() && devices_.empty(); }

    std::set<FlowId> flows_;
    std::set<std::string> loops_;
    std::set<Address> devices_;
};

}  // namespace punctual::client

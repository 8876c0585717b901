#pragma once

#include <set>
#include <string>
#include <vector>

#include "punctual/core/directory.hpp"

namespace punctual::client {

/// Null if the plant lacks it.
const FlowEntry* find_flow_named(const Directory& directory, std::string_view name);
/// Throws BadInput if the plant lacks it. `plant` is what the error calls the plant.
const FlowEntry& flow_named(const Directory& directory, std::string_view name, std::string_view plant = "the plant");

/// The flows that a user names: by their own names, or else by their loops' or their devices'.
class FlowChoice {
public:
    /// Whether a name that is not listed may be that of something removed, and a loop has its former flows.
    enum class Removed : bool { no, too };

    /// No name chooses all. Throws BadInput for a name that the plant lacks.
    FlowChoice(const Directory& directory, const std::vector<std::string>& names, Removed removed = Removed::no);

    /// Whether the constructor would take that name.
    static bool knows(const Directory& directory, std::string_view name, Removed removed = Removed::no);

    /// Also right for a flow that has joined the plant since.
    [[nodiscard]] bool has_loops() const { return !loops_.empty(); }
    [[nodiscard]] bool has(const FlowEntry& flow) const;
    [[nodiscard]] bool has(const DeviceEntry& device) const { return has_all() || devices_.contains(device.address); }

private:
    /// Returns the names that these lists lack.
    std::vector<std::string> take(const Directory& directory, const std::vector<std::string>& names);
    [[nodiscard]] bool has_all() const { return flows_.empty() && loops_.empty() && devices_.empty(); }

    std::set<FlowId> flows_;
    std::set<std::string> loops_;
    std::set<Address> devices_;
};

}  // namespace punctual::client

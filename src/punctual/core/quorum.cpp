#include "punctual/core/quorum.hpp"

#include "punctual/core/membership.hpp"

namespace punctual {

Quorum::Quorum(const Directory& directory) {
    using enum GatewayChange::Stage;
    const std::optional<Address> changing = changing_gateway(directory);
    for (const DeviceEntry& node : directory.devices) {
        if (node.role == Role::gateway && node.address != changing) voters_.push_back(node.address);
    }
    std::ranges::sort(voters_);
    is_joint_ = changing && (is_at_stage(directory, joining) || is_at_stage(directory, leaving));
    if (changing && is_joint_) voters_.push_back(*changing);
}

}  // namespace punctual

#pragma once

#include <map>

#include "punctual/gateway/store_tracker.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {

/// Makes a few sensors witnesses of the stores, for when every gateway and client goes back.
///
/// Now and then each is given a *keepsake*: the marks of this gateway and of a peer, since it takes two stores to lose
/// a row. It keeps that in its flash, and repeats it with its reports.
class DeviceWitnesses {
public:
    DeviceWitnesses(Instant now, const GatewayConfig& config, StoreTracker& stores, Ring& ring, MeshSide& mesh);

    void on_report(const FlowSpec& flow);
    void tick(Instant now, UtcTime date);
    /// Has each mark checked by its gateway.
    void on_keepsake(Instant now, ByteView keepsake);

private:
    Duration period_;
    CmacKey key_;  ///< So that no device can make up a loss, or bring one from another plant.
    StoreTracker& stores_;
    Ring& ring_;
    MeshSide& mesh_;
    Instant due_;
    std::map<Address, FlowId> sensors_;  ///< They have reported in this period, and so told of what they keep.
};

}  // namespace punctual

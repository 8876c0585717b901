#pragma once

#include "punctual/gateway/stored_format.hpp"

namespace punctual {

/// What a controller must know of the changes of state that history has already, from the live batches on this disk.
class LastChanges {
public:
    /// Reads its notes from `found`, and puts their changes into `changes`, which must outlive this object.
    LastChanges(const Notes& found, Notes& changes);

    void on_batch(const wire::Batch& batch);

    /// As `wire::Pulse::last_change`.
    [[nodiscard]] Serial serial() const { return serial_; }
    [[nodiscard]] const wire::GatewayStates& gateway_states() const { return gateway_states_; }

private:
    Notes& changes_;
    Serial serial_;
    wire::GatewayStates gateway_states_;
};

}  // namespace punctual

#pragma once

#include <stdexcept>

#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {

/// For a `PlantView` that is only read.
class UnusedHost : public RootCarrierHost {
    void on_message(Instant /*now*/, const Message& /*message*/) override {}
    void on_route_down(Instant /*now*/, FlowId /*flow*/, const std::optional<PathReport>& /*path*/,
                       Duration /*cost*/) override {}
    const FlowSpec* find_flow(FlowId /*flow*/) override { return nullptr; }
    NodeKeys& keys() override { throw std::logic_error("this test needs no keys"); }
    void send_to_peer(Address /*gateway*/, ByteView /*bytes*/) override {}
    void compute(Job /*job*/, std::function<void(Instant)> /*done*/) override {}
};

}  // namespace punctual::mesh

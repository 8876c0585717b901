#pragma once

#include <vector>

#include "punctual/air/air.hpp"
#include "punctual/mesh/frame/message.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual::sim {

/// Sees what crosses the boundaries of the protocol logic, for checkers and figures. A test may also change it, to
/// make a fault that no scenario event does. Devices and gateways are places in `Directory::devices`.
class Tap {
public:
    virtual ~Tap() = default;
    /// A host asks its radio to send. The seal is not on the frame yet.
    virtual void on_transmit(TrueTime /*now*/, RadioPlace /*place*/, const Transmission& /*transmission*/) {}
    /// After that, for each message in the frame: one try of its hop to that node.
    virtual void on_hop(TrueTime /*now*/, RadioPlace /*place*/, Address /*to*/, const mesh::Message& /*message*/) {}
    /// Finding the hops means decoding each frame, which is skipped while no tap wants them.
    [[nodiscard]] virtual bool wants_hops(TrueTime /*now*/) const { return true; }
    virtual void on_transmit_done(TrueTime /*now*/, RadioPlace /*place*/, TransmitResult& /*result*/) {}
    /// False keeps the frame from the host.
    virtual bool on_frame(TrueTime /*now*/, RadioPlace /*place*/, Reception& /*reception*/) { return true; }
    virtual void on_wire_message(TrueTime /*now*/, const Peer& /*from*/, const Peer& /*to*/,
                                 std::vector<std::uint8_t>& /*message*/) {}
    /// The entry has just become durable. It may be a torn one.
    virtual void on_synced(TrueTime /*now*/, std::size_t /*gateway*/, ByteView /*entry*/) {}
};

}  // namespace punctual::sim

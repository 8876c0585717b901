#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "punctual/core/evidence.hpp"

namespace punctual {

/// A CRC-16 of some payloads and their lengths, in order.
class PayloadCheck {
public:
    void add(const PayloadBytes& payload);
    [[nodiscard]] std::uint16_t value() const { return value_; }

private:
    std::uint16_t value_ = 0xFFFF;
};

/// Receipts of one valve that came in one message, without their commands' payloads. See journal/bare-receipts.md.
struct BareReceipts {
    /// Oldest first, with consecutive serials. Each payload is empty, but has its label.
    std::vector<Arrival> receipts;
    /// The valve's `PayloadCheck` of what it obeyed. Terms keep two commands from sharing a serial, and this guards
    /// against a plant whose gateways have lost their terms.
    std::uint16_t check = 0;

    /// Gives a command's payload, or null if that is not known.
    using Commands = std::function<const Payload*(FlowId, Serial)>;
    /// The receipts with their payloads. Nothing unless all are known, and are what the valve obeyed.
    [[nodiscard]] std::optional<std::vector<Arrival>> completed(const Commands& commands) const;
};

}  // namespace punctual

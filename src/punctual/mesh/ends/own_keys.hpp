#pragma once

#include <map>
#include <string>

#include "punctual/core/plant_keys.hpp"
#include "punctual/mesh/frame/message_key.hpp"

namespace punctual::mesh {

/// The keys of a device's flows, and the end of its former key after a renewal.
class OwnKeys {
public:
    explicit OwnKeys(const KeyPair& keys) { set(keys); }

    void set(const KeyPair& keys);
    /// The result stays in place, and follows `set`.
    const MessageKey& open(FlowId flow, const std::string& name);
    [[nodiscard]] std::optional<MessageKey> former(FlowId flow) const;

    /// The gateways have gone over to the new key, so the former can end without waiting for a file that says so.
    void on_used_by_gateway(Instant now);
    /// Whether the gateways should now be shown that the device has a new key.
    bool review(Instant now);
    [[nodiscard]] Instant next_review() const { return review_at_; }

private:
    struct Flow {
        std::string name;
        MessageKey key;
    };

    Instant review_at_ = never;
    bool is_used_ = false;
    KeyPair keys_;
    std::map<FlowId, Flow> flows_;
};

}  // namespace punctual::mesh

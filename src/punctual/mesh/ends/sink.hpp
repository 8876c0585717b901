#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "punctual/mesh/ends/key_doubt.hpp"
#include "punctual/mesh/ends/node_keys.hpp"
#include "punctual/mesh/ends/serial_window.hpp"
#include "punctual/mesh/frame/proof_body.hpp"
#include "punctual/mesh/link/objections.hpp"
#include "punctual/mesh/root.hpp"

namespace punctual::mesh {

/// Where readings, receipts and proofs leave the mesh, at a gateway. It deciphers each, checks that its serial is one
/// that it expects, and works out when it was sent.
class Sink final : public TagJudge {
public:
    struct Flow {
        FlowSpec spec;
        MessageKey key;
        std::unique_ptr<MessageKey> other_key;  ///< As in `KeyPair`.
    };

    /// Is told which grant a sensor holds, with each of its reports.
    using OnHeld = std::function<void(Instant now, const Grant& held)>;

    Sink(const Key& key, RootListener& listener, DropSink& drops, OnHeld on_held = {})
        : keys_(key), listener_(listener), drops_(drops), on_held_(std::move(on_held)) {}

    void set_directory(const Directory& directory);
    void set_keys(const PlantKeys& keys);
    void learn_serial(FlowId flow, Serial serial);
    /// Learns a serial of a listed flow, and tells the listener if other gateways need it.
    void note_serial(FlowId flow, Serial serial);
    /// False if it is refused.
    bool on_message(Instant now, const Message& message);
    std::optional<Tag> expected_tag(const Message& reading) override;
    std::optional<Tag> other_tag(const Message& reading) override;
    bool may_guess() override { return keys_.spend_guess(); }

    [[nodiscard]] const Flow* find(FlowId flow);
    [[nodiscard]] NodeKeys& keys() { return keys_; }
    /// By flow number.
    [[nodiscard]] std::vector<Serial> latest_serials() const;

private:
    struct Listing {
        FlowSpec spec;
        std::string name;
        std::uint32_t hardware = 0;
        /// Made when first needed: a key takes 200 bytes, and a gateway hears only its own part of a large plant.
        std::unique_ptr<Flow> keyed;
        /// Apart, since a device with an outdated deadline still sends good proofs.
        KeyDoubt proofs;
        KeyDoubt payloads;
        /// Apart too, since heartbeats at an unknown serial look like noise until a report has told it.
        KeyDoubt reports;
        /// No longer in the directory. Until its device knows that, its heartbeats may speak for the device's others.
        bool retired = false;
    };

    [[nodiscard]] Flow keyed(const FlowSpec& spec, const Listing& listing) const;
    /// With `likeliest`, under the key with which the device was last heard, and otherwise under its other one.
    std::optional<Tag> tag_for(const Message& reading, bool likeliest);
    /// The serial that the contents fit, if any. It changes nothing.
    [[nodiscard]] std::optional<Serial> serial_of(Instant now, const FlowSpec& spec, const Message& message,
                                                  const Contents& contents) const;
    [[nodiscard]] bool is_listed(FlowId flow) const;
    /// Finds a retired flow too.
    const Flow* find_known(FlowId flow);
    /// Gives the flow the deadline that this reading was sealed with, if that is one that the flow has had.
    void match_deadline(Instant now, const Message& reading);
    void take_sibling(Instant now, const ProofBody::Sibling& sibling, const Listing& signer, Proof proof);
    bool take_proof(Instant now, const Flow& flow, const Message& message, const Contents& contents);
    bool take_payload(Instant now, const Flow& flow, const Message& message, const Contents& contents);
    /// Whether to take a message, given the `serial` that it fits, if any. If so, that is noted.
    bool believe(KeyDoubt& doubt, FlowId flow, const Contents& contents, std::optional<Serial> serial, Instant sent);

    NodeKeys keys_;
    /// Those that a sensor may still have, until it is heard with the one in force.
    std::multimap<FlowId, Duration> former_deadlines_;
    RootListener& listener_;
    DropSink& drops_;
    OnHeld on_held_;
    std::vector<std::optional<Listing>> flows_;  ///< By flow number.
    std::vector<SerialWindow> windows_;          ///< Likewise.
};

}  // namespace punctual::mesh

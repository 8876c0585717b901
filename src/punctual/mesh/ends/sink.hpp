#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "punctual/core/fillings.hpp"
#include "punctual/core/flow_labels.hpp"
#include "punctual/mesh/ends/guess_ration.hpp"
#include "punctual/mesh/ends/key_doubt.hpp"
#include "punctual/mesh/ends/node_keys.hpp"
#include "punctual/mesh/ends/serial_window.hpp"
#include "punctual/mesh/frame/occasions.hpp"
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
        Label label;                            ///< That of the lists in force.
    };

    /// Is told which grant a sensor holds, with each of its reports.
    using OnHeld = std::function<void(Instant now, const Grant& held)>;

    Sink(
        const Key& key, RootListener& listener, DropSink& drops, OnHeld on_held = {},
        std::function<Occasions()> occasions = [] { return Occasions{}; })
        : keys_(key),
          listener_(listener),
          drops_(drops),
          on_held_(std::move(on_held)),
          occasions_(std::move(occasions)) {}

    void set_directory(const Directory& directory);
    void set_keys(const PlantKeys& keys);
    void learn_serial(FlowId flow, Serial serial);
    /// Learns a serial of a listed flow, and tells the listener if other gateways need it.
    void note_serial(FlowId flow, Serial serial);
    /// False if it is refused.
    bool on_message(Instant now, const Message& message);
    std::optional<Tag> expected_tag(const Message& reading) override;
    std::optional<Tag> other_tag(const Message& reading) override;
    bool may_guess(Instant now) override;

    [[nodiscard]] const Flow* find(FlowId flow);
    /// As `Fillings::original`.
    [[nodiscard]] Meaning original(FlowId flow, Meaning meaning) const;
    [[nodiscard]] NodeKeys& keys() { return keys_; }
    /// By flow number.
    [[nodiscard]] std::vector<Serial> latest_serials() const;

private:
    /// What a device takes from its own file when it seals a reading or a receipt.
    struct Terms {
        Duration deadline{};
        Meaning meaning{};

        bool operator==(const Terms&) const = default;
    };

    struct Sealing {
        Terms terms;
        bool has_other_key = false;
    };

    /// Of a flow whose terms have changed, so that its device's file may have any of several.
    struct Changes {
        /// The one in force, and then those that a sensor's file may have.
        std::vector<Duration> deadlines;
        std::vector<Meaning> meanings;  ///< The one in force, and then the device's own and the latest others.
        Terms likeliest;                ///< Those with which it was last heard.
        Terms next_likeliest;           ///< The same, if no others are to be expected.
    };

    struct Listing {
        FlowSpec spec;
        Label label;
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
    /// With `likeliest`, under the key and terms with which the device was last heard. Otherwise under its other key,
    /// or if it has none, its next likeliest terms.
    std::optional<Tag> tag_for(const Message& reading, bool likeliest);
    /// The serial that the contents fit, if any. It changes nothing.
    [[nodiscard]] std::optional<Serial> serial_of(Instant now, const FlowSpec& spec, const Message& message,
                                                  const Contents& contents) const;
    [[nodiscard]] bool is_listed(FlowId flow) const;
    /// Finds a retired flow too.
    const Flow* find_known(FlowId flow);
    /// Lists the terms that devices' files may have. Call it before `flows_` has the new rows.
    void list_changes(const Directory& directory, const FlowLabels& labels);
    /// The label of a known flow's payload that its device made with this meaning.
    [[nodiscard]] Label label_for(FlowId flow, Meaning meaning) const;
    /// The terms of a device whose file has this row. A receipt has the meaning with which its command was sealed.
    [[nodiscard]] Terms terms_of(const FlowSpec& spec, Meaning meaning) const;
    /// Makes sure that a listed flow's messages are tried with this meaning, which the lists need not know.
    void expect_meaning(FlowId flow, Meaning meaning);
    /// All that a message of the flow may have, the likeliest first.
    [[nodiscard]] std::vector<Sealing> sealings(const Flow& flow, const Changes* changes) const;
    /// How the message was sealed. If nothing that may be tried fits it, the result does not either.
    Sealing match(Instant now, const Flow& flow, const Message& message);
    [[nodiscard]] Message with_occasion(Message proof) const;
    bool take(Instant now, const Flow& flow, const Message& message);
    void take_sibling(Instant now, const ProofBody::Sibling& sibling, const Listing& signer, Proof proof);
    bool take_proof(Instant now, const FlowSpec& spec, const Message& message, const Contents& contents);
    bool take_payload(Instant now, const FlowSpec& spec, const Message& message, const Contents& contents);
    /// Whether to take a message, given the `serial` that it fits, if any. If so, that is noted.
    bool believe(KeyDoubt& doubt, FlowId flow, const Contents& contents, std::optional<Serial> serial, Instant sent);

    NodeKeys keys_;
    std::map<FlowId, Changes> changes_;
    std::map<FlowId, Fillings> fillings_;  ///< Of the flows that have any.
    RootListener& listener_;
    DropSink& drops_;
    OnHeld on_held_;
    std::function<Occasions()> occasions_;
    GuessRation guesses_ = guesses_at_a_gateway;
    std::vector<std::optional<Listing>> flows_;  ///< By flow number.
    std::vector<SerialWindow> windows_;          ///< Likewise.
};

}  // namespace punctual::mesh

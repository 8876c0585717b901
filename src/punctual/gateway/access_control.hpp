#pragma once

#include <map>

#include "punctual/gateway/audit_trail.hpp"
#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/owner_book.hpp"

namespace punctual {

/// Holds each client to its permit, and records who takes a valve and what is refused.
class AccessControl {
public:
    /// The parts of the gateway that it works with.
    struct Neighbours {
        Clients& clients;
        const DirectoryKeeper& directory;
        const OwnerBook& owners;
        Ring& ring;
        const PlantClock& clock;
        AuditTrail& audit;
        /// Takes interests that were held back, and are now allowed.
        std::function<void(Instant, const Clients::Client&, const wire::Interests&)> resume;
    };

    explicit AccessControl(Neighbours neighbours) : gateway_(std::move(neighbours)) {}

    /// Takes out of the message what the client may not say, and signs the rest with its certificate's name.
    /// Returns false if the whole is refused. Call it before the gateway acts on the message.
    bool admit(Instant now, Clients::Client& client, wire::ToGateway& message);
    void tick(Instant now);

private:
    using Client = Clients::Client;
    /// An interest that would oust a working controller, from a client without that right. The holder may yet fail.
    struct HeldBack {
        wire::Interest interest;
        Instant refuse_at;
    };

    bool vet(Instant now, Client& client, wire::Hello& hello);
    bool vet(Instant now, const Client& client, wire::Command& command);
    bool vet(Instant now, const Client& client, wire::Interests& news);
    bool vet(Instant now, const Client& client, wire::Claims& claims);
    bool vet(Instant now, const Client& client, wire::Checkpoints& news);
    bool vet(Instant now, const Client& client, wire::Notes& notes);
    bool vet(Instant now, const Client& client, const wire::HistoryRequest& request);

    /// Records the refusal unless the deed `is_allowed`, and returns that.
    bool require(Instant now, const Client& client, bool is_allowed, std::string_view deed,
                 std::optional<FlowId> flow = {});
    /// Whether the client's use of that term would end the charge of a working controller, which it may not do.
    bool would_oust(Instant now, const Client& client, FlowId valve, Term term);
    bool must_wait(Instant now, const Client& client, const wire::Interest& interest);
    void record_charge(Instant now, const Client& client, const wire::Interest& interest);
    void end_if_expired(Instant now, Client& client);
    [[nodiscard]] std::string name_of(FlowId flow) const;

    Neighbours gateway_;
    std::map<std::pair<LinkId, FlowId>, HeldBack> held_back_;
    std::map<FlowId, std::string> last_holders_;
    /// The term of each valve's holder that has last said that it has no way to the valve.
    std::map<FlowId, Term> stranded_;
};

/// How history names whoever has issued a command through this client, as in "modbus for 10.0.0.7".
std::string issuer_name(const Peer& client, std::string_view caller);

}  // namespace punctual

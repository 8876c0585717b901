#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "punctual/gateway/audit_trail.hpp"
#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/read_quorum.hpp"

namespace punctual {

/// The form in which names are compared: letter case and spaces at the ends make no difference.
std::string revoked_name(const std::string& name);

/// Keeps revoked clients out. The set of their names only grows, so gateways agree by telling each other all of theirs.
///
/// This gateway may have missed one. So what comes on a new link is held until a quorum has answered a poll that was
/// sent after the link came up, and a reader is served only for the quorum's lease. A commander that has been let in
/// stays without a quorum, so that valves don't stop.
class Revocations {
public:
    /// The parts of the gateway that it works with.
    struct Neighbours {
        BatchLog& log;
        Ring& ring;
        ReadQuorum& quorum;
        Clients& clients;
        AuditTrail& audit;
        /// Takes a message that was held.
        std::function<void(Instant, LinkId, ByteView)> resume;
    };

    Revocations(const Notes& notes, Neighbours neighbours);

    /// Turns these clients away from now on, and tells the disk and the peers. Names from a peer have no `author`, and
    /// get no entry in the audit trail: that peer has made one.
    void revoke(Instant now, const std::vector<std::string>& names, const std::string& author = {});
    void set_unsure(bool unsure) { gateway_.quorum.set_unsure(unsure); }
    void on_client_link(Instant now, Clients::Client& client);
    /// Returns false if the client has been let in, and the message is the caller's to handle.
    bool hold(Instant now, Clients::Client& client, ByteView message);
    /// Call it when a peer has answered a poll.
    void let_in(Instant now);
    void tick(Instant now);

    /// Why this client, or any, has been waiting for longer than a poll takes. Empty if none has.
    [[nodiscard]] std::string obstacle(Instant now, std::optional<LinkId> link = {}) const;
    [[nodiscard]] std::vector<std::string> names() const { return {names_.begin(), names_.end()}; }
    /// Whether all of them are on the disk.
    [[nodiscard]] bool saved() const;

private:
    struct Waiting {
        Instant since;
        std::vector<Buffer> messages;
        std::size_t bytes = 0;
    };

    /// Up to when it knows every revocation.
    [[nodiscard]] Instant known_to(Instant now) const;
    [[nodiscard]] bool has(const Peer& client) const { return names_.contains(revoked_name(client.name)); }

    Neighbours gateway_;
    std::set<std::string> names_;
    std::map<LinkId, Waiting> waiting_;
};

}  // namespace punctual

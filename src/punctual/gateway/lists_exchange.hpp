#pragma once

#include <functional>
#include <map>

#include "punctual/gateway/audit_trail.hpp"
#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/read_quorum.hpp"

namespace punctual {

/// Brings new lists from the gateway's folder, from controllers and from peers to the DirectoryKeeper, and tells
/// clients of them once a majority of the gateways has them on its disk.
///
/// Lists that were made without an earlier change may give one number to two names, and gateways that have taken both
/// can't work together. So those of the folder and of controllers wait until this gateway has the newest that a
/// quorum knows of. A controller's need a majority in reach too, since nobody else has a copy.
class ListsExchange {
public:
    /// The parts of the gateway that it works with.
    struct Neighbours {
        DirectoryKeeper& directory;
        Ring& ring;
        ReadQuorum& quorum;
        Clients& clients;
        AuditTrail& audit;
        Outlet<wire::ToPeer>& to_peers;
        /// Other lists are in force.
        std::function<void(Instant)> on_change;
        std::function<std::string()> author_of_folder;
    };

    explicit ListsExchange(Neighbours neighbours) : gateway_(std::move(neighbours)) {}

    /// The peer need not be listed: it may be newer than this gateway's lists.
    void on_link_up(LinkId link, Address peer);
    void on_link_down(LinkId link) { peers_.erase(link); }
    void on_peer(Instant now, LinkId link, const wire::DirectoryStamp& theirs);
    void on_peer(Instant now, LinkId link, const wire::DirectoryUpdate& update);
    void on_peer(Instant now, LinkId link, const wire::DirectorySaved& saved);

    /// Call it once the gateway's parts have the lists that it starts with.
    void on_start(Instant now);
    void on_folder(Instant now, const Directory& given);
    /// A controller sends its change again until it is confirmed.
    void on_proposal(Instant now, const wire::DirectoryUpdate& proposed, const std::string& author);
    /// An administrator has read a quorum itself. Lists that break the rules are ignored.
    void take_change(Instant now, const Directory& newer, const std::string& author);
    void on_written();
    /// Takes the lists that have been waiting, if it can. Call it before a client is served, and after each event.
    void advance(Instant now);

private:
    struct PeerLists {
        Address address{};
        wire::DirectoryStamp in_force;  ///< Until its directory has come.
        wire::DirectorySaved saved;
        bool has_winner = false;  ///< Its lists have won over this gateway's, and have yet to come.
    };
    struct Proposal {
        wire::DirectoryUpdate update;
        Instant since;
        std::string author;
    };

    [[nodiscard]] wire::DirectorySaved saved() const;
    void tell_saved();
    /// Null for a gateway with which it has no link.
    [[nodiscard]] const wire::DirectorySaved* saved_by(Address gateway) const;
    /// Whether other lists of the same version, or a later one, are to take the place of those in force.
    [[nodiscard]] bool wins(const wire::DirectoryStamp& rival) const;
    /// Asks one peer at a time, since in a large plant each would send megabytes. Returns whether any is ahead.
    bool fetch_newer(Instant now);
    /// A peer's lists are taken whatever the rules say, since an earlier release may have put them in force.
    void adopt(Instant now, const Directory& newer);
    /// Makes a change that no peer has sent. Its rows of the audit trail leave first, so a disk that has the lists has
    /// been sent the rows, and peers need write none. Returns what `change` does: whether other lists are in force.
    /// Without an `author`, the change is from the folder.
    bool originate(Instant now, const std::optional<std::string>& author, const std::function<bool()>& change);
    void record(Instant now, const std::string& author, const Directory& before);
    void confirm();

    Neighbours gateway_;
    std::map<LinkId, PeerLists> peers_;
    std::optional<Proposal> proposal_;
    bool is_behind_ = false;
    LinkId asked_{};
    Instant asked_at_ = Instant::min();
};

/// The messages from peers that are a ListsExchange's.
template <class Message>
concept ListsMessage = requires(ListsExchange& exchange, const Message& message) {
    exchange.on_peer(Instant{}, LinkId{}, message);
};

}  // namespace punctual

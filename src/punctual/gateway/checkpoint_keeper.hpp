#pragma once

#include "punctual/gateway/checkpoint_feed.hpp"
#include "punctual/gateway/checkpoint_shelf.hpp"
#include "punctual/gateway/checkpoint_store.hpp"
#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/custodian.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/owner_book.hpp"

namespace punctual {

/// A gateway's part in checkpoints: it keeps and confirms them, and gives them to its clients and its peers.
/// The valves' highest terms are kept with them, so a disk that has caught up on the one has caught up on the other.
class CheckpointKeeper {
public:
    /// The parts of the gateway that it works with.
    struct Neighbours {
        BatchLog& log;
        const DirectoryKeeper& directory;
        const FlowNotes& serial_blocks;
        const StoreTracker& stores;
        Ring& ring;
        Clients& clients;
        OwnerBook& owners;
        Outlet<wire::ToController>& to_clients;
    };

    CheckpointKeeper(const GatewayConfig& config, const Notes& notes, const Neighbours& neighbours);

    /// Call it once the ring has the directory.
    void on_directory(Instant now);
    void tick();
    /// Confirms what has been synced. Call it at the end of each event, before the log is flushed.
    void advance(Instant now);
    /// The disk is about to be closed.
    void close();

    void on_hello(Instant now, const Clients::Client& client);
    /// Call it before each message of a client is handled.
    void on_heard(Instant now, const Clients::Client& client);
    /// A pulse tells a client that it is up to date, so this has to come first.
    void before_pulse(Instant now, const Clients::Client& client);
    void on_request(Instant now, Clients::Client& client, const wire::CheckpointsWanted& wanted);
    void on_request(Instant now, Clients::Client& client, const wire::Checkpoints& news);
    void on_request(Instant now, Clients::Client& client, const wire::CheckpointsKept& kept);
    static void on_request(Instant now, Clients::Client& client, const wire::CheckpointsWithheld& word);

    void on_peer_link(Address peer);
    void on_peer(Instant now, Address peer, wire::Checkpoints& theirs);
    void on_peer(Instant now, Address peer, const wire::PeerCustody& theirs);
    void on_peer(Instant now, Address peer, const wire::HighestTerms& theirs);

    /// Whether this disk lacks nothing that it has ever confirmed.
    [[nodiscard]] bool whole() const { return custodian_.custody().whole && !custodian_.is_unproven_founder(); }
    /// Whether this disk has all that `Custodian::has_merged` speaks of.
    [[nodiscard]] bool has_merged() const { return merged_at_ && has_synced(*merged_at_); }
    /// One more than the highest number of a flow that has a checkpoint or a block of serials.
    [[nodiscard]] std::uint32_t flows_used() const {
        return std::max(store_.kept().end(), gateway_.serial_blocks.end());
    }

private:
    /// A controller's `CheckpointsKept`, until the disk has all that came before it.
    struct Unconfirmed {
        LinkId link{};
        wire::CheckpointsKept answer;
        CheckpointStore::Mark mark = 0;
    };

    [[nodiscard]] bool has_synced(CheckpointStore::Mark mark) const {
        return store_.has_synced(mark) && gateway_.owners.is_saved();
    }
    /// Lets the gateway vote on valves' owners, and takes those votes to the disk.
    void advance_owners(Instant now);
    void shelve(Instant now, const std::string& credential, std::uint64_t observer, const wire::Checkpoints& news);
    /// Null unless the client has a place.
    CheckpointFeed* feed_of(const Clients::Client& client);
    /// Gives the news to every client but the one that it came from.
    void pass_on(Instant now, const wire::Checkpoints& news, std::optional<LinkId> from = {});
    /// Whether it falls to this gateway to send that list unasked, which saves the clients a round trip.
    [[nodiscard]] bool is_relay_of(wire::CheckpointDigest digest) const;
    /// Visits the feed of each client that listens. The others are owed all checkpoints when they listen again.
    void for_each_listener(Instant now, const std::function<void(LinkId, CheckpointFeed&)>& visit);
    /// Tells clients and peers if the custody has changed. Returns whether it has.
    bool review_custody(Instant now);
    /// Its checkpoints go first, if the peer has asked for them.
    void tell_custody(Address peer);

    const GatewayConfig& config_;
    Neighbours gateway_;
    CheckpointStore store_;
    std::map<std::string, CheckpointShelf> shelves_;  ///< By the name of the credential.
    Custodian custodian_;
    std::map<LinkId, CheckpointFeed> feeds_;
    std::deque<Unconfirmed> unconfirmed_;  ///< Oldest first. A disk that has failed or hangs adds none.
    /// As last told. The flag is the custodian's `is_unproven_founder`.
    std::pair<wire::PeerCustody, bool> told_peers_;
    wire::Custody told_clients_;
    std::optional<CheckpointStore::Mark> save_custody_at_;
    std::optional<CheckpointStore::Mark> merged_at_;
    std::map<Address, std::uint64_t> requests_;  ///< Each peer's last `PeerCustody::asks`.
};

/// The messages that are a CheckpointKeeper's, from clients and from peers.
template <class Message>
concept CheckpointRequest = requires(CheckpointKeeper& keeper, Clients::Client& client, const Message& message) {
    keeper.on_request(Instant{}, client, message);
};
template <class Message>
concept CheckpointPeerMessage = requires(CheckpointKeeper& keeper, Message& message) {
    keeper.on_peer(Instant{}, Address{}, message);
};

}  // namespace punctual

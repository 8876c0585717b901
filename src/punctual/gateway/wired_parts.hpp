#pragma once

#include <map>
#include <set>

#include "punctual/core/fading_rate.hpp"
#include "punctual/gateway/access_control.hpp"
#include "punctual/gateway/administrators.hpp"
#include "punctual/gateway/arrival_memory.hpp"
#include "punctual/gateway/audit_exchange.hpp"
#include "punctual/gateway/boot_keeper.hpp"
#include "punctual/gateway/carried_commands.hpp"
#include "punctual/gateway/checkpoint_keeper.hpp"
#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/fail_safe_keeper.hpp"
#include "punctual/gateway/flow_notes.hpp"
#include "punctual/gateway/grant_book.hpp"
#include "punctual/gateway/history_scanner.hpp"
#include "punctual/gateway/lists_exchange.hpp"
#include "punctual/gateway/mesh_peers.hpp"
#include "punctual/gateway/receipt_completer.hpp"
#include "punctual/gateway/removed_valves.hpp"
#include "punctual/gateway/renewals.hpp"
#include "punctual/gateway/repair.hpp"
#include "punctual/gateway/replicator.hpp"
#include "punctual/gateway/revocations.hpp"
#include "punctual/gateway/scrubber.hpp"
#include "punctual/gateway/serving.hpp"
#include "punctual/gateway/silent_controllers.hpp"
#include "punctual/gateway/wired_side.hpp"
#include "punctual/migration/kinship.hpp"

namespace punctual {

/// The inside of a WiredSide. Its life cycle is in wired_side.cpp, and what it does with each message is in
/// peer_messages.cpp and client_messages.cpp.
struct WiredSide::Parts {
    Parts(Instant now, GatewayConfig given, const WiredPorts& given_ports);

    /// Does what is due. It ends every event.
    void advance(Instant now);
    void tick(Instant now);
    /// While a gateway is being added or removed.
    void review_change(Instant now);
    /// The disk has only the block, so that a fast flow does not keep it busy.
    void keep_block_of(const wire::Checkpoint& news);
    void share_blocks(Instant now);
    void report(Instant now, const std::string& not_ready);
    [[nodiscard]] wire::ChangeProgress progress(Instant now) const;
    void on_arrival(Instant now, const Arrival& arrival);
    void on_synced(Instant now, const BatchId& batch, BatchLog::Source source);
    void on_safe(Instant now, const std::vector<Arrival>& arrivals);
    void spread_directory(Instant now);
    /// Why devices should not send here; empty if they may.
    [[nodiscard]] std::string obstacle(Instant now) const;
    /// Its radios have been out of reach for more than a moment, and a peer with radios can take its devices.
    [[nodiscard]] bool is_mute(Instant now) const;

    void on_peer_link(Instant now, LinkId link, Address peer);
    /// Returns false if the message makes no sense.
    bool on_peer_message(Instant now, LinkId link, Address peer, wire::ToPeer& message);

    /// Returns false if they are no message.
    bool on_client_bytes(Instant now, LinkId link, ByteView bytes);
    void on_client_link(Instant now, LinkId link, const Peer& peer);
    /// Returns false if the client has no right to ask this.
    bool on_client_message(Instant now, Clients::Client& client, wire::ToGateway& message);
    void on_hello(Instant now, Clients::Client& client, const wire::Hello& hello);
    /// Tells a client that `lacks_valves` where they stand, with their fences and watchdogs.
    void recall_valves(Instant now, Clients::Client& client);
    void on_interests(Instant now, const Clients::Client& client, const wire::Interests& news);
    void on_command(Instant now, const Clients::Client& client, const wire::Command& command);
    void send_pulse(Instant now, const Clients::Client& client, const std::string& not_ready);

    GatewayConfig config;
    WiredPorts ports;
    GatewayCounters counters;
    Outlet<wire::ToPeer> to_peers;
    Outlet<wire::ToController> to_clients;
    Notes notes_at_start;
    BatchLog log;
    Scrubber scrubber;
    DirectoryKeeper directory;
    FlowNotes serial_blocks;
    Ring ring;
    Kinship kinship{directory.directory(), notes_at_start, log, ring};
    BootKeeper boots;
    PlantClock clock;
    SilentControllers silent_controllers;
    StoreTracker stores;
    Replicator replicator;
    AuditTrail audit{config, clock, ring, replicator};
    AuditExchange archives{log, ring};
    ArrivalMemory last_arrivals;
    Repair repair;
    Clients clients;
    HistoryScanner scanner{log, stores, clock, clients, to_clients};
    CarriedCommands carried;
    ReceiptCompleter receipts{{carried, ring, ports.drops, std::bind_front(&Parts::on_arrival, this)}};
    ValveMemory valves;
    FailSafeKeeper fail_safes{{config, directory, clock, replicator, valves, clients, ports.mesh}};
    RemovedValves removed_valves{notes_at_start, {log, ring, replicator, directory, clock, valves}};
    OwnerBook owners{[this](LinkId link, const wire::Owners& news) { to_clients.send(link, news); }};
    AccessControl access{{clients, directory, owners, ring, clock, audit, std::bind_front(&Parts::on_interests, this)}};
    CheckpointKeeper checkpoints;
    ReadQuorum quorum;
    ListsExchange lists;
    Revocations revocations;
    Renewals renewals{ring, ports.mesh};
    Administrators administrators;
    GrantBook grants{ports.mesh};
    MeshPeers mesh_peers{ring, directory, ports.mesh};
    Serving serving;

    std::map<LinkId, Address> peer_links;
    /// Those that have brought something to store that only a later release can keep whole.
    std::set<LinkId> later_links;
    wire::SerialBlocks unshared_blocks;
    FadingRate load{3s};
    std::uint64_t arrivals_in_load = 0;
    /// Only against overflow: `apply` needs the whole age, to tell whether the plant has restarted since an edit.
    static constexpr Duration oldest_plant = std::chrono::years{20};
    Instant plant_started;  ///< Some gateway has been running ever since.
    Instant radios_lost_at = never;
    bool carries_commands = true;
    Instant tick_at;
    Instant share_at;
};

}  // namespace punctual

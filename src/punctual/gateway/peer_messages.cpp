#include <algorithm>

#include "punctual/gateway/wired_parts.hpp"

// What a gateway does with each message from another.
namespace punctual {
namespace {

bool makes_sense(const wire::ToPeer& message, Address sender) {
    return std::visit(
        Overloaded{
            [&](const wire::Batch& batch) { return batch.id.stream.origin == sender; },
            [](const wire::CarriedCommand& command) { return command.row.kind == wire::RowKind::carried; },
            [](const wire::Offer& offer) { return offer.well_formed(); },
            [](const wire::Want& want) { return want.batches.well_formed(); },
            [](const wire::BootCounts& news) { return std::ranges::all_of(news.counts, in_range); },
            [](const auto& /*other*/) { return true; },
        },
        message);
}

}  // namespace

void WiredSide::Parts::on_peer_link(Instant now, LinkId link, Address peer) {
    std::erase_if(peer_links, [&](const auto& known) { return known.second == peer; });
    peer_links[link] = peer;
    ring.on_link_up(now, link, peer);
    kinship.on_link_up(peer);
    to_peers.send(link, wire::Revoked{revocations.names()});
    lists.on_link_up(link, peer);
    if (ring.find(peer) == nullptr) return;
    renewals.on_peer_link(peer);
    boots.on_link_up(peer);
    for (auto& blocks : serial_blocks.all()) {
        if (!blocks.empty()) to_peers.send(link, wire::SerialBlocks{std::move(blocks)});
    }
    checkpoints.on_peer_link(peer);
    receipts.on_link_up(peer);
    quorum.poll(now, peer);
}

bool WiredSide::Parts::on_peer_message(Instant now, LinkId link, Address peer, wire::ToPeer& message) {
    if (!makes_sense(message, peer)) return false;
    // Without pongs no peer counts as working, so it offers its rows to no stand-in.
    if (kinship.is_stranger(peer) || (kinship.is_in_doubt() && std::holds_alternative<wire::Pong>(message)))
        return true;
    // A gateway that is not listed may be new, and may tell this one so. It gets nothing else.
    const bool about_directory =
        std::visit([]<class Message>(const Message&) { return ListsMessage<Message>; }, message);
    if ((ring.find(peer) == nullptr || directory.clashes_with(peer)) && !about_directory) return true;

    if (const auto* saved = std::get_if<wire::DirectorySaved>(&message))
        ring.on_saved_lists(peer, saved->stamp.version);
    std::visit(
        Overloaded{
            [&](const wire::Batch& batch) {
                log.append(batch, BatchLog::Source::peer);
                last_arrivals.add_copies(now, batch);
                valves.add_copies(now, batch);
            },
            [&](wire::CarriedCommand& command) {
                const FlowId valve = command.row.flow;
                carried.add_copy(now, std::move(command));
                receipts.on_command(now, valve);
            },
            [&](const wire::CommandsWanted& wanted) {
                if (const wire::KnownCommands known = carried.answer(wanted); !known.rows.empty())
                    to_peers.send(link, known);
            },
            [&](const wire::KnownCommands& known) {
                for (const wire::HistoryRow& row : known.rows) {
                    carried.learn(now, row);
                    receipts.on_command(now, row.flow);
                }
            },
            [&](const wire::Synced& synced) { replicator.on_synced(now, synced.id, peer); },
            [&](const wire::Ping& ping) {
                to_peers.send(link, wire::Pong{ping.sent_at, ports.wall_clock.utc(now), log.health_as_keeper(now),
                                               clients.controllers(now), log.is_crowded(), now - plant_started,
                                               radios_lost_at != never, clock.former_dates(now),
                                               ring.is_unenrolled(ring.self()), silent_controllers.silences(now),
                                               silent_controllers.written(), silent_controllers.up_for(now)});
            },
            [&](const wire::Pong& pong) {
                plant_started = std::min(plant_started, now - std::clamp<Duration>(pong.running_for, 0s, oldest_plant));
                ring.on_pong(now, peer, pong);
                archives.on_heard(now, link, peer);
            },
            [&](const wire::RemovedValveRows& theirs) { removed_valves.on_peer(now, theirs); },
            [&](const wire::ArchiveWanted& wanted) { archives.on_wanted(peer, wanted); },
            [&](const wire::ArchivePage& page) { archives.on_page(now, peer, page); },
            [&](const wire::Offer& offer) { repair.on_offer(now, peer, offer); },
            [&](wire::Want& want) { repair.on_want(peer, std::move(want)); },
            [&](const wire::Page& page) {
                repair.on_page(now, peer, page);
                for (const wire::Batch& batch : page.batches) valves.add_old(now, batch);
            },
            [&](const wire::SerialBlocks& news) {
                for (const wire::Checkpoint& block : news.blocks) {
                    keep_block_of(block);
                    ports.mesh.learn_serial(block.flow, block.next_serial);
                }
            },
            [&](CheckpointPeerMessage auto& theirs) { checkpoints.on_peer(now, peer, theirs); },
            [&](const wire::BootCounts& news) { boots.on_counts(now, peer, news); },
            [&](const wire::MeshBytes& bytes) { mesh_peers.on_message(now, peer, bytes); },
            [&](const wire::Revoked& revoked) { revocations.revoke(now, revoked.names); },
            [&](const PlantKeys& keys) { renewals.learn(keys); },
            [&](const wire::StoredSwitch& stored) { renewals.on_stored_switch(peer, stored.keys); },
            [&](const wire::AdoptedStreams& theirs) {
                kinship.on_streams(peer, theirs);
                if (!kinship.is_in_doubt()) return;
                for (const Clients::Client& client : clients.all()) ports.wire.close(client.link);
            },
            [&](const wire::Poll& poll) { quorum.on_poll(peer, poll); },
            [&](const wire::PollAnswer& answer) {
                quorum.on_answer(now, peer, answer);
                lists.advance(now);
                revocations.let_in(now);
            },
            [&](const ListsMessage auto& theirs) { lists.on_peer(now, link, theirs); },
        },
        message);
    return true;
}

}  // namespace punctual

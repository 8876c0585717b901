#include <algorithm>

#include "punctual/core/membership.hpp"
#include "punctual/core/status_timing.hpp"
#include "punctual/gateway/wired_parts.hpp"

namespace punctual {
namespace {

constexpr Duration share_period = 500ms;
constexpr const char* mesh_page_prefix = "mesh/";

/// What the arrival would have said as a heartbeat.
Proof sign_of_life(const Arrival& arrival, const FlowSpec& flow) {
    return {arrival.flow, arrival.serial + (flow.direction == Direction::down ? 1 : 0), arrival.sent_after};
}

/// For how long the sensor has run, at least.
Duration least_age(const SendingLog& log) {
    Duration sending{};
    for (const SendingLog::Run& run : log.runs) sending += run.readings * run.gap;
    return std::max(sending + log.since_last.value_or(0us), log.start ? log.start->ago : 0us);
}

}  // namespace

WiredSide::Parts::Parts(Instant now, GatewayConfig given, const WiredPorts& given_ports)
    : config(std::move(given)),
      ports(given_ports),
      to_peers(ports.wire, counters),
      to_clients(ports.wire, counters),
      log(ports.store, config.retention, counters, notes_at_start, std::bind_front(&Parts::on_synced, this)),
      scrubber(log, counters),
      directory(std::exchange(config.directory, {}), notes_at_start, log),
      serial_blocks("serials/", notes_at_start, log),
      ring(config.address, to_peers),
      boots(now, config, notes_at_start, log, ring, ports.mesh),
      clock(now, ports.wall_clock, config.clock_ppm,
            find_note<std::vector<wire::DateStep>>(notes_at_start, PlantClock::steps_note)
                .value_or(std::vector<wire::DateStep>{})),
      silent_controllers(now, notes_at_start, log, ring, clock),
      stores(now, config, directory.directory(), notes_at_start, {log, ring, clock}),
      replicator(config, log, ring, to_peers, clock, ports.drops, counters, std::bind_front(&Parts::on_safe, this)),
      last_arrivals(now, directory.directory()),
      repair(config, log, ring, stores, clock, counters),
      clients(to_clients, [this](Instant at, const Peer& client,
                                 const std::string& why) { audit.refuse(at, client.name, "turned away: " + why); }),
      carried(now, notes_at_start, {log, ring, ports.wire, replicator, clients}),
      valves(now, notes_at_start, ports.store, {log, directory, clock, clients}),
      checkpoints(config, notes_at_start, {log, directory, serial_blocks, stores, ring, clients, owners, to_clients}),
      quorum(ring, [this] { return checkpoints.whole(); }),
      lists({directory, ring, quorum, clients, audit, to_peers, std::bind_front(&Parts::spread_directory, this),
             [this] { return administrators.author_of_folder(); }}),
      revocations(notes_at_start, {log, ring, quorum, clients, audit, std::bind_front(&Parts::on_client_bytes, this)}),
      administrators(notes_at_start, {{ports.wire, counters},
                                      log,
                                      directory,
                                      revocations,
                                      renewals,
                                      quorum,
                                      audit,
                                      std::bind_front(&ListsExchange::take_change, &lists),
                                      [this] { return checkpoints.flows_used(); },
                                      config.first_channels,
                                      plant_started}),
      plant_started(now),
      tick_at(now),
      share_at(now) {
    for (const auto& [name, note] : notes_at_start) {
        if (name.starts_with(mesh_page_prefix)) ports.mesh.on_stored_page(from_note<Buffer>(note).value_or(Buffer()));
    }
    notes_at_start.clear();
    if (const auto date = log.last_date()) clock.follow_last_life(now, *date);
    ring.set_directory(directory.directory());
    checkpoints.on_directory(now);
    lists.on_start(now);
    ports.mesh.set_directory(directory.directory());
    for (const auto& blocks : serial_blocks.all()) {
        for (const wire::Checkpoint& block : blocks) ports.mesh.learn_serial(block.flow, block.next_serial);
    }
}

void WiredSide::Parts::advance(Instant now) {
    lists.advance(now);
    if (directory.directory().membership.change) review_change(now);
    if (now >= tick_at) tick(now);
    if (now >= replicator.next_wakeup()) replicator.on_wakeup(now);
    if (now >= repair.next_wakeup()) repair.on_wakeup(now);
    if (now >= clients.next_wakeup()) clients.on_wakeup(now);
    checkpoints.advance(now);
    log.flush(now, replicator.batches_at_once(now));
    administrators.report(now);
}

void WiredSide::Parts::review_change(Instant now) {
    const bool own_disk_works = log.health_as_keeper(now) != wire::DiskHealth::failed;
    ring.review_last_resort(now, own_disk_works);
    // Having been level proves nothing while new rows may rest on the leaver's disk. Until it is released, they may
    // whenever a gateway is away.
    const bool is_released = is_at_stage(directory.directory(), GatewayChange::Stage::released);
    const auto leaves_doubt = [&](const Ring::Member& peer) {
        if (!peer.works(now) && ring.is_changing(peer.address)) return false;
        return is_released ? ring.may_count_released(peer) : !peer.works(now);
    };
    if (!own_disk_works || std::ranges::any_of(ring.others(), leaves_doubt)) repair.on_directory();
}

void WiredSide::Parts::tick(Instant now) {
    renewals.tick(now);
    tick_at = now + beat_period;
    const bool needs_all = serving.has_lost_controller() || directory.directory().membership.change;
    for (const Ring::Member& member : ring.others()) {
        if (needs_all || stores.awaits(member.address)) ring.take_interest(member.address, tick_at);
    }
    ring.watch(now, log.holdings());
    mesh_peers.follow(now);
    if (clock.update(now, ring)) log.set_passing_note(PlantClock::steps_note, to_note(clock.steps()));
    stores.tick(now);
    log.tick(now, clock.utc(now), clock.known_error());
    scrubber.tick(now);
    repair.tick(now);
    boots.tick(now);
    serial_blocks.save_some();
    checkpoints.tick();
    valves.tick(now);
    if (now >= share_at) share_blocks(now);

    for (const LinkId link : clients.take_expired(now)) ports.wire.close(link);
    carried.tick(now);
    receipts.tick(now);
    revocations.tick(now);
    access.tick(now);
    // A message stands in for its device's heartbeat, and a lease has no time to spare for slow disks.
    for (const Arrival& arrival : replicator.take_held_up(now - beat_period)) {
        if (const FlowSpec* flow = directory.find(arrival.flow)) clients.add(now, sign_of_life(arrival, *flow));
    }
    const std::string not_ready = obstacle(now);
    const bool can_store = why_not_ready(now, log, ring).empty();
    if (const auto rows = silent_controllers.tick(now, can_store); !rows.empty()) replicator.add(now, rows, {});
    audit.tick(now, can_store);
    removed_valves.tick(now, can_store);
    for (const Clients::Client& client : clients.all()) {
        send_pulse(now, client, not_ready);
        grants.set_silence(client.link, now - client.heard_at);
        if (!client.history) continue;
        client.history->tick();
        for (const auto& request : client.history->requests())
            to_clients.send(client.link, wire::StillSearching{request.request});
    }
    scanner.tick(now);
    clients.tell_all(log.last_changes().gateway_states());
    const bool serve = serving.update(now, not_ready.empty(), clients.controllers(now), ring, ports.mesh);
    if (std::exchange(counters.serving, serve) != serve) ports.mesh.set_serving(now, serve);
    ports.mesh.set_wired_time(replicator.wired_time(now));
    report(now, not_ready);
    administrators.set_progress(administrators.any() ? progress(now) : wire::ChangeProgress{});
}

wire::ChangeProgress WiredSide::Parts::progress(Instant now) const {
    if (!directory.is_announced()) return {};
    const auto has_given_all = [&](const Ring::Member& member) {
        return repair.is_level_with(member.address) || (ring.is_changing(member.address) && !member.works(now));
    };
    const auto has_more = [&](const Ring::Member& member) {
        return ring.is_changing(member.address) && repair.keeps_less_than(member.address);
    };
    Coverage mesh = ports.mesh.coverage(now);
    return {.lists = directory.stamp(),
            .serving = counters.serving,
            .whole = quorum.whole(),
            .caught_up = counters.caught_up,
            .merged = checkpoints.has_merged() && revocations.saved(),
            .has_copies = std::ranges::all_of(ring.others(), has_given_all),
            .hears_controllers = !serving.misses_a_controller(),
            .cells = std::move(mesh.cells),
            .stranded = std::move(mesh.stranded),
            .channels = std::move(mesh.channels),
            .declines_history = std::ranges::any_of(ring.others(), has_more),
            .owes_hop_key = mesh.owes_hop_key};
}

void WiredSide::Parts::keep_block_of(const wire::Checkpoint& news) {
    serial_blocks.keep({news.flow, news.next_serial / serial_block * serial_block});
}

void WiredSide::Parts::share_blocks(Instant now) {
    if (unshared_blocks.blocks.empty()) return;
    share_at = now + share_period;
    ring.send_to_all(std::exchange(unshared_blocks, {}));
}

void WiredSide::Parts::report(Instant now, const std::string& not_ready) {
    load.add(now, static_cast<double>(counters.arrivals - std::exchange(arrivals_in_load, counters.arrivals)));
    // They came, on average, half a tick ago.
    counters.load = 1000 * load.at(now + beat_period / 2);
    counters.working_peers = std::count_if(ring.others().begin(), ring.others().end(),
                                           [&](const Ring::Member& member) { return member.works(now); });
    counters.disk_fails = log.health_as_keeper(now) == wire::DiskHealth::failed;
    counters.clients = clients.all().size();
    counters.caught_up = stores.caught_up();
    counters.possible_losses = stores.possible_losses();
    counters.trouble = not_ready.empty() ? revocations.obstacle(now) : not_ready;
    if (counters.trouble.empty()) counters.trouble = stores.trouble();
    if (!directory.trouble().empty()) counters.trouble = directory.trouble();
    if (!kinship.trouble().empty()) counters.trouble = kinship.trouble();
    if (!later_links.empty())
        counters.trouble = "it can't store what a later release sends it: install that release, and restart it";
    if (counters.trouble.empty() && log.health(now) == wire::DiskHealth::slow) counters.trouble = "its disk is slow";
    if (counters.trouble.empty() && !counters.serving) counters.trouble = "it can't reach the controller";
    if (counters.trouble.empty()) counters.trouble = stores.repair_trouble();
    if (counters.trouble.empty() && ring.is_changing(config.address))
        counters.trouble = "it is being added or removed, and has no cell until `punctual apply` has finished";
}

void WiredSide::Parts::on_arrival(Instant now, const Arrival& arrival) {
    const FlowSpec* flow = directory.find(arrival.flow);
    if (flow == nullptr) return;
    if (flow->direction == Direction::up && boots.is_used(flow->device, arrival.serial))
        return ports.drops.on_drop(arrival.flow, DropReason::duplicate);
    const Duration life = flow->deadline + (flow->direction == Direction::down ? timing::receipt_wait : 0us);
    const std::uint8_t verdict = grants.is_admitted(arrival.flow) ? wire::heard_admitted : wire::heard_unadmitted;
    replicator.add(now, arrival, arrival.sent_after + life, flow->direction == Direction::up ? verdict : 0);
}

void WiredSide::Parts::on_synced(Instant now, const BatchId& batch, BatchLog::Source source) {
    if (source == BatchLog::Source::own) replicator.on_synced(now, batch, config.address);
    const Ring::Member* origin = source == BatchLog::Source::peer ? ring.find(batch.stream.origin) : nullptr;
    // Such a leaver would take its own disk for the second.
    if (origin == nullptr || (ring.is_changing(origin->address) && ring.may_count_released(*origin))) return;
    ring.send(*origin, wire::Synced{batch});
}

void WiredSide::Parts::on_safe(Instant now, const std::vector<Arrival>& arrivals) {
    Instant first_expiry = never;
    for (const Arrival& arrival : arrivals) {
        const FlowSpec* flow = directory.find(arrival.flow);
        if (flow != nullptr && arrival.sent_after + flow->deadline > now)
            first_expiry = std::min(first_expiry, arrival.sent_after + flow->deadline);
    }
    clients.deliver(now, arrivals, first_expiry);
    for (const Arrival& arrival : arrivals) {
        last_arrivals.add(arrival);
        valves.add(arrival);
    }
}

void WiredSide::Parts::spread_directory(Instant now) {
    const Directory& newer = directory.directory();
    std::vector<LinkId> ignored;
    for (const auto& [link, peer] : peer_links) {
        if (ring.find(peer) == nullptr) ignored.push_back(link);
    }
    const bool was_level = std::ranges::all_of(ring.others(), [&](const Ring::Member& peer) {
        return repair.is_level_with(peer.address) || ring.is_changing(peer.address);
    });
    ring.set_directory(newer);
    stores.set_directory(newer, was_level);
    last_arrivals.on_directory(now, newer);
    repair.on_directory();
    for (const auto& [link, peer] : peer_links) ring.on_link_up(now, link, peer);
    // Boot counts and blocks of serials are told only as a link comes up.
    for (const LinkId link : ignored) {
        if (ring.find(peer_links.at(link)) != nullptr) ports.wire.close(link);
    }
    ports.mesh.set_directory(newer);
    ring.send_to_all(directory.stamp());
    // A gateway that was not listed until now has been ignored, and may have ignored this one.
    ring.send_to_all(wire::Revoked{revocations.names()});
    checkpoints.on_directory(now);
}

bool WiredSide::Parts::is_mute(Instant now) const {
    // Time to dial again, within the 600 ms for which a gateway may call itself ready too long.
    constexpr Duration brief_break = 500ms;
    const auto has_radios = [now](const Ring::Member& peer) { return peer.answers(now) && !peer.pong.lacks_radios; };
    return radios_lost_at <= now - brief_break && std::ranges::any_of(ring.others(), has_radios);
}

std::string WiredSide::Parts::obstacle(Instant now) const {
    std::string why = why_not_ready(now, log, ring);
    if (!why.empty()) return why;
    if (is_mute(now)) return "it has no link to its radios";
    if (!boots.on_air()) return "it keeps off the air until other gateways confirm its boot counter";
    // Its lists may still have a device that has been revoked since.
    if (quorum.whole() || quorum.has_answered()) return {};
    return "its disk is new or a copy, and it hears too few gateways that have caught up to know the lists";
}

WiredSide::WiredSide(Instant now, GatewayConfig config, const WiredPorts& ports)
    : parts_(std::make_unique<Parts>(now, std::move(config), ports)) {}

WiredSide::~WiredSide() = default;

void WiredSide::on_arrival(Instant now, const Arrival& arrival) { parts_->on_arrival(now, arrival); }

void WiredSide::on_bare_receipts(Instant now, const BareReceipts& bare) {
    const FlowSpec* flow = parts_->directory.find(bare.receipts.back().flow);
    // They stand in for their valve's heartbeat, which can't wait for their payloads.
    if (flow != nullptr && !parts_->receipts.add(now, bare))
        parts_->clients.add(now, sign_of_life(bare.receipts.back(), *flow));
}

void WiredSide::on_fail_safes(Instant now, const std::vector<FailSafeEvidence>& actions) {
    parts_->fail_safes.on_reported(now, actions);
}

void WiredSide::on_proof(Instant now, const Proof& proof) {
    Proof checked = proof;
    const FlowSpec* flow = parts_->directory.find(proof.flow);
    if (proof.boot && flow != nullptr)
        checked.boot = parts_->boots.on_report(now, flow->device, *proof.boot, proof.sent_after);
    // A blackout of the gateways alone is no cold start.
    if (proof.sending) {
        const Duration age = std::min(least_age(*proof.sending), Parts::oldest_plant);
        parts_->plant_started = std::min(parts_->plant_started, now - age);
    }
    parts_->clients.add(now, checked);
}

void WiredSide::on_route_down(Instant now, FlowId flow, const std::optional<PathReport>& path, Duration cost) {
    parts_->clients.add(now, wire::RouteDown{flow, parts_->is_mute(now) ? std::nullopt : path, cost});
}

void WiredSide::on_radio_link(Instant now, bool up) { parts_->radios_lost_at = up ? never : now; }

void WiredSide::on_serial_news(FlowId flow, Serial serial) {
    parts_->keep_block_of({flow, serial});
    parts_->unshared_blocks.blocks.push_back({flow, serial});
}

void WiredSide::send_to_peer(Address gateway, ByteView bytes) { parts_->mesh_peers.send(gateway, bytes); }

void WiredSide::store_page(std::uint16_t page, ByteView bytes) {
    parts_->log.set_passing_note(mesh_page_prefix + std::to_string(page), to_note(Buffer(bytes.begin(), bytes.end())));
}

void WiredSide::on_link_up(Instant now, LinkId link, const Peer& peer) {
    if (peer.gateway) {
        parts_->on_peer_link(now, link, *peer.gateway);
        parts_->mesh_peers.follow(now);
    } else if (peer.administrator) {
        parts_->administrators.on_link_up(link, peer.name);
    } else {
        parts_->on_client_link(now, link, peer);
    }
    parts_->advance(now);
}

void WiredSide::on_link_message(Instant now, LinkId link, ByteView message) {
    Parts& parts = *parts_;
    bool understood = true;
    if (const auto peer = parts.peer_links.find(link); peer != parts.peer_links.end()) {
        std::optional<wire::ToPeer> decoded = decode_message<wire::ToPeer>(message);
        if (!decoded && why_undecoded<wire::ToPeer>(message) == Undecoded::later_contents)
            parts.later_links.insert(link);
        understood = decoded && parts.on_peer_message(now, link, peer->second, *decoded);
    } else if (parts.administrators.has(link)) {
        understood = parts.administrators.on_bytes(now, link, message);
    } else {
        understood = parts.on_client_bytes(now, link, message);
    }
    // It may be a newer release's, so the link stays up.
    if (!understood) ++parts.counters.bad_messages;
    parts.advance(now);
}

void WiredSide::on_link_down(Instant now, LinkId link) {
    parts_->peer_links.erase(link);
    parts_->later_links.erase(link);
    parts_->lists.on_link_down(link);
    parts_->ring.on_link_down(now, link);
    parts_->clients.remove(now, link);
    parts_->administrators.on_link_down(link);
    parts_->grants.on_link_down(link);
    parts_->owners.on_link_down(link);
    parts_->mesh_peers.follow(now);
    parts_->advance(now);
}

void WiredSide::on_written(Instant now, const std::optional<std::string>& error) {
    parts_->log.on_written(now, error);
    parts_->lists.on_written();
    parts_->advance(now);
}

void WiredSide::on_read(Instant now, const std::vector<StoreEntry>& entries) {
    parts_->log.on_read(now, entries);
    parts_->advance(now);
}

void WiredSide::revoke(Instant now, const std::vector<std::string>& names) {
    parts_->revocations.revoke(now, names, folders_author);
    parts_->advance(now);
}

void WiredSide::record(Instant now, wire::AuditEvent event, const std::string& who, const std::string& detail) {
    AuditTrail& audit = parts_->audit;
    if (event == wire::AuditEvent::refusal) {
        audit.refuse(now, who, detail);
    } else {
        // All gateways tell of one restore in the same words.
        audit.record(now, event, who, {detail}, event == wire::AuditEvent::restore ? detail : audit.own_key());
    }
    parts_->advance(now);
}

void WiredSide::set_unsure(bool unsure) { parts_->revocations.set_unsure(unsure); }

bool WiredSide::is_unsure() const { return parts_->quorum.is_unsure(); }

wire::Revoked WiredSide::revoked() const {
    return {parts_->revocations.names(), parts_->quorum.has_answered() ? wire::Folder::own : parts_->config.folder};
}

void WiredSide::follow(Instant now, const Directory& given) {
    parts_->lists.on_folder(now, given);
    parts_->advance(now);
}

wire::Renewal WiredSide::follow(wire::FolderSecrets secrets) { return parts_->renewals.on_folder(std::move(secrets)); }

void WiredSide::close_disk(Instant now, bool restarts) {
    parts_->audit.close(now);
    parts_->carried.close(now);
    // Its peers may be closing their disks too. One that carries on counts as failed until those rows are written.
    parts_->carries_commands = restarts || parts_->log.health_as_keeper(now) == wire::DiskHealth::failed;
    if (!parts_->carries_commands) parts_->silent_controllers.close(now);
    parts_->boots.close();
    parts_->serial_blocks.save_all();
    parts_->checkpoints.close();
    parts_->stores.close();
    parts_->log.close();
    parts_->clients.begin_parting();
    for (const Clients::Client& client : parts_->clients.all()) parts_->send_pulse(now, client, parts_->obstacle(now));
    parts_->advance(now);
}

std::vector<wire::CarriedCommand> WiredSide::unsaved_commands() const { return parts_->carried.unsaved(); }

void WiredSide::keep_commands(Instant now, const std::vector<wire::CarriedCommand>& commands) {
    for (const wire::CarriedCommand& command : commands) parts_->carried.add_copy(now, command);
}

bool WiredSide::disk_closed() const { return parts_->log.closed(); }

bool WiredSide::drained() const { return parts_->replicator.idle() && parts_->clients.next_wakeup() == never; }

bool WiredSide::on_air() const { return parts_->boots.on_air(); }

PlantClock::Reckoning WiredSide::plant_time() const { return parts_->clock.reckoning(); }

Company WiredSide::company(Instant now) const {
    const std::vector<Ring::Member>& peers = parts_->ring.others();
    return {.has_radios = parts_->radios_lost_at == never,
            .can_store = why_not_ready(now, parts_->log, parts_->ring).empty(),
            .caught_up = parts_->stores.caught_up(),
            .peers = static_cast<std::uint64_t>(
                std::ranges::count_if(peers, [](const Ring::Member& peer) { return peer.link.has_value(); })),
            .controllers = parts_->clients.controllers(now).size()};
}

void WiredSide::take_over() { parts_->stores.take_over(); }

void WiredSide::resume(Instant now, bool serving, PlantClock::Reckoning plant_time) {
    parts_->boots.resume(now);
    parts_->clock.resume(plant_time);
    parts_->clients.expect_back(now);
    if (!serving) return;
    parts_->serving.resume();
    parts_->counters.serving = true;
    parts_->ports.mesh.set_serving(now, true);
}

void WiredSide::on_wakeup(Instant now) {
    parts_->scanner.on_wakeup(now);
    parts_->advance(now);
}

Instant WiredSide::next_wakeup() const {
    const Parts& parts = *parts_;
    return std::min({parts.tick_at, parts.replicator.next_wakeup(), parts.repair.next_wakeup(),
                     parts.clients.next_wakeup(), parts.owners.next_wakeup(), parts.scanner.next_wakeup(),
                     parts.log.next_wakeup()});
}

const GatewayCounters& WiredSide::counters() const { return parts_->counters; }

const Directory& WiredSide::directory() const { return parts_->directory.directory(); }

}  // namespace punctual

#include "gateway/cluster.hpp"

#include <algorithm>

#include "punctual/core/check.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/gateway/stored_messages.hpp"

namespace punctual::testing {
namespace {

Directory directory_of(std::size_t gateways) {
    Directory directory;
    for (std::size_t i = 0; i < gateways; ++i) {
        directory.devices.push_back({"GW-" + std::to_string(i), static_cast<Address>(i), Role::gateway});
    }
    const Address device{1000};
    directory.devices.push_back({"PT-1", device});
    for (const FlowId flow : {sensor, other_sensor, valve}) {
        const Direction direction = flow == valve ? Direction::down : Direction::up;
        directory.flows.push_back(
            {"flow " + std::to_string(number(flow)), "", {flow, device, direction, 1s, 50ms, 120ms, 0.95}});
    }
    return directory;
}

}  // namespace

void DiskImage::apply(const StoreWrite& write) {
    entries.erase(entries.lower_bound(write.trim_from), entries.lower_bound(write.trim_to));
    if (!write.entry.empty()) entries[end++] = write.entry;
    for (const auto& [name, bytes] : write.notes) notes[name] = bytes;
    std::erase_if(notes, [](const auto& note) { return note.second.empty(); });
}

std::vector<StoreEntry> Cluster::Node::read_now(const StoreRead& read) {
    if (real_store != nullptr) return real_store->read_now(read);
    std::vector<StoreEntry> found;
    for (auto entry = disk.entries.lower_bound(read.from); entry != disk.entries.lower_bound(read.to); ++entry) {
        found.push_back({entry->first, entry->second});
    }
    return found;
}

void Cluster::Node::write(StoreWrite write) {
    check(!writing, "one write at a time");
    writing = std::move(write);
    cluster.after(sync_time, *this, [this](WiredSide& logic, Instant at) {
        const StoreWrite done = std::exchange(writing, std::nullopt).value();
        if (disk_full) return logic.on_written(at, "the disk is full");
        disk.apply(done);
        if (real_store != nullptr) real_store->write(done);
        for_each_stored_message(
            done.entry, [&](FlowId, Serial serial, const Payload&) { cluster.synced_on_[serial].insert(index); });
        logic.on_written(at, std::nullopt);
    });
}

void Cluster::Node::read(const StoreRead& read) {
    ++reads;
    cluster.after(read_time, *this, [this, read](WiredSide& logic, Instant at) { logic.on_read(at, read_now(read)); });
}

Cluster::Cluster(std::size_t gateways, GatewayConfig config, Peer client)
    : directory(directory_of(gateways)), config_(std::move(config)), client_(std::move(client)) {
    for (std::size_t i = 0; i < gateways; ++i) nodes_.push_back(std::make_unique<Node>(*this, i));
    for (std::size_t i = 0; i < gateways; ++i) start(i);
    beat();
    run_for(500ms);
}

void Cluster::after(Duration delay, std::function<void()> action) { events_.emplace(now_ + delay, std::move(action)); }

void Cluster::after(Duration delay, Node& node, std::function<void(WiredSide&, Instant)> action) {
    after(delay, [this, &node, life = node.life, action = std::move(action)] {
        if (node.life == life) act(node.index, action);
    });
}

void Cluster::act(std::size_t gateway, const std::function<void(WiredSide&, Instant)>& action) {
    Node& node = *nodes_[gateway];
    if (!node.side) return;
    action(*node.side, node.now());
    const Instant due = std::max(node.side->next_wakeup(), node.now());
    if (due >= node.wakeup_at) return;
    node.wakeup_at = due;
    after(due - node.now(), node, [&node](WiredSide& logic, Instant at) {
        if (at < node.wakeup_at) return;
        node.wakeup_at = never;
        logic.on_wakeup(at);
        check(logic.next_wakeup() > at, "a wake-up does all that is due");
    });
}

void Cluster::run_for(Duration span) {
    const Instant end = now_ + span;
    while (!events_.empty() && events_.begin()->first <= end) {
        const auto event = events_.extract(events_.begin());
        now_ = event.key();
        event.mapped()();
    }
    now_ = end;
}

void Cluster::run_with_readings(Duration span, Duration period, FlowId flow) {
    for (const Instant end = now_ + span; now_ < end; run_for(period)) {
        for (const auto& node : nodes_) {
            if (node->side) hear(node->index, flow);
        }
    }
}

Serial Cluster::hear(std::size_t gateway, FlowId flow) {
    const Serial serial = heard.size();
    heard[serial] = now_;
    Payload payload;
    put_uint(payload, serial, 5);
    act(gateway, [&](WiredSide& logic, Instant at) { logic.on_arrival(at, {flow, serial, payload, at}); });
    return serial;
}

void Cluster::start(std::size_t gateway) {
    Node& node = *nodes_[gateway];
    GatewayConfig config = config_;
    config.address = static_cast<Address>(gateway);
    config.directory = std::make_shared<const Directory>(directory);
    config.first_start = node.life == 0;
    config.folder = node.folder;
    config.plant_has_run = node.plant_has_run;
    config.is_drill = node.is_drill;
    config.life = node.life = random_.bits();
    config.boot_count = node.boots++;
    node.epoch.reset();
    node.clock_offset = random_.between(-1000h, 1000h);
    node.wakeup_at = never;
    node.side = std::make_unique<WiredSide>(node.now(), config, WiredPorts{node, node, node, node, node});
    for (const auto& other : nodes_) {
        if (other->side && other->index != gateway) connect(gateway, other->index);
    }
    connect(gateway, client());
    clocks_[gateway] = PeerClock();
    std::vector<wire::StoreMark> marks;
    for (const auto& [index, mark] : known_lives) marks.push_back(mark.value());
    send(gateway, wire::Hello{1, client_.name, !client_.permit.may_command, marks, seen_earlier});
    send(gateway, clocks_[gateway].beat(now_));
}

void Cluster::restart_client() {
    for (const auto& [gateway, mark] : std::exchange(known_lives, {}))
        seen_earlier.marks.push_back({mark.value(), pulses[gateway].date.value_or(UtcTime{})});
}

void Cluster::stop(std::size_t gateway) {
    Node& node = *nodes_[gateway];
    run_for(10ms);
    act(gateway, [&](WiredSide& logic, Instant at) { logic.close_disk(at); });
    while (node.side && !node.side->disk_closed()) run_for(1ms);
    power_off(gateway);
}

void Cluster::remove(std::size_t gateway) {
    power_off(gateway);
    Directory next = directory;
    std::erase_if(next.devices, [&](const DeviceEntry& node) { return number(node.address) == gateway; });
    ++next.version;
    inherit_departures(next, directory);
    directory = next;
    for (const auto& node : nodes_)
        act(node->index, [&](WiredSide& logic, Instant at) { logic.follow(at, directory); });
}

bool Cluster::is_listed(std::size_t gateway) const {
    return std::ranges::count(directory.devices, static_cast<Address>(gateway), &DeviceEntry::address) > 0;
}

void Cluster::power_off(std::size_t gateway) {
    Node& node = *nodes_[gateway];
    if (node.writing && !node.disk_full) {
        node.writing->entry.resize(node.writing->entry.size() / 2);
        std::erase_if(node.writing->notes, [&](const auto& /*note*/) { return random_.chance(0.5); });
        node.disk.apply(*node.writing);
    }
    node.writing.reset();
    node.side.reset();
    node.serving = false;
    node.learnt.clear();
}

void Cluster::connect(std::size_t gateway, std::size_t other) {
    // As with TCP, the other end learns that its peer had died only now.
    if (const auto old = link_between(gateway, other)) {
        links_.erase(*old);
        if (other != client()) act(other, [&](WiredSide& logic, Instant at) { logic.on_link_down(at, *old); });
    }
    const auto link = static_cast<LinkId>(++last_link_);
    links_[link] = {gateway, other};
    const auto bring_up = [&](std::size_t here, std::size_t there) {
        const Peer peer = there == client() ? client_ : Peer{static_cast<Address>(there)};
        if (here != client()) act(here, [&](WiredSide& logic, Instant at) { logic.on_link_up(at, link, peer); });
    };
    bring_up(gateway, other);
    bring_up(other, gateway);
}

std::optional<LinkId> Cluster::link_between(std::size_t gateway, std::size_t other) const {
    for (const auto& [id, link] : links_) {
        if (std::minmax(link.first, link.second) == std::minmax(gateway, other)) return id;
    }
    return std::nullopt;
}

void Cluster::carry(std::size_t from, LinkId link, ByteView message) {
    check(message.size() <= max_wire_message_bytes, "a message fits the wire");
    const auto found = links_.find(link);
    if (found == links_.end()) return;
    const std::size_t to = found->second.first == from ? found->second.second : found->second.first;
    found->second.waiting.emplace_back(to, Buffer(message.begin(), message.end()));
    after(wire_delay, [this, link] { deliver_next(link); });
}

void Cluster::deliver_next(LinkId link) {
    const auto found = links_.find(link);
    if (found == links_.end() || found->second.waiting.empty()) return;
    Link& ends = found->second;
    if (cut_off_.contains(ends.first) != cut_off_.contains(ends.second)) return;
    const std::pair<std::size_t, Buffer> next = std::move(ends.waiting.front());
    ends.waiting.pop_front();
    if (next.first == client()) return on_client_message(ends.first, next.second);
    act(next.first, [&](WiredSide& logic, Instant at) { logic.on_link_message(at, link, next.second); });
}

void Cluster::partition(std::set<std::size_t> side) {
    cut_off_ = std::move(side);
    for (const auto& entry : links_) {
        for (std::size_t i = 0; i < entry.second.waiting.size(); ++i) {
            after(wire_delay, [this, link = entry.first] { deliver_next(link); });
        }
    }
}

void Cluster::send_bytes(std::size_t from, std::size_t to, ByteView bytes) {
    carry(from, link_between(from, to).value(), bytes);
}

void Cluster::send(std::size_t gateway, const wire::ToGateway& message) {
    Buffer bytes;
    send_bytes(client(), gateway, encode_message<wire::ToGateway>(bytes, message));
}

void Cluster::propose(std::size_t gateway, const Directory& lists) {
    send(gateway, wire::DirectoryUpdate{lists, nodes_[gateway]->mesh_directory.version});
}

void Cluster::beat() {
    for (const auto& [gateway, clock] : clocks_) {
        if (client_stopped) break;
        send(gateway, clock.beat(now_));
        if (after_client_beat) after_client_beat(gateway);
    }
    after(beat_period, [this] { beat(); });
}

void Cluster::on_client_message(std::size_t gateway, ByteView bytes) {
    wire::ToController message = decode_message<wire::ToController>(bytes).value();
    if (const auto* pulse = std::get_if<wire::Pulse>(&message)) {
        clocks_[gateway].on_beat(now_, pulse->beat);
        pulses[gateway] = *pulse;
        if (pulse->mark) known_lives[gateway] = pulse->mark;
        seen_earlier.largest_step = std::max(seen_earlier.largest_step, pulse->largest_step);
    } else if (const auto* evidence = std::get_if<wire::Evidence>(&message)) {
        for (const Arrival& arrival : evidence->arrivals) {
            handovers.push_back({arrival, now_, synced_on_[arrival.serial].size()});
        }
        proofs.insert(proofs.end(), evidence->proofs.begin(), evidence->proofs.end());
        routes.insert(routes.end(), evidence->routes.begin(), evidence->routes.end());
    } else {
        if (const auto* offer = std::get_if<wire::CheckpointsOffered>(&message))
            send(gateway, wire::CheckpointsWanted{offer->digests});
        received.emplace_back(gateway, std::move(message));
    }
}

wire::HistoryReply Cluster::ask(std::size_t gateway, const wire::HistoryRequest& request) {
    received.clear();
    send(gateway, request);
    for (const Instant end = now_ + 1min; now_ < end; run_for(1ms)) {
        for (const auto& [from, message] : received) {
            if (const auto* reply = std::get_if<wire::HistoryReply>(&message)) return *reply;
        }
    }
    throw std::runtime_error("the gateway did not answer");
}

wire::HistoryReply Cluster::history(std::size_t gateway, FlowId flow, std::uint32_t page) {
    wire::HistoryRequest request{1, flow, wire::RowKind::arrival, UtcTime{}, utc() + 24h, 0, page};
    wire::HistoryReply whole = ask(gateway, request);
    while (whole.more) {
        request.from_serial = whole.rows.back().serial + 1;
        const wire::HistoryReply next = ask(gateway, request);
        whole.rows.insert(whole.rows.end(), next.rows.begin(), next.rows.end());
        whole.more = next.more;
    }
    return whole;
}

std::set<Serial> Cluster::on_disk(std::size_t gateway) const {
    std::set<Serial> serials;
    for (const auto& [position, entry] : nodes_[gateway]->disk.entries) {
        for_each_stored_message(entry, [&](FlowId, Serial serial, const Payload&) { serials.insert(serial); });
    }
    return serials;
}

std::size_t Cluster::under_replicated() const {
    std::vector<int> copies(heard.size());
    for (const auto& node : nodes_) {
        if (!node->side) continue;
        for (const Serial serial : on_disk(node->index)) ++copies.at(serial);
    }
    return std::count_if(handovers.begin(), handovers.end(),
                         [&](const Handover& handover) { return copies.at(handover.arrival.serial) < 2; });
}

Duration Cluster::longest_delay() const {
    Duration longest{};
    for (const Handover& handover : handovers)
        longest = std::max(longest, handover.at - heard.at(handover.arrival.serial));
    return longest;
}

}  // namespace punctual::testing

#include "punctual/gateway/checkpoint_keeper.hpp"

#include <algorithm>

namespace punctual {

CheckpointKeeper::CheckpointKeeper(const GatewayConfig& config, const Notes& notes, const Neighbours& neighbours)
    : config_(config),
      gateway_(neighbours),
      kept_(checkpoint_notes, notes, gateway_.log),
      custodian_(config, gateway_.directory.directory(), notes, gateway_.log, gateway_.ring) {}

void CheckpointKeeper::on_directory(Instant now) {
    if (custodian_.set_directory(gateway_.directory.directory())) {
        kept_.save_all();
        gateway_.clients.share(now, custodian_.custody());
    }
    // A gateway that was not listed until now has been ignored, and may have ignored this one.
    for (const Ring::Member& member : gateway_.ring.others()) on_peer_link(member.address);
}

void CheckpointKeeper::tick() {
    custodian_.tick();
    kept_.save_some();
}

void CheckpointKeeper::close() { kept_.save_all(); }

void CheckpointKeeper::on_hello(Clients::Client& client) {
    client.lacks_checkpoints = false;
    for (auto& list : kept_.all()) gateway_.to_clients.send(client.link, wire::Checkpoints{std::move(list)});
    // A valve that was never admitted has no checkpoint, yet refuses any serial below those that it has had.
    for (auto& blocks : gateway_.serial_blocks.all()) {
        std::erase_if(blocks, [this](const wire::Checkpoint& block) {
            const FlowSpec* flow = gateway_.directory.find(block.flow);
            return flow == nullptr || flow->direction != Direction::down;
        });
        if (!blocks.empty()) gateway_.to_clients.send(client.link, wire::Checkpoints{std::move(blocks)});
    }
    gateway_.to_clients.send(client.link, custodian_.custody());
}

void CheckpointKeeper::on_heard(Clients::Client& client) {
    if (client.hello && client.lacks_checkpoints) on_hello(client);
}

void CheckpointKeeper::on_request(Instant now, Clients::Client& client, const wire::Checkpoints& news) {
    for (const wire::Checkpoint& checkpoint : news.checkpoints) {
        if (gateway_.directory.find(checkpoint.flow) != nullptr) kept_.keep(checkpoint);
    }
    gateway_.clients.share(now, news, client.link);
}

void CheckpointKeeper::on_request(Instant now, Clients::Client& client, const wire::CheckpointsKept& kept) {
    client.saving = true;
    if (gateway_.log.health_as_keeper(now) != wire::DiskHealth::failed) gateway_.to_clients.send(client.link, kept);
}

void CheckpointKeeper::on_request(Instant /*now*/, Clients::Client& client, const wire::CheckpointsWithheld& /*word*/) {
    client.saving = false;
}

void CheckpointKeeper::on_peer_link(Address peer) {
    for (auto& list : kept_.all()) {
        if (!list.empty()) gateway_.ring.send(peer, wire::Checkpoints{std::move(list)});
    }
    std::visit([&](const auto& word) { gateway_.ring.send(peer, word); }, custodian_.word());
}

void CheckpointKeeper::on_boot_counts(Instant now, const wire::BootCounts& news) {
    const auto earlier = [this](const wire::BootCount& boot) {
        return boot.node == config_.address && boot.life != config_.life;
    };
    if (std::ranges::any_of(news.counts, earlier) && custodian_.on_earlier_life()) tell_custody(now);
    custodian_.on_met();
}

void CheckpointKeeper::on_peer(Instant now, Address /*peer*/, wire::Checkpoints& theirs) {
    std::erase_if(theirs.checkpoints, [this](const wire::Checkpoint& each) { return !kept_.keep_if_later(each); });
    if (!theirs.checkpoints.empty()) gateway_.clients.share(now, theirs);
}

void CheckpointKeeper::on_peer(Instant now, Address peer, const Custodian::Word& theirs) {
    if (!custodian_.on_told(peer, theirs, gateway_.directory.directory())) return;
    // The disk must not call itself whole before it has them.
    kept_.save_all();
    tell_custody(now);
}

bool CheckpointKeeper::whole() const {
    const Custodian::Word word = custodian_.word();
    const auto* custody = std::get_if<wire::Custody>(&word);
    return custody != nullptr && custody->whole;
}

void CheckpointKeeper::tell_custody(Instant now) {
    for (const Ring::Member& member : gateway_.ring.others()) on_peer_link(member.address);
    gateway_.clients.share(now, custodian_.custody());
}

}  // namespace punctual

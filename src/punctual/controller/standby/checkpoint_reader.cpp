#include "punctual/controller/standby/checkpoint_reader.hpp"

#include "punctual/wire/checkpoint_digest.hpp"

namespace punctual::control {
namespace {

// The lists of four seconds, from ten controllers at their fastest. One that is forgotten is only fetched again.
constexpr std::size_t most_remembered = 4096;

}  // namespace

void CheckpointReader::on_checkpoints(const wire::Checkpoints& list) {
    const Digest digest = wire::digest_of(list);
    if (!taken_.insert(digest).second) return;
    taken_in_order_.push_back(digest);
    if (taken_in_order_.size() > most_remembered) {
        taken_.erase(taken_in_order_.front());
        taken_in_order_.pop_front();
    }
    for (const wire::Checkpoint& checkpoint : list.checkpoints) flows_.on_checkpoint(checkpoint);
    requests_.erase(digest);
    for (auto& [link, awaited] : awaited_) {
        GatewayLink* from = awaited.empty() ? nullptr : around_.gateways.find(link);
        if (from == nullptr) continue;
        for (Awaited& each : awaited) {
            if (each.digest == digest) each.digest.reset();
        }
        take_steps(*from);
    }
}

void CheckpointReader::on_offer(GatewayLink& from, const wire::CheckpointsOffered& offer) {
    std::deque<Awaited>& awaited = awaited_[from.link];
    if (offer.all) {
        // The gateway has dropped its earlier offers, so the steps that waited for those wait for this one.
        for (Awaited& each : awaited) each.digest.reset();
        std::erase_if(requests_, [&](const auto& request) { return request.second.link == from.link; });
    }
    std::vector<Awaited> lacking;
    for (const Digest digest : offer.digests) {
        if (!taken_.contains(digest)) lacking.push_back({digest});
    }
    awaited.insert(offer.all ? awaited.begin() : awaited.end(), lacking.begin(), lacking.end());
    ask(from.link, awaited);
    take_steps(from);
}

void CheckpointReader::on_custody(GatewayLink& from, const wire::Custody& custody) {
    after_offers(from, [this, custody](GatewayLink& gateway) {
        gateway.gave_checkpoints = true;
        const bool had_read = around_.gateways.on_custody(around_.now, gateway, custody);
        flows_.on_loss(custody.loss, had_read);
        // It may have come back without its disk, or taken this controller for stopped.
        flows_.save_all();
        if (custody.loss.count > 0 || around_.gateways.has_read_past() != had_read) flows_.review_all();
    });
}

void CheckpointReader::after_offers(GatewayLink& from, std::function<void(GatewayLink&)> step) {
    if (!from.owes_checkpoints) return step(from);
    awaited_.at(from.link).back().steps.push_back(std::move(step));
}

void CheckpointReader::ask_again() {
    const auto is_gone = [this](LinkId link) { return around_.gateways.find(link) == nullptr; };
    std::erase_if(awaited_, [&](const auto& each) { return is_gone(each.first); });
    const Instant overdue = around_.now - beat_period - 2 * around_.gateways.long_wire();
    std::erase_if(requests_, [&](const auto& each) { return is_gone(each.second.link) || each.second.at < overdue; });
    for (auto& [link, awaited] : awaited_) ask(link, awaited);
}

void CheckpointReader::ask(LinkId link, std::deque<Awaited>& awaited) {
    wire::CheckpointsWanted wanted;
    for (Awaited& each : awaited) {
        if (each.asked || !each.digest) continue;
        each.asked = requests_.try_emplace(*each.digest, Request{link, around_.now}).second;
        if (each.asked) wanted.digests.push_back(*each.digest);
    }
    if (!wanted.digests.empty()) around_.gateways.send(link, wanted);
}

void CheckpointReader::take_steps(GatewayLink& from) {
    std::deque<Awaited>& awaited = awaited_.at(from.link);
    from.owes_checkpoints = !awaited.empty();
    while (!awaited.empty() && !awaited.front().digest) {
        const Awaited first = std::move(awaited.front());
        awaited.pop_front();
        from.owes_checkpoints = !awaited.empty();
        for (const auto& step : first.steps) step(from);
    }
}

}  // namespace punctual::control

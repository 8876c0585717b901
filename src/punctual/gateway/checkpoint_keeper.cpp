#include "punctual/gateway/checkpoint_keeper.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* terms_note = "valve-terms";

bool observes(const Clients::Client& client) { return client.hello && client.hello->observer; }

}  // namespace

CheckpointKeeper::CheckpointKeeper(const GatewayConfig& config, const Notes& notes, const Neighbours& neighbours)
    : config_(config),
      gateway_(neighbours),
      store_(notes, gateway_.log),
      custodian_(config.address, notes, store_.was_damaged() || is_damaged_note(notes, terms_note),
                 {gateway_.log, gateway_.ring, gateway_.stores, gateway_.directory}) {
    if (is_damaged_note(notes, terms_note)) gateway_.log.set_note(terms_note, {});
    gateway_.owners.load(find_note<wire::HighestTerms>(notes, terms_note).value_or(wire::HighestTerms{}));
}

void CheckpointKeeper::on_directory(Instant now) {
    merged_at_.reset();
    custodian_.set_directory(gateway_.directory.directory());
    if (review_custody(now)) return;
    // A gateway that was not listed until now may have ignored this one.
    for (const Ring::Member& member : gateway_.ring.others()) tell_custody(member.address);
}

void CheckpointKeeper::tick() {
    std::erase_if(feeds_, [this](const auto& feed) { return gateway_.clients.find(feed.first) == nullptr; });
    store_.tick();
}

void CheckpointKeeper::advance(Instant now) {
    review_custody(now);
    merged_at_ = custodian_.has_merged() ? std::optional(merged_at_.value_or(store_.mark())) : std::nullopt;
    store_.advance();
    advance_owners(now);
    // The disk must not call itself whole before it has the checkpoints that make it so.
    if (save_custody_at_ && has_synced(*save_custody_at_)) {
        save_custody_at_.reset();
        custodian_.save();
    }
    for (; !unconfirmed_.empty() && store_.has_synced(unconfirmed_.front().mark); unconfirmed_.pop_front()) {
        const Unconfirmed& synced = unconfirmed_.front();
        if (const auto feed = feeds_.find(synced.link); feed != feeds_.end()) feed->second.offer();
        gateway_.to_clients.send(synced.link, synced.answer);
    }
}

void CheckpointKeeper::advance_owners(Instant now) {
    OwnerBook& owners = gateway_.owners;
    if (owners.is_saving() && gateway_.log.has_saved(terms_note)) owners.on_saved();
    owners.advance(now, whole() && gateway_.log.health_as_keeper(now) != wire::DiskHealth::failed);
    if (const auto terms = owners.take_unsaved()) gateway_.log.set_note(terms_note, to_note(*terms));
}

void CheckpointKeeper::close() { store_.append(); }

void CheckpointKeeper::on_hello(Instant now, const Clients::Client& client) {
    std::vector<CheckpointFeed::List> all;
    // These may be the older, so they come first, and the count in a controller's checkpoint ages them.
    if (const auto shelf = shelves_.find(client.peer.name); shelf != shelves_.end() && observes(client)) {
        for (const wire::Checkpoints& list : shelf->second.all(now)) all.push_back(CheckpointList::of(list));
    }
    for (auto& list : store_.kept().all()) all.push_back(CheckpointList::of({std::move(list)}));
    // A valve that was never admitted has no checkpoint, yet refuses any serial below those that it has had.
    for (auto& blocks : gateway_.serial_blocks.all()) {
        std::erase_if(blocks, [this](const wire::Checkpoint& block) {
            const FlowSpec* flow = gateway_.directory.find(block.flow);
            return flow == nullptr || flow->direction != Direction::down;
        });
        if (!blocks.empty()) all.push_back(CheckpointList::of({std::move(blocks)}));
    }
    feeds_.try_emplace(client.link, gateway_.to_clients, client.link).first->second.restart(now, all);
    gateway_.to_clients.send(client.link, custodian_.custody());
}

void CheckpointKeeper::on_heard(Instant now, const Clients::Client& client) {
    if (const CheckpointFeed* feed = feed_of(client); feed != nullptr && feed->interrupted()) on_hello(now, client);
}

void CheckpointKeeper::before_pulse(Instant now, const Clients::Client& client) {
    CheckpointFeed* feed = feed_of(client);
    if (feed == nullptr) return;
    feed->offer();
    feed->drop_old_offers(now);
}

CheckpointFeed* CheckpointKeeper::feed_of(const Clients::Client& client) {
    const auto found = feeds_.find(client.link);
    return client.hello && found != feeds_.end() ? &found->second : nullptr;
}

void CheckpointKeeper::on_request(Instant now, Clients::Client& client, const wire::CheckpointsWanted& wanted) {
    if (CheckpointFeed* feed = feed_of(client); feed != nullptr && !feed->serve(wanted)) on_hello(now, client);
}

void CheckpointKeeper::on_request(Instant now, Clients::Client& client, const wire::Checkpoints& news) {
    if (observes(client)) return shelve(now, client.peer.name, client.hello.value().controller, news);
    for (const wire::Checkpoint& checkpoint : news.checkpoints) {
        if (gateway_.directory.find(checkpoint.flow) != nullptr) store_.keep(checkpoint);
    }
    pass_on(now, news, client.link);
}

void CheckpointKeeper::shelve(Instant now, const std::string& credential, std::uint64_t observer,
                              const wire::Checkpoints& news) {
    for (const wire::Checkpoint& checkpoint : news.checkpoints) {
        const FlowSpec* flow = gateway_.directory.find(checkpoint.flow);
        if (flow == nullptr || flow->direction != Direction::up) continue;
        // By then its misses have left the window, which serials alone can't show for good.
        shelves_[credential].keep(observer, checkpoint, now + window_messages * flow->period);
    }
}

void CheckpointKeeper::on_request(Instant now, Clients::Client& client, const wire::CheckpointsKept& kept) {
    if (observes(client)) return gateway_.to_clients.send(client.link, kept);
    client.saving = true;
    if (gateway_.log.health_as_keeper(now) != wire::DiskHealth::failed)
        unconfirmed_.push_back({client.link, kept, store_.mark()});
}

void CheckpointKeeper::on_request(Instant /*now*/, Clients::Client& client, const wire::CheckpointsWithheld& /*word*/) {
    client.saving = false;
}

void CheckpointKeeper::on_peer_link(Address peer) {
    requests_.erase(peer);
    tell_custody(peer);
}

void CheckpointKeeper::on_peer(Instant now, Address /*peer*/, wire::Checkpoints& theirs) {
    std::erase_if(theirs.checkpoints, [this](const wire::Checkpoint& each) { return !store_.keep_if_later(each); });
    if (!theirs.checkpoints.empty()) pass_on(now, theirs);
}

void CheckpointKeeper::on_peer(Instant now, Address peer, const wire::PeerCustody& theirs) {
    custodian_.on_word(peer, theirs);
    const bool asks_anew = std::exchange(requests_[peer], theirs.asks) != theirs.asks && theirs.asks != 0;
    if (!review_custody(now) && asks_anew) tell_custody(peer);
}

void CheckpointKeeper::on_peer(Instant /*now*/, Address /*peer*/, const wire::HighestTerms& theirs) {
    gateway_.owners.merge(theirs);
}

void CheckpointKeeper::pass_on(Instant now, const wire::Checkpoints& news, std::optional<LinkId> from) {
    if (feeds_.size() == (from ? feeds_.count(*from) : 0)) return;
    const CheckpointFeed::List list = CheckpointList::of(news);
    const bool relays = is_relay_of(list->digest);
    for_each_listener(now, [&](LinkId link, CheckpointFeed& feed) {
        if (link != from) relays ? feed.push(list) : feed.add(now, list);
    });
}

bool CheckpointKeeper::is_relay_of(wire::CheckpointDigest digest) const {
    // Gateways that differ on who is linked make no relay or two, which costs only a request or a copy.
    std::size_t linked = 1;
    std::size_t rank = 0;
    for (const Ring::Member& member : gateway_.ring.others()) {
        linked += member.link ? 1 : 0;
        rank += member.link && member.address < config_.address ? 1 : 0;
    }
    return digest % linked == rank;
}

void CheckpointKeeper::for_each_listener(Instant now, const std::function<void(LinkId, CheckpointFeed&)>& visit) {
    for (const Clients::Client& client : gateway_.clients.all()) {
        CheckpointFeed* feed = feed_of(client);
        if (feed == nullptr) continue;
        if (!client.listens(now)) feed->interrupt();
        if (!feed->interrupted()) visit(client.link, *feed);
    }
}

bool CheckpointKeeper::review_custody(Instant now) {
    custodian_.review();
    if (std::exchange(told_clients_, custodian_.custody()) != custodian_.custody()) {
        for_each_listener(now, [&](LinkId link, CheckpointFeed& feed) {
            feed.offer();
            gateway_.to_clients.send(link, told_clients_);
        });
    }
    const std::pair word{custodian_.word(), custodian_.is_unproven_founder()};
    if (std::exchange(told_peers_, word) == word) return false;
    save_custody_at_ = store_.mark();
    for (const Ring::Member& member : gateway_.ring.others()) tell_custody(member.address);
    return true;
}

void CheckpointKeeper::tell_custody(Address peer) {
    wire::PeerCustody word = custodian_.word();
    if (!custodian_.is_unproven_founder()) word.answers = requests_[peer];
    if (word.answers != 0) {
        for (auto& list : store_.kept().all()) gateway_.ring.send(peer, wire::Checkpoints{std::move(list)});
        gateway_.ring.send(peer, gateway_.owners.highest_terms());
    }
    gateway_.ring.send(peer, word);
}

}  // namespace punctual

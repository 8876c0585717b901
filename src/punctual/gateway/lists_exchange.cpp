#include "punctual/gateway/lists_exchange.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/gateway/administrators.hpp"
#include "punctual/gateway/change_lines.hpp"
#include "punctual/wire/list_rules.hpp"

namespace punctual {
namespace {

/// After this, another peer is asked. Shorter would fetch a large directory twice on a busy machine.
constexpr Duration fetch_patience = 2s;

}  // namespace

void ListsExchange::on_link_up(LinkId link, Address peer) {
    std::erase_if(peers_, [&](const auto& known) { return known.second.address == peer; });
    peers_[link] = {peer};
    const DirectoryKeeper& directory = gateway_.directory;
    gateway_.directory.on_link_up(peer);
    gateway_.to_peers.send(link, directory.stamp());
    gateway_.to_peers.send(link, saved());
    // A peer that began from its files lacks these, whatever its version.
    if (!directory.directory().past.deadlines.empty())
        gateway_.to_peers.send(link, wire::DirectoryUpdate{directory.directory()});
}

void ListsExchange::on_peer(Instant now, LinkId link, const wire::DirectoryStamp& theirs) {
    // That peer has taken the same from its own folder, so there is nothing to wait for or to fetch.
    if (gateway_.directory.offers(theirs) && gateway_.directory.follow_folder(now)) gateway_.on_change(now);
    if (theirs < gateway_.directory.stamp())
        gateway_.to_peers.send(link, wire::DirectoryUpdate{gateway_.directory.directory()});
    peers_.at(link).in_force = theirs;
    is_behind_ = is_behind_ || theirs > gateway_.directory.stamp();
}

void ListsExchange::on_peer(Instant now, LinkId link, const wire::DirectoryUpdate& update) {
    PeerLists& peer = peers_.at(link);
    peer.in_force = {};
    peer.has_winner = false;
    if (link == asked_) asked_at_ = Instant::min();
    DirectoryKeeper& directory = gateway_.directory;
    const wire::DirectoryStamp theirs = stamp_of(update.directory);
    const wire::DirectoryStamp own = directory.stamp();
    if (directory.is_tentative() && wins(theirs) && directory.give_way_to(update.directory)) {
        gateway_.audit.record(now, wire::AuditEvent::change, "gateways",
                              {fmt::format("version {}: of two changes at once, one is undone", own.version)},
                              fmt::format("undone {} {}", own.version, own.checksum));
        gateway_.on_change(now);
        return confirm();
    }
    // Two changes have been made at once, perhaps with the same new numbers. One of them will give way.
    const bool is_open = directory.is_tentative() || peer.saved.tentative || peer.saved.stamp != theirs;
    if (is_open && theirs.version == directory.stamp().version && theirs != directory.stamp() && !wins(theirs)) return;
    if ((!is_open || wins(theirs)) && directory.finds_clash(peer.address, update.directory))
        gateway_.to_peers.send(link, wire::DirectoryUpdate{directory.directory()});
    adopt(now, update.directory);
}

void ListsExchange::on_peer(Instant /*now*/, LinkId link, const wire::DirectorySaved& saved) {
    peers_.at(link).saved = saved;
    confirm();
    for (auto& [each, peer] : peers_) {
        peer.has_winner = wins(peer.saved.stamp);
        is_behind_ = is_behind_ || peer.has_winner;
    }
}

wire::DirectorySaved ListsExchange::saved() const {
    return {gateway_.directory.saved_stamp(), gateway_.directory.is_tentative()};
}

void ListsExchange::tell_saved() {
    for (const auto& [link, peer] : peers_) gateway_.to_peers.send(link, saved());
}

const wire::DirectorySaved* ListsExchange::saved_by(Address gateway) const {
    const auto found = std::ranges::find(peers_, gateway, [](const auto& peer) { return peer.second.address; });
    return found != peers_.end() ? &found->second.saved : nullptr;
}

// Saving lists is a gateway's one vote for their version. It takes that back only if they can't have a majority.
bool ListsExchange::wins(const wire::DirectoryStamp& rival) const {
    const wire::DirectoryStamp& own = gateway_.directory.stamp();
    if (rival == own || rival.version < own.version) return false;
    const bool is_confirmed = std::ranges::any_of(
        peers_, [&](const auto& peer) { return peer.second.saved.stamp == rival && !peer.second.saved.tentative; });
    // Both can be confirmed only if disks or folders have been put back.
    if (!gateway_.directory.is_tentative()) return is_confirmed && rival > own;
    const auto votes_against = [&](Address gateway) {
        const wire::DirectorySaved* vote = saved_by(gateway);
        return vote != nullptr && vote->stamp.version == own.version && vote->stamp != own;
    };
    return is_confirmed || (rival > own && gateway_.ring.quorum().meets_every_majority(votes_against));
}

void ListsExchange::record(Instant now, const std::string& author, const Directory& before) {
    const Directory& after = gateway_.directory.directory();
    if (after.version == before.version && same_lists(after, before)) return;
    gateway_.audit.record(now, wire::AuditEvent::change, author, change_lines(before, after),
                          fmt::format("{} {}", after.version, gateway_.directory.stamp().checksum));
}

bool ListsExchange::originate(Instant now, const std::optional<std::string>& author,
                              const std::function<bool()>& change) {
    const std::shared_ptr<const Directory> before = gateway_.directory.shared();
    if (!change()) return false;
    record(now, author.value_or(gateway_.author_of_folder()), *before);
    gateway_.on_change(now);
    return true;
}

void ListsExchange::on_start(Instant now) {
    if (const auto before = gateway_.directory.take_replaced()) record(now, folders_author, *before);
}

void ListsExchange::on_folder(Instant now, const Directory& given) {
    originate(now, std::nullopt, [&] { return gateway_.directory.offer(now, given); });
    if (gateway_.directory.has_offer()) gateway_.quorum.poll(now);
}

void ListsExchange::on_proposal(Instant now, const wire::DirectoryUpdate& proposed, const std::string& author) {
    if (proposal_ || proposed.directory.version <= gateway_.directory.stamp().version) return;
    proposal_ = {proposed, now, author};
    gateway_.quorum.poll(now);
}

void ListsExchange::take_change(Instant now, const Directory& newer, const std::string& author) {
    if (const std::string flaw = flaw_in(newer, gateway_.directory.directory()); !flaw.empty())
        return gateway_.audit.refuse(now, author, "its change of the plant breaks a rule: " + flaw);
    if (originate(now, author, [&] { return gateway_.directory.adopt(newer); })) confirm();
}

void ListsExchange::adopt(Instant now, const Directory& newer) {
    if (!gateway_.directory.adopt(newer)) return;
    gateway_.on_change(now);
    // This disk may have failed, and the others may have said already that they have it.
    confirm();
}

void ListsExchange::on_written() {
    if (!gateway_.directory.note_saving()) return;
    tell_saved();
    confirm();
}

void ListsExchange::advance(Instant now) {
    // Its controller may have given up, or have stopped.
    if (proposal_ && proposal_->since < now - ReadQuorum::lease) proposal_.reset();
    is_behind_ = is_behind_ && fetch_newer(now);
    if (is_behind_ || (!proposal_ && !gateway_.directory.has_offer())) return;
    gateway_.quorum.renew(now);
    const Instant current_to = gateway_.quorum.current_to(now);
    originate(now, std::nullopt, [&] { return gateway_.directory.follow_folder(current_to); });
    if (!proposal_ || current_to < proposal_->since || !gateway_.quorum.majority_answered(proposal_->since)) return;
    auto [update, since, author] = *std::exchange(proposal_, std::nullopt);
    auto& [proposed, made_from] = update;
    if (made_from != gateway_.directory.stamp().version) return;
    // Only `apply` changes gateways or channels. A proposal from before its last change would undo that.
    const Directory& in_force = gateway_.directory.directory();
    if (proposed.version <= in_force.version || !same_gateways(proposed, in_force) || proposed.band != in_force.band)
        return;
    // Lists that skipped a version would outrank its confirmed ones, even from a single disk.
    proposed.version = in_force.version + 1;
    proposed.membership = in_force.membership;
    proposed.past.departures = in_force.past.departures;
    take_change(now, proposed, author);
}

bool ListsExchange::fetch_newer(Instant now) {
    const auto is_ahead = [this](const auto& peer) {
        return peer.second.has_winner || peer.second.in_force > gateway_.directory.stamp();
    };
    auto next = std::find_if(peers_.upper_bound(asked_), peers_.end(), is_ahead);
    if (next == peers_.end()) next = std::ranges::find_if(peers_, is_ahead);
    if (next == peers_.end()) return false;
    if (peers_.contains(asked_) && asked_at_ > now - fetch_patience) return true;
    asked_ = next->first;
    asked_at_ = now;
    // A peer answers any stamp below its own.
    gateway_.to_peers.send(asked_, next->second.has_winner ? wire::DirectoryStamp{} : gateway_.directory.stamp());
    return true;
}

void ListsExchange::confirm() {
    DirectoryKeeper& directory = gateway_.directory;
    if (directory.is_confirmed()) return;
    const auto has_saved = [&](Address gateway) {
        if (gateway == gateway_.ring.self()) return directory.saved_stamp() == directory.stamp();
        const wire::DirectorySaved* theirs = saved_by(gateway);
        return theirs != nullptr && theirs->stamp == directory.stamp();
    };
    if (!gateway_.ring.quorum().is_majority(has_saved)) return;
    directory.confirm();
    tell_saved();
    gateway_.clients.tell_all(directory.for_clients());
}

}  // namespace punctual

#include "punctual/gateway/custodian.hpp"

#include <set>

#include "punctual/migration/store_notes.hpp"

namespace punctual {
namespace {

constexpr const char* custody_note = "checkpoint-custody";

}  // namespace

Custodian::Custodian(Address address, const Notes& notes, bool checkpoints_damaged, const Neighbours& neighbours)
    : address_(address), gateway_(neighbours) {
    if (notes.contains(custody_note)) {
        kept_ = find_note<Kept>(notes, custody_note).value_or(Kept{.damaged = true});
    } else if (const std::optional<CustodyOfVersion2> old = custody_of_version_2(notes)) {
        kept_ = {{}, !old->custody.whole, old->merged, old->custody.loss};
    }
    if (!checkpoints_damaged) return;
    kept_.refilled.reset();
    kept_.damaged = true;
    save();
}

void Custodian::save() { gateway_.log.set_note(custody_note, to_note(kept_)); }

bool Custodian::is_whole() const {
    return kept_.refilled == gateway_.stores.id() || (gateway_.stores.born_whole() && !kept_.damaged);
}

wire::PeerCustody Custodian::word() const {
    return {.store = gateway_.stores.id(),
            .whole = is_whole(),
            .merged = kept_.merged,
            .loss = kept_.loss,
            .asks = custody().whole && !gateway_.ring.quorum().is_joint() ? 0 : request_,
            .damaged = kept_.damaged,
            .joint_lists = joint_lists()};
}

std::uint64_t Custodian::joint_lists() const {
    const DirectoryKeeper& lists = gateway_.directory;
    return gateway_.ring.quorum().is_joint() && lists.is_announced() ? lists.stamp().version : 0;
}

// A controller gets a gateway's lists before any later confirmation of that gateway's. So what the gateway confirmed to
// a controller with earlier lists, it had before it answered here.
bool Custodian::has_merged() const {
    return joint_lists() != 0 && custody().whole && gateway_.ring.quorum().meets_every_majority([&](Address gateway) {
        const wire::PeerCustody* answer = answer_of(gateway);
        return gateway == address_ || (answer != nullptr && answer->whole && answer->joint_lists == joint_lists());
    });
}

void Custodian::set_directory(const Directory& directory) {
    departures_ = replacements_ = 0;
    for (const Departure& gone : directory.past.departures) {
        departures_ += gone.count - gone.replaced;
        replacements_ += gone.replaced;
    }
    for (const FlowEntry& flow : directory.flows) flows_ = std::max<std::uint32_t>(flows_, number(flow.spec.id) + 1U);
    first_added_ = directory.past.named_from.value_or(broadcast);
    ++request_;
}

void Custodian::on_word(Address peer, const wire::PeerCustody& theirs) {
    words_[peer] = theirs;
    heard_loss_ = std::max(heard_loss_, theirs.loss);
}

void Custodian::review() {
    const std::pair store{gateway_.stores.id(), gateway_.stores.born_whole()};
    if (std::exchange(store_, store) != store) ++request_;
    if (is_unproven_founder()) {
        std::set<Address> met;
        for (const wire::StoreRecord& each : gateway_.stores.table().stores) met.insert(each.address);
        met_majority_ = met.size() >= majority_of(gateway_.ring.quorum().voters().size());
    }
    if (!custody().whole && !is_unproven_founder()) judge_answers();
    if (custody().whole) kept_.loss = std::max(kept_.loss, heard_loss_);
}

const wire::PeerCustody* Custodian::answer_of(Address peer) const {
    const auto word = words_.find(peer);
    if (word == words_.end() || word->second.answers != request_) return nullptr;
    // Otherwise the peer has yet to learn that its store is gone or had a predecessor, or this table is behind.
    std::vector<wire::StoreId> live;
    for (const wire::StoreRecord& each : gateway_.stores.table().stores) {
        if (each.address == peer && !each.gone) live.push_back(each.id);
    }
    return live == std::vector{word->second.store} ? &word->second : nullptr;
}

bool Custodian::is_newcomer(Address gateway, const wire::PeerCustody& its_word) const {
    if (its_word.whole || its_word.damaged) return false;
    bool has_joined = gateway >= first_added_;
    int stores_since = 0;
    for (const wire::StoreRecord& store : gateway_.stores.table().stores) {
        if (store.address != gateway) continue;
        // A store that left the list is counted among the departures.
        const bool left = store.gone && store.gone->unlisted;
        has_joined = has_joined || left;
        stores_since += left ? 0 : 1;
    }
    return has_joined && stores_since == 1;
}

void Custodian::judge_answers() {
    const Quorum& quorum = gateway_.ring.quorum();
    const wire::PeerCustody own = word();
    std::set<Address> whole;
    std::size_t answered = 0;
    std::size_t newcomers = 0;
    std::uint32_t most_merged = 0;
    bool any_unmerged = own.whole;
    for (const Address gateway : quorum.voters()) {
        const wire::PeerCustody* answer = gateway == address_ ? &own : answer_of(gateway);
        if (answer == nullptr) continue;
        ++answered;
        newcomers += is_newcomer(gateway, *answer) ? 1 : 0;
        if (!answer->whole) continue;
        whole.insert(gateway);
        most_merged = std::max(most_merged, answer->merged);
        any_unmerged = any_unmerged || answer->merged < departures_;
    }
    const bool meets_joint_quorum =
        !quorum.is_joint() || quorum.meets_every_majority([&](Address gateway) { return whole.contains(gateway); });
    const auto enough_of = [&](std::size_t listed) {
        return meets_joint_quorum && whole.size() >= read_quorum_of(listed);
    };
    // The majorities to meet are those of the list before the departures that no disk has made up for.
    const std::size_t left = any_unmerged ? departures_ - std::min(most_merged, departures_ - 1) : 0;
    const std::size_t listed = quorum.voters().size() + left;
    if (!enough_of(listed)) {
        if (answered < quorum.voters().size()) return;
        // A newcomer has lost nothing, but one that took another's place lacks what that one had.
        const std::size_t added = newcomers - std::min<std::size_t>(newcomers, replacements_);
        kept_.loss = std::max(kept_.loss, heard_loss_);
        if (whole.empty() || !enough_of(listed - added))
            kept_.loss = {kept_.loss.count + 1, std::max(kept_.loss.flows, flows_)};
    }
    if (!is_whole()) kept_.refilled = gateway_.stores.id();
    kept_.merged = std::max(kept_.merged, departures_);
}

}  // namespace punctual

#include "punctual/swarm/rollback_witnesses.hpp"

#include <algorithm>
#include <utility>

#include "punctual/controller/controller.hpp"

namespace punctual::swarm {
namespace {

/// A longer silence ends a contact.
constexpr Duration longest_silence = 1s;

std::optional<std::size_t> party(const Peer& peer) {
    if (peer.gateway) return number(*peer.gateway);
    if (peer.name == ControllerConfig{}.name) return RollbackWitnesses::primary;
    if (peer.name == "standby") return RollbackWitnesses::standby;
    return std::nullopt;
}

}  // namespace

void RollbackWitnesses::on_wire_message(TrueTime now, const Peer& from, const Peer& to,
                                        std::vector<std::uint8_t>& /*message*/) {
    const auto speaker = party(from);
    const auto hearer = party(to);
    if (!speaker || !hearer) return;
    Contact& contact = contacts_[*hearer][*speaker];
    if (contact.last < now - longest_silence) contact.since = now;
    contact.last = now;
    if (now - time_to_learn >= contact.since) contact.learned = now - time_to_learn;
    if (*hearer >= primary) contact.kept = contact.learned;
}

void RollbackWitnesses::on_synced(TrueTime now, std::size_t gateway, ByteView /*entry*/) {
    syncs_[gateway].push_back(now);
    for (auto& [speaker, contact] : contacts_[gateway])
        contact.kept = std::exchange(contact.being_written, contact.learned);
}

void RollbackWitnesses::rolled_back(TrueTime now, std::size_t gateway, TrueTime back_to, std::set<Row> lost) {
    forget(gateway);
    Rollback rollback{now, gateway, std::move(lost)};
    const auto later_state = std::ranges::upper_bound(syncs_[gateway], back_to);
    if (later_state == syncs_[gateway].end()) return;
    for (auto& [hearer, contacts] : contacts_) {
        if (contacts[gateway].kept >= *later_state) rollback.witnesses.insert(hearer);
    }
    rollbacks_.push_back(std::move(rollback));
}

void RollbackWitnesses::forget(std::size_t witness) {
    for (Rollback& rollback : rollbacks_) {
        if (rollback.witnesses.erase(witness) > 0 && contacts_[rollback.gateway][witness].kept > rollback.at)
            rollback.told = true;
    }
    contacts_.erase(witness);
}

// A gateway that has restarted waits for its peers, but can't know of a controller that it does not hear.
bool RollbackWitnesses::is_witnessed(const Rollback& rollback) const {
    const auto hearer = contacts_.find(rollback.gateway);
    return rollback.told || std::ranges::any_of(rollback.witnesses, [&](std::size_t witness) {
               return witness < primary || (hearer != contacts_.end() && hearer->second.contains(witness) &&
                                            hearer->second.at(witness).learned > rollback.at);
           });
}

bool RollbackWitnesses::lost_unwitnessed(const Row& row) const {
    return std::ranges::any_of(rollbacks_,
                               [&](const Rollback& one) { return one.lost.contains(row) && !is_witnessed(one); });
}

}  // namespace punctual::swarm

#include "punctual/gateway/renewals.hpp"

namespace punctual {
namespace {

/// A peer ignores the keys while either end's lists lack the other, so they are repeated.
constexpr Duration repeat_gap = 1s;

/// They open what a device seals with either key, and make it drop neither.
PlantKeys before_switch(PlantKeys keys) {
    keys.stage = PlantKeys::Stage::issued;
    if (keys.hop_renewals > 0) --keys.hop_renewals;
    return keys;
}

}  // namespace

void Renewals::learn(const PlantKeys& keys) {
    if (keys <= in_force_) return;
    in_force_ = keys;
    update_mesh();
    ring_.send_to_all(in_force_);
}

void Renewals::offer(const PlantKeys& keys) {
    if (keys.stage != PlantKeys::Stage::switched) return learn(keys);
    if (keys <= this->keys()) return;
    switch_ = {keys};
    update_mesh();
}

void Renewals::update_mesh() {
    mesh_.set_keys(is_switch_open() && switch_.keys.next != in_force_.next ? before_switch(switch_.keys) : in_force_);
}

void Renewals::on_stored_switch(Address gateway, const PlantKeys& keys) {
    offer(keys);
    if (keys != switch_.keys || !is_switch_open()) return;
    if (switch_.holders.insert(gateway).second && gateway == ring_.self()) ring_.send_to_all(wire::StoredSwitch{keys});
    const auto holds = [this](Address voter) { return switch_.holders.contains(voter); };
    // Half of the gateways may have to serve alone, and the devices may have dropped the old key long ago.
    if (switch_.may_have_been_used ? ring_.quorum().meets_every_majority(holds) : ring_.quorum().is_majority(holds))
        learn(keys);
}

void Renewals::on_peer_link(Address peer) {
    if (in_force_.version > 0) ring_.send(peer, in_force_);
    if (is_switch_open() && switch_.holders.contains(ring_.self())) ring_.send(peer, wire::StoredSwitch{switch_.keys});
}

void Renewals::tick(Instant now) {
    if (keys().version == 0 || now < repeat_at_) return;
    repeat_at_ = now + repeat_gap;
    for (const Ring::Member& peer : ring_.others()) on_peer_link(peer.address);
}

wire::RenewalState Renewals::on_administrator(const wire::Renewal& renewal) {
    offer(renewal.keys);
    if (!renewal.credential.empty()) credential_ = renewal.credential;
    return {folder_, keys(), mesh_.key_progress()};
}

wire::Renewal Renewals::on_folder(wire::FolderSecrets folder) {
    folder_ = std::move(folder);
    const bool is_news = folder_.keys > keys();
    offer(folder_.keys);
    if (is_switch_open() && folder_.keys == switch_.keys) {
        switch_.may_have_been_used |= is_news;
        on_stored_switch(ring_.self(), folder_.keys);
    }
    return {keys(), std::exchange(credential_, {})};
}

}  // namespace punctual

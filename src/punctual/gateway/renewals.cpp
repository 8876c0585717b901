#include "punctual/gateway/renewals.hpp"

namespace punctual {
namespace {

/// A peer ignores the keys while either end's lists lack the other, so they are repeated.
constexpr Duration repeat_gap = 1s;

}  // namespace

void Renewals::learn(const PlantKeys& keys) {
    if (keys <= keys_) return;
    mesh_.set_keys(keys_ = keys);
    ring_.send_to_all(keys_);
}

void Renewals::on_peer_link(Address peer) {
    if (keys_.version > 0) ring_.send(peer, keys_);
}

void Renewals::tick(Instant now) {
    if (keys_.version == 0 || now < repeat_at_) return;
    repeat_at_ = now + repeat_gap;
    ring_.send_to_all(keys_);
}

wire::RenewalState Renewals::on_administrator(const wire::Renewal& renewal) {
    if (renewal.only_store) {
        only_stored_ = std::max(only_stored_, renewal.keys);
    } else {
        learn(renewal.keys);
    }
    if (!renewal.credential.empty()) credential_ = renewal.credential;
    return {folder_, std::max(keys_, only_stored_), mesh_.key_progress()};
}

wire::Renewal Renewals::on_folder(wire::FolderSecrets folder) {
    folder_ = std::move(folder);
    if (folder_.keys != only_stored_) learn(folder_.keys);
    return {std::max(keys_, only_stored_), std::exchange(credential_, {})};
}

}  // namespace punctual

#pragma once

#include <set>

#include "punctual/gateway/ring.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {

/// Keeps a gateway's mesh on the newest keys that its folder, a listed peer or an administrator has. They go into its
/// folder and never into its store, since a disk may be thrown away.
///
/// A device drops its old key once any gateway has sealed with the new one. So that step, the *switch*, is stored
/// first, and comes into force only when every majority has a folder with it.
class Renewals {
public:
    Renewals(Ring& ring, MeshSide& mesh) : ring_(ring), mesh_(mesh) {}

    /// Puts keys in force, as they are at a peer.
    void learn(const PlantKeys& keys);
    void on_stored_switch(Address gateway, const PlantKeys& keys);
    /// A peer that has missed a renewal must have it before it may go on the air.
    void on_peer_link(Address peer);
    void tick(Instant now);
    wire::RenewalState on_administrator(const wire::Renewal& renewal);
    /// Returns what the folder should have.
    wire::Renewal on_folder(wire::FolderSecrets folder);

    /// The newest, which may not be in force yet.
    [[nodiscard]] const PlantKeys& keys() const { return std::max(in_force_, switch_.keys); }
    [[nodiscard]] const std::string& warning() const { return folder_.warning; }
    /// The gateway's own. Null until its folder has been read.
    [[nodiscard]] const wire::Certificate* certificate() const {
        return folder_.certificates.empty() ? nullptr : &folder_.certificates.front();
    }
    [[nodiscard]] std::optional<UtcTime> certificate_ends() const {
        return certificate() == nullptr ? std::nullopt : std::optional(certificate()->expires);
    }

private:
    struct Switch {
        PlantKeys keys;
        std::set<Address> holders;        ///< The gateways whose folders have it.
        bool may_have_been_used = false;  ///< It was found in the folder, as at a start.
    };

    /// Puts them in force, unless they are a switch.
    void offer(const PlantKeys& keys);
    [[nodiscard]] bool is_switch_open() const { return switch_.keys > in_force_; }
    void update_mesh();

    Ring& ring_;
    MeshSide& mesh_;
    PlantKeys in_force_;
    Switch switch_;
    wire::FolderSecrets folder_;
    std::string credential_;  ///< On its way to the folder.
    Instant repeat_at_ = Instant::min();
};

}  // namespace punctual

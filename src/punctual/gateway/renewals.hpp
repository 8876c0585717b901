#pragma once

#include "punctual/gateway/ring.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {

/// Keeps a gateway's mesh on the newest keys that its folder, a listed peer or an administrator has. They go into its
/// folder and never into its store, since a disk may be thrown away.
class Renewals {
public:
    Renewals(Ring& ring, MeshSide& mesh) : ring_(ring), mesh_(mesh) {}

    void learn(const PlantKeys& keys);
    /// A peer that has missed a renewal must have it before it may go on the air.
    void on_peer_link(Address peer);
    void tick(Instant now);
    wire::RenewalState on_administrator(const wire::Renewal& renewal);
    /// Returns what the folder should have.
    wire::Renewal on_folder(wire::FolderSecrets folder);

    [[nodiscard]] const PlantKeys& keys() const { return keys_; }
    [[nodiscard]] const std::string& warning() const { return folder_.warning; }
    [[nodiscard]] std::optional<UtcTime> certificate_ends() const {
        return folder_.certificates.empty() ? std::nullopt : std::optional(folder_.certificates.front().expires);
    }

private:
    Ring& ring_;
    MeshSide& mesh_;
    PlantKeys keys_;
    PlantKeys only_stored_;  ///< An administrator wants them in the folder, and not yet in force.
    wire::FolderSecrets folder_;
    std::string credential_;  ///< On its way to the folder.
    Instant repeat_at_ = Instant::min();
};

}  // namespace punctual

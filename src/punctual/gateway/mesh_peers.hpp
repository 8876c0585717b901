#pragma once

#include <map>

#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

class MeshSide;

/// Passes messages between this gateway's mesh and those of the others, and tells it which of them are linked.
/// A gateway counts only while it is listed, and its lists don't clash with this one's.
class MeshPeers {
public:
    MeshPeers(Ring& ring, const DirectoryKeeper& directory, MeshSide& mesh)
        : ring_(ring), directory_(directory), mesh_(mesh) {}

    /// Tells the mesh what has changed. A link that has replaced another is told as down and then up.
    void follow(Instant now);
    void send(Address gateway, ByteView bytes);
    void on_message(Instant now, Address gateway, const wire::MeshBytes& message);

private:
    [[nodiscard]] std::optional<LinkId> link_to(Address gateway) const;

    Ring& ring_;
    const DirectoryKeeper& directory_;
    MeshSide& mesh_;
    std::map<Address, LinkId> told_;  ///< The links that the mesh takes to be up.
};

}  // namespace punctual

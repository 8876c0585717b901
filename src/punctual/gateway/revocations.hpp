#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// The form in which names are compared: letter case and spaces at the ends make no difference.
std::string revoked_name(const std::string& name);

/// The names of the clients to turn away. The set only grows, so gateways agree by telling each other all of theirs.
///
/// A new or copied folder may lack names that its gateway once had. It is sure of them again when a peer that is sure
/// has told it, or every peer has. Two new ones are also sure together, since that is how a plant begins.
class Revocations {
public:
    Revocations(wire::Folder folder, const Notes& notes, BatchLog& log);

    /// Returns whether any was new. They then go to the disk.
    bool add(const std::vector<std::string>& names);
    /// Call it once the peer's names have been added.
    void on_told(Address peer, wire::Folder theirs) { told_[peer] = theirs; }
    /// Returns whether it has just become sure.
    bool settle(const Ring& ring);

    [[nodiscard]] bool sure() const { return folder_ == wire::Folder::own; }
    [[nodiscard]] bool has(const std::string& client) const { return names_.contains(revoked_name(client)); }
    [[nodiscard]] wire::Revoked all() const { return {{names_.begin(), names_.end()}, folder_}; }

private:
    wire::Folder folder_;
    BatchLog& log_;
    std::set<std::string> names_;
    std::map<Address, wire::Folder> told_;
};

}  // namespace punctual

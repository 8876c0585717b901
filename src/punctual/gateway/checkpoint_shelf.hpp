#pragma once

#include <map>
#include <vector>

#include "punctual/wire/control.hpp"

namespace punctual {

/// The checkpoints of the observers that share a credential, for the next of them. A reader's word must cost no other
/// client anything, so these stay in memory, and go to no controller and no peer.
class CheckpointShelf {
public:
    /// Replaces that observer's last for the flow. A full shelf takes nothing more.
    void keep(std::uint64_t observer, const wire::Checkpoint& checkpoint, Instant until);
    /// Those that still count, in lists that each fit a message.
    [[nodiscard]] std::vector<wire::Checkpoints> all(Instant now) const;

private:
    struct Kept {
        std::uint64_t observer = 0;
        wire::Checkpoint checkpoint;
        Instant until;
    };

    std::map<FlowId, std::vector<Kept>> kept_;  ///< Oldest first.
    std::size_t bytes_ = 0;
};

}  // namespace punctual

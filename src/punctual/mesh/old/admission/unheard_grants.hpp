#pragma once

#include <map>
#include <vector>

#include "punctual/mesh/old/frame/ack.hpp"

namespace punctual::mesh::old {

/// Grants whose frames a child did not hear. Those go on the child's own channel, where the link may be faded or dead,
/// but it does hear the acknowledgements of what it sends. So these carry the grant until the child has sent again.
class UnheardGrants {
public:
    void add(Instant now, const ChildGrant& unheard);
    /// A newer one has come.
    void drop(FlowId flow);
    /// What a radio's acknowledgements should now carry: for this child, if it is known whose frame comes next.
    std::optional<ChildGrant> load(Instant now, std::size_t radio, bool has_room, std::optional<Address> child);
    /// The radio has acknowledged a frame.
    void on_frame(Instant now, std::size_t radio, Address sender);

private:
    struct Waiting {
        ChildGrant unheard;
        Instant until;
    };

    std::vector<Waiting> waiting_;
    std::map<std::size_t, ChildGrant> loaded_;  ///< By radio.
};

}  // namespace punctual::mesh::old

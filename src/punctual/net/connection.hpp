#pragma once

#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::net {

/// A call that has been accepted, and that belongs to no loop yet. Dropping it hangs up.
struct Connection {
    /// As `Link::peer`.
    std::optional<Identity> peer;
    /// Makes the link. Call it once, on the thread of the loop that is to serve it.
    std::function<std::unique_ptr<Link>(Loop&)> link_on;
};

}  // namespace punctual::net

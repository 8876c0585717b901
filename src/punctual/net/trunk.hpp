#pragma once

#include <unordered_map>

#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

// A trunk carries many links, its branches, inside one. They need one handshake and one socket between them, and what
// they send in one turn of the loop goes out in one write. See docs/formats.md.
namespace punctual::net {

class Trunk;

/// Its links are branches of one link of `connector`, which lasts as long as any of them. The other end should be a
/// Switchboard. Once it has proved not to be, each later link is one of `connector`'s own.
Connector trunk_connector(Loop& loop, Connector connector);

/// The listening end of trunks. The links that it has handed out end with it.
class Switchboard {
public:
    Switchboard(Loop& loop, std::function<void(std::unique_ptr<Link>)> on_link);
    ~Switchboard();

    /// Hands out each branch if `link` is a trunk, and otherwise a stand-in for `link` when its first message has come.
    /// Start them at once.
    void accept(std::unique_ptr<Link> link);

private:
    friend class Trunk;

    Loop& loop_;
    std::function<void(std::unique_ptr<Link>)> on_link_;
    std::unordered_map<const Trunk*, std::shared_ptr<Trunk>> trunks_;
};

}  // namespace punctual::net

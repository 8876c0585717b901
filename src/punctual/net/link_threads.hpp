#pragma once

#include <vector>

#include "punctual/net/connection.hpp"

namespace punctual::net {

/// Does the system calls and the cryptography of many links on threads of its own, for an owner that has no time for
/// them. Nobody sleeps, since waking a thread takes longer than the call that it would make: each thread uses a whole
/// core.
class LinkThreads {
public:
    explicit LinkThreads(std::size_t count);
    ~LinkThreads();

    /// The link must not outlive this. Start it at once.
    std::unique_ptr<Link> adopt(Connection connection);
    /// Calls the links' handlers with what has come. The owner calls it all the time.
    void poll();

private:
    class Worker;
    class Stub;
    std::vector<std::unique_ptr<Worker>> workers_;
    std::uint64_t adopted_ = 0;
};

}  // namespace punctual::net

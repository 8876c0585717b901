#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "punctual/core/time.hpp"

// A machine that loses power closes nothing, so a link has to end when its peer's machine has been silent for 3 s.
// TCP_USER_TIMEOUT would do that, but it also ends the link of a peer that answers and only does not read.
namespace punctual::net {

/// Has the kernel probe the peer after each quiet second. With that at both ends, a machine that runs sends a segment
/// about every second, even while its process is paused and its window is closed.
void keep_alive(int socket);

/// Tells from the kernel's count of segments when the peer has fallen silent. Keep-alive can't by itself: it rests
/// while there is data to send.
class TcpWatch {
public:
    static constexpr Duration period = 500ms;

    explicit TcpWatch(int socket) : socket_(socket) {}

    /// Call it once a period. Gives the reason if the link must end, and closing then discards what is unsent.
    std::optional<std::string> operator()();

private:
    int socket_;
    std::uint32_t segments_ = 0;
    Duration silence_{};
};

}  // namespace punctual::net

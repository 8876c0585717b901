#include "punctual/net/tcp_watch.hpp"

#include <fmt/core.h>
#include <linux/tcp.h>  // For tcpi_segs_in. It clashes with the C library's header, and so with Asio's.
#include <netinet/in.h>

#include <utility>

namespace punctual::net {
namespace {

constexpr int silence_limit_s = 3;

template <class Value>
void set(int socket, int level, int option, Value value) {
    setsockopt(socket, level, option, &value, sizeof value);
}

}  // namespace

void keep_alive(int socket) {
    set(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
    set(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
    set(socket, IPPROTO_TCP, TCP_KEEPCNT, silence_limit_s - 1);
}

std::optional<std::string> TcpWatch::operator()() {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size);
    // Every connection has had a segment, so 0 means that the kernel did not say.
    const bool silent = std::exchange(segments_, info.tcpi_segs_in) == info.tcpi_segs_in && info.tcpi_segs_in != 0;
    silence_ = silent ? silence_ + period : Duration{};
    if (silence_ < std::chrono::seconds{silence_limit_s}) return std::nullopt;
    set(socket_, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
    return fmt::format("its machine has not answered for {} s", silence_limit_s);
}

}  // namespace punctual::net

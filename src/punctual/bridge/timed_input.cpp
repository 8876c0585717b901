#include "punctual/bridge/timed_input.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "punctual/host/host_clock.hpp"
#include "punctual/net/files.hpp"

namespace punctual::bridge {
namespace {

constexpr Duration longest_request = 500ms;

std::optional<net::MachineTime> stamp_in(const msghdr& message) {
    const cmsghdr* control = CMSG_FIRSTHDR(&message);
    if (control == nullptr || control->cmsg_type != SCM_TIMESTAMP) return std::nullopt;
    timeval stamp{};
    std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
    // In this order, a pause between the two readings makes the stamp older, not younger.
    const net::MachineTime now = net::machine_now();
    return now - (net::utc_now() - UtcTime{std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_usec)});
}

}  // namespace

bool SocketWatch::await(net::MachineTime limit) {
    pollfd waiting{.fd = socket_, .events = POLLIN};
    for (Duration wait = 0ms; empty_at_ < limit; wait = look_gap_) {
        const net::MachineTime before = net::machine_now();
        const int ready = poll(&waiting, 1, static_cast<int>(wait / 1ms));
        if (ready > 0) return true;
        if (ready == 0) empty_at_ = before + wait;
    }
    return false;
}

void stamp_arrivals(int listener) {
    const int on = 1;
    net::require_success(setsockopt(listener, SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on) == 0, "asking for timestamps");
}

bool TimedInput::begin_request() {
    if (unread_.empty() && !fill(net::MachineTime::max())) return false;
    request_after_ = filled_after_;
    request_limit_ = net::machine_now() + longest_request;
    return true;
}

bool TimedInput::take(std::span<std::uint8_t> bytes) {
    for (std::uint8_t& byte : bytes) {
        if (unread_.empty() && !fill(request_limit_)) return false;
        byte = unread_.front();
        unread_ = unread_.subspan(1);
    }
    return true;
}

Reception TimedInput::reception() const {
    // The stamp is the time of day, which may have been stepped, and it says nothing of a first half that came alone.
    // So it counts only as far as the socket was being watched.
    const net::MachineTime earliest = unread_.empty() && stamp_is_last_bytes_
                                          ? std::min(filled_by_, request_after_ + 2 * watch_.look_gap())
                                          : request_after_;
    return {host::machine_clock().at(earliest), host::machine_clock().at(filled_by_)};
}

bool TimedInput::fill(net::MachineTime limit) {
    if (!watch_.await(limit)) return false;
    iovec space{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
    msghdr message{.msg_iov = &space, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const net::MachineTime before = net::machine_now();
    const ssize_t size = recvmsg(watch_.socket(), &message, MSG_DONTWAIT);
    if (size <= 0) return false;

    unread_ = std::span(buffer_).first(static_cast<std::size_t>(size));
    const bool drained = unread_.size() < buffer_.size();
    const std::optional<net::MachineTime> stamp = stamp_in(message);
    filled_after_ = watch_.empty_at();
    filled_by_ = std::max(filled_after_, std::min(stamp.value_or(net::MachineTime::max()), net::machine_now()));
    stamp_is_last_bytes_ = drained && stamp;
    if (drained) watch_.was_empty_at(before);
    return true;
}

}  // namespace punctual::bridge

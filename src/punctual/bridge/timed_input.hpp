#pragma once

#include <array>
#include <span>

#include "punctual/bridge/valve_writes.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::bridge {

/// Waits for a socket, and looks often enough to know a time before which nothing of what it then holds had come.
class SocketWatch {
public:
    /// Nothing had come to `socket` before `empty_at`.
    SocketWatch(int socket, net::MachineTime empty_at, Duration look_gap)
        : socket_(socket), empty_at_(empty_at), look_gap_(look_gap) {}

    /// For a connection that this listener has just accepted.
    [[nodiscard]] SocketWatch of_connection(int socket) const { return {socket, empty_at_, look_gap_}; }
    /// False if there is nothing to read or accept by then.
    bool await(net::MachineTime limit = net::MachineTime::max());
    void was_empty_at(net::MachineTime time) { empty_at_ = time; }
    [[nodiscard]] net::MachineTime empty_at() const { return empty_at_; }
    [[nodiscard]] int socket() const { return socket_; }
    [[nodiscard]] Duration look_gap() const { return look_gap_; }

private:
    int socket_;
    net::MachineTime empty_at_;
    Duration look_gap_;
};

/// Has the kernel stamp what the listener's connections receive, even before they are accepted.
void stamp_arrivals(int listener);

/// A connection's bytes, and when the kernel received them.
///
/// The kernel's stamp alone is not enough. Segments that wait unread are merged, and get the stamp of the newest.
class TimedInput {
public:
    explicit TimedInput(const SocketWatch& watch) : watch_(watch) {}

    /// Waits for the first byte of a request. This and `take` return false if the connection is of no more use.
    bool begin_request();
    /// Gives up once the request has taken half a second.
    bool take(std::span<std::uint8_t> bytes);
    /// Of the request that has just been taken to its end, on the machine's clock. `connection` is left at 0.
    [[nodiscard]] Reception reception() const;

private:
    bool fill(net::MachineTime limit);

    SocketWatch watch_;
    std::array<std::uint8_t, 1 << 16> buffer_{};
    std::span<const std::uint8_t> unread_;
    net::MachineTime filled_after_;  ///< The buffer's bytes all came between these two.
    net::MachineTime filled_by_;
    bool stamp_is_last_bytes_ = false;  ///< `filled_by_` is when the buffer's last byte came.
    net::MachineTime request_after_;
    net::MachineTime request_limit_;
};

}  // namespace punctual::bridge

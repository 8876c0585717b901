#pragma once

#include <future>
#include <thread>

#include "punctual/python/connection.hpp"

namespace punctual::python {

/// How often a program that waits looks for signals and shows that it is alive, and how often the inbox is cleared of
/// late readings. Shorter would cost more wake-ups, and longer would delay Ctrl-C and marks.
inline constexpr Duration tick = 20ms;

struct Closed : std::runtime_error {
    Closed() : std::runtime_error("the connection to the plant is closed") {}
};

/// What the sessions of a complex's areas share. A call about one area shows all of them that the program is alive.
struct Program {
    std::mutex mutex;  ///< Guards those sessions.
    std::condition_variable touched;
    net::MachineTime last_touch = net::machine_now();
    Doorbell doorbell;
};

/// Runs a client on a thread of its own, which never needs the GIL, so that its links are served whatever Python does.
/// Any thread may call it. See journal/python-client.md.
class Session {
    std::shared_ptr<Program> program_;

public:
    /// A plant by itself has no area's name, and its lists are awaited for `patience`. An area's are not awaited.
    Session(client::AreaAccess plant, ControllerRole given_role, Duration patience, std::shared_ptr<Program> program);
    ~Session();

    /// Ready once the plant's lists are known. It may hold what `ControllerClient::connect` threw.
    std::future<void> connected() { return connected_.get_future(); }
    /// Has the client's thread do `work`. Throws `Closed`; a close meanwhile breaks the future's promise.
    std::future<void> call(std::function<void(Connection&)> work);
    /// Notes that the program is alive. Throws `Closed`, or what ended the client's thread.
    void touch();
    /// Begins `close`.
    void stop();
    /// As `ControllerClient::finish`, and then ends the links.
    void close();
    /// The child of a fork has neither the thread nor the right to the links.
    [[nodiscard]] bool inherited() const;

    const std::string area;
    const ControllerRole role;
    Inbox inbox{program_->doorbell};

private:
    void serve(const client::AreaAccess& plant, Duration patience);
    void pause_while_program_hangs();

    std::unique_ptr<net::Loop> loop_ = std::make_unique<net::Loop>();
    Connection* connection_ = nullptr;
    std::exception_ptr ended_;
    std::promise<void> connected_;
    pid_t process_;
    std::once_flag joined_;
    std::thread thread_;
};

}  // namespace punctual::python

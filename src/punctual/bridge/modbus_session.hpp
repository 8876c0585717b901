#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "punctual/bridge/register_bank.hpp"
#include "punctual/bridge/timed_input.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::bridge {

struct ModbusRequest {
    int function = 0;
    bool writes = false;
    RegisterPlace first;
    std::vector<std::uint16_t> words;  ///< To write, or to be filled in. A bit takes a word.
    Reception reception;
};

/// Is called on the client's own thread, as soon as the request has been read. It must give up at `stop`.
using AnswerRequest = std::function<Refusal(ModbusRequest& request, const std::stop_token& stop)>;

/// One client's connection, served on a thread of its own until either side ends it.
class ModbusSession {
public:
    /// `answer` must outlive this.
    ModbusSession(net::Descriptor socket, std::uint64_t number, const SocketWatch& listener,
                  const AnswerRequest& answer);
    ~ModbusSession();
    ModbusSession(const ModbusSession&) = delete;
    ModbusSession& operator=(const ModbusSession&) = delete;

    [[nodiscard]] bool ended() const { return ended_; }
    /// The time of its last request. A client that has sent none counts as silent for 10 s before it
    /// connected, and soon as silent for ever. So it outlasts idle connections while it gets ready, and pushes no
    /// working one out.
    [[nodiscard]] net::MachineTime silent_since() const;

private:
    void serve(const std::stop_token& stop);

    net::Descriptor socket_;
    std::uint64_t number_;
    TimedInput input_;
    const AnswerRequest& answer_;
    net::MachineTime accepted_ = net::machine_now();
    std::atomic<bool> ended_ = false;
    std::atomic<net::MachineTime> last_request_{net::MachineTime::min()};
    std::jthread thread_;
};

}  // namespace punctual::bridge

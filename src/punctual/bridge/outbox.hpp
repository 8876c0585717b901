#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "punctual/bridge/broker_lag.hpp"
#include "punctual/bridge/repeat_queue.hpp"

namespace punctual::bridge {

/// The messages of one connection that have yet to go to the broker. It does no I/O.
///
/// Nothing can be recalled from a socket, and a broker that resumes passes on all that it finds there. So each message
/// waits here until the broker has answered a probe that was sent after it.
class Outbox {
public:
    /// What an answer lets go, in order.
    struct Released {
        std::vector<MqttMessage> messages;
        std::size_t dropped = 0;
    };

    /// False if a message is dropped at once, since the broker lags: this one, or the repeat that it replaces.
    bool add(MqttMessage message, net::MachineTime now);
    [[nodiscard]] bool wants_probe(net::MachineTime now) const;
    void on_probe(int id, net::MachineTime now);
    Released on_answer(int id, net::MachineTime now);
    /// For an exit that can't wait for the broker. Lets go what is worth having late.
    Released give_up();
    [[nodiscard]] std::size_t size() const { return held_.size(); }

private:
    struct Held {
        MqttMessage message;
        net::MachineTime since;
    };

    Released release(net::MachineTime added_by, std::optional<net::MachineTime> arrival);

    BrokerLag lag_;
    std::deque<Held> held_;
    RepeatQueue repeats_;
    bool needs_probe_ = false;
};

}  // namespace punctual::bridge

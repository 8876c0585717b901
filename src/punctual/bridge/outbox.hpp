#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "punctual/bridge/broker_lag.hpp"

namespace punctual::bridge {

struct MqttMessage {
    /// From `after` its publishing on, a message's text is no longer true, and this one is.
    struct Lapse {
        Duration after{};
        std::function<std::string()> text;
    };

    std::string topic;
    std::string text;
    bool retained = false;
    /// The broker discards the message after this long, and a retained one too.
    std::optional<std::chrono::seconds> life;
    /// It tells of a change, and so is worth having late. Others are dropped while the broker lags.
    bool may_wait = false;
    std::optional<Lapse> lapse;
};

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

    /// False if it is dropped at once, since the broker lags.
    bool add(MqttMessage message, net::MachineTime now);
    [[nodiscard]] bool wants_probe(net::MachineTime now) const { return needs_probe_ && lag_.wants_probe(now); }
    void on_probe(int id, net::MachineTime now);
    Released on_answer(int id, net::MachineTime now);
    /// For an exit that can't wait for the broker. It lets go what is worth having late.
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
    bool needs_probe_ = false;
};

}  // namespace punctual::bridge

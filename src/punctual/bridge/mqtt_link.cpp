#include "punctual/bridge/mqtt_link.hpp"

#include <utility>

namespace punctual::bridge {
namespace {

constexpr Duration longest_flush = 1s;

}  // namespace

MqttLink::MqttLink(const BrokerSettings& settings, const MqttMessage& will,
                   const std::function<void(const std::string&)>& on_wait)
    : broker_(settings, handlers_with(will)) {
    broker_.start(on_wait);
}

BrokerConnection::Handlers MqttLink::handlers_with(const MqttMessage& will) {
    BrokerConnection::Handlers handlers;
    handlers.will = [will](std::uint64_t /*number*/) { return will; };
    handlers.on_up = [this](std::uint64_t /*number*/) {
        waiting_ = 0;
        const std::scoped_lock lock(outbox_mutex_);
        dropped_ += std::exchange(outbox_, {}).size();
    };
    handlers.on_answer = [this](int id) {
        const std::scoped_lock lock(outbox_mutex_);
        send(outbox_.on_answer(id, net::machine_now()));
    };
    handlers.on_sent = [this] { --waiting_; };
    handlers.on_turn = [this] {
        const std::scoped_lock lock(outbox_mutex_);
        probe();
    };
    return handlers;
}

void MqttLink::probe() {
    const net::MachineTime now = net::machine_now();
    if (!broker_.is_up() || !outbox_.wants_probe(now)) return;
    if (const std::optional<int> id = broker_.probe()) outbox_.on_probe(*id, now);
}

void MqttLink::publish(const MqttMessage& message) {
    const std::scoped_lock lock(outbox_mutex_);
    const bool has_room = waiting_ + static_cast<std::int64_t>(outbox_.size()) < most_waiting;
    if (!broker_.is_up() || !has_room || !outbox_.add(message, net::machine_now())) send({.dropped = 1});
    probe();
}

void MqttLink::flush() {
    const net::MachineTime limit = net::machine_now() + longest_flush;
    for (;; std::this_thread::sleep_for(BrokerLag::probe_gap)) {
        const std::scoped_lock lock(outbox_mutex_);
        if (!broker_.is_up() || outbox_.size() == 0 || net::machine_now() >= limit) return send(outbox_.give_up());
    }
}

void MqttLink::send(const Outbox::Released& released) {
    if (released.dropped > 0) too_large_ = false;
    dropped_ += released.dropped;
    for (const MqttMessage& message : released.messages) {
        const BrokerConnection::Fate fate = broker_.publish(message);
        const bool queued = fate == BrokerConnection::Fate::queued;
        if (!queued) too_large_ = fate == BrokerConnection::Fate::too_large;
        waiting_ += queued ? 1 : 0;
        ++(queued ? sent_ : dropped_);
    }
}

}  // namespace punctual::bridge

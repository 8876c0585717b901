#pragma once

#include <mutex>

#include "punctual/bridge/broker_connection.hpp"
#include "punctual/bridge/outbox.hpp"

namespace punctual::bridge {

/// Publishes to a broker while it keeps up, and drops messages while it does not.
class MqttLink {
public:
    /// With this many messages not yet in the socket, even those that may wait are dropped.
    static constexpr std::int64_t most_waiting = 100'000;

    /// The broker publishes `will` when the link ends, however it does. Waits and throws as `BrokerConnection::start`.
    MqttLink(const BrokerSettings& settings, const MqttMessage& will,
             const std::function<void(const std::string&)>& on_wait);

    /// At most once. Nothing is kept while the link is down, as it would be out of date when it is up again.
    void publish(const MqttMessage& message);
    /// For a planned exit. Waits a moment for the broker to take what has been published.
    void flush();
    /// What is wrong with the broker, if messages are being dropped.
    [[nodiscard]] std::string trouble() const { return broker_.trouble("prefix", too_large_); }
    /// Queued for the broker, which may discard them without a word.
    [[nodiscard]] std::uint64_t sent() const { return sent_; }
    [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

private:
    BrokerConnection::Handlers handlers_with(const MqttMessage& will);
    /// `probe` and `send` need `outbox_mutex_`.
    void probe();
    void send(const Outbox::Released& released);

    std::atomic<std::int64_t> waiting_ = 0;
    std::mutex outbox_mutex_;
    Outbox outbox_;
    std::atomic<std::uint64_t> sent_ = 0;
    std::atomic<std::uint64_t> dropped_ = 0;
    std::atomic<bool> too_large_ = false;  ///< Whether that is why the last message was dropped.
    BrokerConnection broker_;
};

}  // namespace punctual::bridge

#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "punctual/bridge/outbox.hpp"
#include "punctual/core/time.hpp"
#include "punctual/net/endpoint.hpp"

struct mosquitto;
struct ssl_ctx_st;

namespace punctual::bridge {

struct BrokerSettings {
    net::Endpoint broker;
    std::optional<std::string> user;
    std::optional<std::string> password;
    std::optional<std::filesystem::path> authority;  ///< With one, the link is TLS.
    std::uint64_t plant = 0;                         ///< Any number that tells this plant from others on the broker.
};

/// The name under which the bridge logs in. A broker ends an older connection of the same name, whose backlog and will
/// would otherwise come after the new one's. Names hold for the whole broker, even where it keeps sites' topics apart.
std::string client_name(std::uint64_t plant, std::string_view own_topic);

/// Throws BadInput if the password would cross a network in clear.
void check_password_is_safe(const BrokerSettings& settings);

/// A link to an MQTT 5 broker, which a thread of its own keeps up.
class MqttLink {
public:
    /// With this many messages not yet in the socket, even those that may wait are dropped.
    static constexpr std::int64_t most_waiting = 100'000;

    /// The broker publishes `will` when the link ends, however it does.
    /// Waits for a broker that is not there yet, and tells `on_wait` why at first and whenever the cause changes.
    /// Throws std::runtime_error, with the reason, if the broker refuses the first connection or fails its check.
    MqttLink(const BrokerSettings& settings, const MqttMessage& will,
             const std::function<void(const std::string&)>& on_wait);
    ~MqttLink();
    MqttLink(const MqttLink&) = delete;
    MqttLink& operator=(const MqttLink&) = delete;

    /// At most once. Nothing is kept while the link is down, as it would be out of date when it is up again.
    void publish(const MqttMessage& message);
    /// For a planned exit. Waits a moment for the broker to take what has been published.
    void flush();
    /// What is wrong with the broker, if messages are being dropped.
    [[nodiscard]] std::string trouble() const;
    /// Queued for the broker, which may discard them without a word.
    [[nodiscard]] std::uint64_t sent() const { return sent_; }
    [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

private:
    void set_callbacks();
    /// Tries each of the broker's addresses, until one accepts. Returns libmosquitto's result for the last.
    int connect(const std::stop_token& stop);
    /// Returns why no broker was reached, or nothing once one has accepted.
    std::optional<std::string> connect_first();
    [[nodiscard]] std::string objection() const;
    /// `probe` and `send` need `outbox_mutex_`.
    void probe();
    void send(const Outbox::Released& released);
    void keep_up(const std::stop_token& stop);
    int take_turn();

    net::Endpoint broker_;
    std::shared_ptr<ssl_ctx_st> tls_;  ///< From the first connection on.
    std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
    std::atomic<int> answer_ = -1;  ///< The reason code of the broker's last CONNACK.
    std::atomic<bool> connected_ = false;
    net::MachineTime accepted_ = net::MachineTime::min();  ///< When the broker accepted the present connection.
    std::atomic<int> short_connections_ = 0;  ///< How many in a row the broker has ended soon after accepting them.
    std::atomic<std::int64_t> waiting_ = 0;
    std::atomic<long> certificate_error_ = 0;  ///< OpenSSL's, since the last connection that was accepted.
    std::atomic<const char*> tls_refusal_ = nullptr;
    std::mutex outbox_mutex_;
    Outbox outbox_;
    std::atomic<std::uint64_t> sent_ = 0;
    std::atomic<std::uint64_t> dropped_ = 0;
    std::atomic<bool> too_large_ = false;  ///< Whether that is why the last message was dropped.
    std::jthread thread_;
};

}  // namespace punctual::bridge

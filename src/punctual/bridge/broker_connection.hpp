#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "punctual/bridge/mqtt_message.hpp"
#include "punctual/net/endpoint.hpp"
#include "punctual/net/machine_clock.hpp"

struct mosquitto;
struct ssl_ctx_st;

namespace punctual::bridge {

struct BrokerSettings {
    net::Endpoint broker;
    std::optional<std::string> user;
    std::optional<std::string> password;
    std::optional<std::filesystem::path> authority;  ///< With one, the link is TLS.
    std::uint64_t plant = 0;                         ///< Any number that tells this plant from others on the broker.

    /// Whether the link has TLS, or stays on this machine.
    [[nodiscard]] bool is_private() const;
};

/// The name under which the bridge logs in. A broker ends an older connection of the same name, whose backlog and will
/// would otherwise come after the new one's. Names hold for the whole broker, even where it keeps sites' topics apart.
std::string client_name(std::uint64_t plant, std::string_view own_topic);

/// Throws BadInput if the password would cross a network in clear.
void check_password_is_safe(const BrokerSettings& settings);

/// A connection to an MQTT 5 broker, which a thread of its own keeps up. Any thread may call it.
class BrokerConnection {
public:
    /// They are called on the connection's thread, or from `start`.
    struct Handlers {
        /// What the broker is to publish when the connection of that number ends, however it does. They count from 0.
        std::function<MqttMessage(std::uint64_t number)> will;
        /// The broker has accepted that connection. Nothing of an earlier one is queued, and it has no subscriptions.
        std::function<void(std::uint64_t number)> on_up;
        /// The broker has dealt with all that was published before that probe.
        std::function<void(int probe)> on_answer;
        /// It comes before each new try.
        std::function<void()> on_down = [] {};
        /// A message has gone into the socket.
        std::function<void()> on_sent = [] {};
        /// Every few milliseconds.
        std::function<void()> on_turn = [] {};
        /// This machine did not have the message before `came_after`.
        std::function<void(MqttMessage, net::MachineTime came_after)> on_message =
            [](const MqttMessage& /*message*/, net::MachineTime /*came_after*/) {};
        /// The broker has refused a subscription.
        std::function<void(std::string why)> on_denied = [](const std::string& /*why*/) {};
    };
    enum class Fate : std::uint8_t { queued, too_large, failed };

    BrokerConnection(const BrokerSettings& settings, Handlers handlers);
    ~BrokerConnection();
    BrokerConnection(const BrokerConnection&) = delete;
    BrokerConnection& operator=(const BrokerConnection&) = delete;

    /// Waits for a broker that is not there yet, and tells `on_wait` why at first and whenever the cause changes.
    /// Throws std::runtime_error, with the reason, if the broker refuses the first connection or fails its check.
    void start(const std::function<void(const std::string&)>& on_wait);
    /// Ends the present connection with its will. Another follows.
    void hang_up();
    Fate publish(const MqttMessage& message);
    void subscribe(const std::string& topic);
    /// Returns the number that its answer will have, unless it could not be sent.
    std::optional<int> probe();
    [[nodiscard]] bool is_up() const { return connected_; }
    /// What is wrong with the broker, given that messages don't get through. `own_name` is what no two bridges may
    /// share.
    [[nodiscard]] std::string trouble(std::string_view own_name, bool is_too_large) const;

private:
    void set_callbacks();
    /// Tries each of the broker's addresses, until one accepts. Returns libmosquitto's result for the last.
    int connect(const std::stop_token& stop);
    /// Returns why no broker was reached, or nothing once one has accepted.
    std::optional<std::string> connect_first();
    [[nodiscard]] std::string objection() const;
    void keep_up(const std::stop_token& stop);
    int take_turn();

    net::Endpoint broker_;
    Handlers handlers_;
    std::shared_ptr<ssl_ctx_st> tls_;  ///< From the first connection on.
    std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
    std::uint64_t tries_ = 0;       ///< How many requests to connect have been sent.
    std::atomic<int> answer_ = -1;  ///< The reason code of the broker's last CONNACK.
    std::atomic<bool> connected_ = false;
    net::MachineTime accepted_ = net::MachineTime::min();  ///< When the broker accepted the present connection.
    std::atomic<int> short_connections_ = 0;   ///< How many in a row the broker has ended soon after accepting them.
    std::atomic<long> certificate_error_ = 0;  ///< OpenSSL's, since the last connection that was accepted.
    std::atomic<const char*> tls_refusal_ = nullptr;
    net::MachineTime empty_at_ = net::machine_now();  ///< When the socket was last seen to have nothing to read.
    int keep_alive_s_;
    std::atomic<bool> has_probed_ = false;  ///< These two are of the present connection.
    bool has_answered_ = false;
    std::jthread thread_;
};

}  // namespace punctual::bridge

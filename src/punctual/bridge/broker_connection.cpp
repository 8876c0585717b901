#include "punctual/bridge/broker_connection.hpp"

#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <cerrno>
#include <csignal>
#include <future>
#include <span>

#include "punctual/air/mixing.hpp"
#include "punctual/bridge/broker_lag.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::bridge {
namespace {

/// The least that libmosquitto allows. A broker gives a silent client one and a half times as long.
constexpr int shortest_keep_alive_s = 5;
constexpr int longest_keep_alive_s = 1280;
constexpr Duration patience = 5s;
/// For each of the broker's addresses. TCP sends a lost request again after 1 s.
constexpr Duration address_limit = 2s;
constexpr Duration retry_delay = 500ms;
/// Two bridges of one name throw each other off after every `retry_delay`. A broker that restarts does so only once.
constexpr Duration short_connection = 4 * retry_delay;
constexpr int evictions = 3;
constexpr int turn_ms = BrokerLag::probe_gap / 1ms;
/// A broker answers an UNSUBSCRIBE in its turn, and it changes nothing. libmosquitto offers no ping.
constexpr const char* probe_topic = "punctual-probe";
// The broker's alerts, as OpenSSL words them. TLS 1.2 has none for a missing certificate.
constexpr std::array<std::pair<std::string_view, const char*>, 2> tls_refusals{{
    {"alert certificate required", "it demands a client certificate, and the bridge has none: let it in by password"},
    {"alert handshake failure", "it refuses the TLS handshake: it demands a client certificate, or other ciphers"},
}};

void require(int result, const std::string& what) {
    if (result != MOSQ_ERR_SUCCESS) throw std::runtime_error(fmt::format("{}: {}", what, mosquitto_strerror(result)));
}

mosquitto* new_client(void* owner, const std::string& name) {
    static const int started = mosquitto_lib_init();
    require(started, "libmosquitto");
    mosquitto* client = mosquitto_new(name.c_str(), true, owner);
    require(client != nullptr ? MOSQ_ERR_SUCCESS : MOSQ_ERR_ERRNO, "libmosquitto");
    return client;
}

int size_of(const MqttMessage& message) { return static_cast<int>(message.text.size()); }

/// libmosquitto would give the same error for this as for a connection that ends in its handshake.
void check_authority(const std::filesystem::path& file) {
    const std::unique_ptr<X509_STORE, void (*)(X509_STORE*)> store(X509_STORE_new(), X509_STORE_free);
    if (X509_STORE_load_file(store.get(), file.c_str()) != 1)
        throw std::runtime_error(file.string() + ": no certificate in PEM form can be read from it");
}

std::vector<std::string> addresses_of(const std::string& host) {
    asio::io_context io;
    std::error_code ignored;
    std::vector<std::string> addresses;
    for (const auto& each : asio::ip::tcp::resolver(io).resolve(host, "", {}, ignored))
        addresses.push_back(each.endpoint().address().to_string());
    return addresses;
}

/// libmosquitto is given one address at a time, so it does not know the broker's name. This makes OpenSSL send that
/// name and demand it in the certificate, in place of libmosquitto's own check. `host` must outlive the client.
void demand_name(mosquitto* client, std::string& host) {
    const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    const bool is_set = context && X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(context.get()), host.c_str(), 0) == 1;
    require(is_set ? MOSQ_ERR_SUCCESS : MOSQ_ERR_TLS, host);
    SSL_CTX_set_app_data(context.get(), host.data());
    SSL_CTX_set_info_callback(context.get(), [](const SSL* session, int stage, int /*result*/) {
        if (stage != SSL_CB_HANDSHAKE_START) return;
        auto* beginning = const_cast<SSL*>(session);
        SSL_set_tlsext_host_name(beginning, SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
        SSL_set_verify(beginning, SSL_VERIFY_PEER,
                       [](int has_passed, X509_STORE_CTX* /*chain*/) { return has_passed; });
    });
    require(mosquitto_int_option(client, MOSQ_OPT_SSL_CTX_WITH_DEFAULTS, 1), "TLS");
    require(mosquitto_void_option(client, MOSQ_OPT_SSL_CTX, context.get()), "TLS");
}

std::shared_ptr<SSL_CTX> tls_context_of(mosquitto* client) {
    const auto* session = static_cast<const SSL*>(mosquitto_ssl_get(client));
    if (session == nullptr) return nullptr;
    SSL_CTX_up_ref(SSL_get_SSL_CTX(session));
    return {SSL_get_SSL_CTX(session), SSL_CTX_free};
}

bool is_name(const std::string& host) {
    std::error_code error;
    asio::ip::make_address(host, error);
    return static_cast<bool>(error);
}

/// Makes libmosquitto's blocking call that connects, which would wait minutes for an address that is silent. The
/// library has no limit to set, so a signal makes its connect() fail with EINTR.
int connect_within_limits(const std::function<int()>& connect) {
    // SIGURG is ignored by default, so an empty handler changes nothing else.
    struct sigaction interrupt {};
    interrupt.sa_handler = [](int /*signal*/) {};
    sigaction(SIGURG, &interrupt, nullptr);
    std::promise<void> done;
    std::jthread interrupter([caller = pthread_self(), end = done.get_future()] {
        while (end.wait_for(address_limit) == std::future_status::timeout) pthread_kill(caller, SIGURG);
    });
    const int result = connect();
    const int error = errno;
    done.set_value();
    interrupter.join();
    errno = error == EINTR ? ETIMEDOUT : error;
    return result;
}

}  // namespace

std::string client_name(std::uint64_t plant, std::string_view own_topic) {
    // A broker need not give out a name, but has to take one of up to 23 letters and digits.
    return fmt::format("punctual{:015x}", mix(plant, own_topic) >> 4);
}

bool BrokerSettings::is_private() const {
    // Any other name may resolve to another machine by the next connection.
    std::error_code error;
    const asio::ip::address address = asio::ip::make_address(broker.host, error);
    return authority || (error ? broker.host == "localhost" : address.is_loopback());
}

void check_password_is_safe(const BrokerSettings& settings) {
    if (!settings.user || !settings.password || settings.is_private()) return;
    throw BadInput(
        fmt::format("the password would go to {} in clear: give --ca-file to use TLS", to_string(settings.broker)));
}

BrokerConnection::BrokerConnection(const BrokerSettings& settings, Handlers handlers)
    : broker_(settings.broker),
      handlers_(std::move(handlers)),
      client_(new_client(this, client_name(settings.plant, handlers_.will(0).topic)), mosquitto_destroy),
      keep_alive_s_(shortest_keep_alive_s) {
    check_password_is_safe(settings);
    mosquitto* client = client_.get();
    require(mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5), "MQTT 5");
    require(mosquitto_int_option(client, MOSQ_OPT_TCP_NODELAY, 1), "TCP_NODELAY");
    if (settings.user) {
        const char* password = settings.password ? settings.password->c_str() : nullptr;
        require(mosquitto_username_pw_set(client, settings.user->c_str(), password), "the user's name");
    }
    if (settings.authority) {
        check_authority(*settings.authority);
        require(mosquitto_tls_set(client, settings.authority->c_str(), nullptr, nullptr, nullptr, nullptr),
                settings.authority->string());
        if (is_name(broker_.host)) demand_name(client, broker_.host);
    }
    set_callbacks();
}

void BrokerConnection::start(const std::function<void(const std::string&)>& on_wait) {
    for (std::string told; const auto why = connect_first(); std::this_thread::sleep_for(retry_delay)) {
        if (std::exchange(told, *why) != *why) on_wait(*why);
    }
    mosquitto_threaded_set(client_.get(), true);
    thread_ = std::jthread([this](const std::stop_token& stop) { keep_up(stop); });
}

int BrokerConnection::connect(const std::stop_token& stop) {
    int result = MOSQ_ERR_EAI;
    for (const std::string& address : addresses_of(broker_.host)) {
        // libmosquitto adds the file's authorities at each connection, and never takes one out.
        if (tls_) SSL_CTX_set_cert_store(tls_.get(), X509_STORE_new());
        const MqttMessage will = handlers_.will(tries_);
        require(mosquitto_will_set(client_.get(), will.topic.c_str(), size_of(will), will.text.data(), will.qos,
                                   will.retained),
                will.topic);
        result = connect_within_limits(
            [&] { return mosquitto_connect(client_.get(), address.c_str(), broker_.port, keep_alive_s_); });
        if (result == MOSQ_ERR_SUCCESS) ++tries_;
        const net::MachineTime limit = net::machine_now() + patience;
        while (!connected_ && result == MOSQ_ERR_SUCCESS && net::machine_now() < limit && !stop.stop_requested())
            result = take_turn();
        if (connected_) tls_ = tls_context_of(client_.get());
        if (connected_ || result == MOSQ_ERR_PROTOCOL || stop.stop_requested()) break;
    }
    return result;
}

std::optional<std::string> BrokerConnection::connect_first() {
    const int result = connect({});
    if (connected_) return std::nullopt;
    const std::string failure = result == MOSQ_ERR_SUCCESS ? "it does not answer"
                                : result == MOSQ_ERR_TLS   ? "it is not there, or does not speak TLS on that port"
                                                           : mosquitto_strerror(result);
    const std::string name = "the broker at " + to_string(broker_);
    if (const std::string why = objection(); !why.empty()) throw std::runtime_error(fmt::format("{}: {}", name, why));
    if (result == MOSQ_ERR_PROTOCOL) require(result, name);
    answer_ = -1;
    return fmt::format("{}: {}", name, failure);
}

/// What no further try will mend, if anything.
std::string BrokerConnection::objection() const {
    if (const long error = certificate_error_; error != X509_V_OK) {
        // libmosquitto checks an address itself, and sets no code for it.
        return fmt::format("its certificate is refused: {}",
                           error == X509_V_ERR_UNSPECIFIED || error == X509_V_ERR_HOSTNAME_MISMATCH
                               ? "it is for another host"
                               : X509_verify_cert_error_string(error));
    }
    if (const char* refusal = tls_refusal_) return refusal;
    const int answer = answer_;
    const bool may_pass = answer == MQTT_RC_SERVER_UNAVAILABLE || answer == MQTT_RC_SERVER_BUSY;
    return answer > 0 && !may_pass ? mosquitto_reason_string(answer) : "";
}

std::string BrokerConnection::trouble(std::string_view own_name, bool is_too_large) const {
    if (is_too_large) return "has a limit on the size of packets that is too low";
    if (short_connections_ >= evictions)
        return fmt::format("keeps ending the connection, as when another bridge of this plant has the same {}",
                           own_name);
    if (connected_) return "is too slow";
    const std::string why = objection();
    return why.empty() ? "is gone" : fmt::format("can't be used ({})", why);
}

void BrokerConnection::hang_up() { mosquitto_disconnect_v5(client_.get(), MQTT_RC_DISCONNECT_WITH_WILL_MSG, nullptr); }

BrokerConnection::~BrokerConnection() {
    hang_up();
    const net::MachineTime limit = net::machine_now() + 2s;
    while (connected_ && net::machine_now() < limit) std::this_thread::sleep_for(10ms);
}

// libmosquitto's own thread gives up for good after some errors, such as a failed look-up of the broker's name.
void BrokerConnection::keep_up(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
        const bool is_up = take_turn() == MOSQ_ERR_SUCCESS;
        const bool is_recent = net::machine_now() < accepted_ + short_connection;
        if (!is_recent) short_connections_ = 0;
        if (is_up) continue;
        if (is_recent) ++short_connections_;
        // A ping waits behind what was published before it. If a connection's first message needs longer than the
        // keep-alive, as a birth may on a narrow link, either end gives up, and would do so each time.
        if (has_probed_ && !has_answered_ && net::machine_now() >= accepted_ + std::chrono::seconds(keep_alive_s_))
            keep_alive_s_ = std::min(4 * keep_alive_s_, longest_keep_alive_s);
        has_probed_ = has_answered_ = false;
        accepted_ = net::MachineTime::min();
        connected_ = false;
        handlers_.on_down();
        std::this_thread::sleep_for(retry_delay);
        if (!stop.stop_requested()) connect(stop);
    }
}

int BrokerConnection::take_turn() {
    pollfd socket{.fd = mosquitto_socket(client_.get()), .events = POLLIN};
    const auto* session = static_cast<const SSL*>(mosquitto_ssl_get(client_.get()));
    const net::MachineTime before = net::machine_now();
    if (poll(&socket, 1, 0) == 0 && (session == nullptr || SSL_pending(session) == 0)) empty_at_ = before;
    const int result = mosquitto_loop(client_.get(), turn_ms, 1);
    // After a reset in a TLS handshake it returns at once, until the keep-alive is over.
    if (!connected_) std::this_thread::sleep_for(5ms);
    handlers_.on_turn();
    return result;
}

void BrokerConnection::set_callbacks() {
    mosquitto_connect_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int reason) {
        BrokerConnection& link = *static_cast<BrokerConnection*>(owner);
        link.certificate_error_ = X509_V_OK;
        link.tls_refusal_ = nullptr;
        if (reason == 0) {
            link.accepted_ = net::machine_now();
            link.handlers_.on_up(link.tries_ - 1);
        }
        link.connected_ = reason == 0;
        link.answer_ = reason;
    });
    mosquitto_disconnect_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int /*reason*/) {
        static_cast<BrokerConnection*>(owner)->connected_ = false;
    });
    mosquitto_publish_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int /*message*/) {
        static_cast<BrokerConnection*>(owner)->handlers_.on_sent();
    });
    mosquitto_unsubscribe_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int message) {
        static_cast<BrokerConnection*>(owner)->has_answered_ = true;
        static_cast<BrokerConnection*>(owner)->handlers_.on_answer(message);
    });
    mosquitto_subscribe_callback_set(
        client_.get(), [](mosquitto* /*client*/, void* owner, int /*message*/, int count, const int* results) {
            if (count > 0 && *results >= MQTT_RC_UNSPECIFIED)
                static_cast<BrokerConnection*>(owner)->handlers_.on_denied(mosquitto_reason_string(*results));
        });
    mosquitto_message_callback_set(
        client_.get(), [](mosquitto* /*client*/, void* owner, const mosquitto_message* message) {
            const std::span bytes(static_cast<const char*>(message->payload),
                                  static_cast<std::size_t>(message->payloadlen));
            BrokerConnection& link = *static_cast<BrokerConnection*>(owner);
            link.handlers_.on_message({message->topic, {bytes.begin(), bytes.end()}, message->retain}, link.empty_at_);
        });
    // libmosquitto's errors say only that the check failed, and it frees the session that knows why before it returns.
    mosquitto_log_callback_set(client_.get(), [](mosquitto* client, void* owner, int level, const char* text) {
        for (const auto& [alert, refusal] : tls_refusals) {
            if (std::string_view(text).find(alert) != std::string_view::npos)
                static_cast<BrokerConnection*>(owner)->tls_refusal_ = refusal;
        }
        const auto* session = level == MOSQ_LOG_ERR ? static_cast<const SSL*>(mosquitto_ssl_get(client)) : nullptr;
        if (session != nullptr)
            static_cast<BrokerConnection*>(owner)->certificate_error_ = SSL_get_verify_result(session);
    });
}

std::optional<int> BrokerConnection::probe() {
    int id = 0;
    has_probed_ = connected_.load();
    return mosquitto_unsubscribe(client_.get(), &id, probe_topic) == MOSQ_ERR_SUCCESS ? std::optional(id)
                                                                                      : std::nullopt;
}

void BrokerConnection::subscribe(const std::string& topic) {
    // Without this option a broker passes a retained message on as if it were an ordinary one.
    mosquitto_subscribe_v5(client_.get(), nullptr, topic.c_str(), 1, MQTT_SUB_OPT_RETAIN_AS_PUBLISHED, nullptr);
}

BrokerConnection::Fate BrokerConnection::publish(const MqttMessage& message) {
    mosquitto_property* properties = nullptr;
    if (message.life)
        mosquitto_property_add_int32(&properties, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL, message.life->count());
    const int result = mosquitto_publish_v5(client_.get(), nullptr, message.topic.c_str(), size_of(message),
                                            message.text.data(), message.qos, message.retained, properties);
    mosquitto_property_free_all(&properties);
    return result == MOSQ_ERR_SUCCESS           ? Fate::queued
           : result == MOSQ_ERR_OVERSIZE_PACKET ? Fate::too_large
                                                : Fate::failed;
}

}  // namespace punctual::bridge

#include "punctual/bridge/mqtt_link.hpp"

#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <openssl/ssl.h>

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <cerrno>
#include <csignal>
#include <future>

#include "punctual/air/mixing.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::bridge {
namespace {

/// The least that libmosquitto allows. A broker gives a silent client one and a half times as long.
constexpr int keep_alive_s = 5;
constexpr Duration patience = 5s;
/// For each of the broker's addresses. TCP sends a lost request again after 1 s.
constexpr Duration address_limit = 2s;
constexpr Duration retry_delay = 500ms;
/// Two bridges of one name throw each other off after every `retry_delay`. A broker that restarts does so only once.
constexpr Duration short_connection = 4 * retry_delay;
constexpr int evictions = 3;
constexpr int turn_ms = BrokerLag::probe_gap / 1ms;
constexpr Duration longest_flush = 1s;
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

/// Any other name may resolve to another machine by the next connection.
bool is_loopback(const std::string& host) {
    std::error_code error;
    const asio::ip::address address = asio::ip::make_address(host, error);
    return error ? host == "localhost" : address.is_loopback();
}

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

void check_password_is_safe(const BrokerSettings& settings) {
    if (!settings.user || !settings.password || settings.authority || is_loopback(settings.broker.host)) return;
    throw BadInput(
        fmt::format("the password would go to {} in clear: give --ca-file to use TLS", to_string(settings.broker)));
}

MqttLink::MqttLink(const BrokerSettings& settings, const MqttMessage& will,
                   const std::function<void(const std::string&)>& on_wait)
    : broker_(settings.broker), client_(new_client(this, client_name(settings.plant, will.topic)), mosquitto_destroy) {
    check_password_is_safe(settings);
    mosquitto* client = client_.get();
    require(mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5), "MQTT 5");
    require(mosquitto_int_option(client, MOSQ_OPT_TCP_NODELAY, 1), "TCP_NODELAY");
    require(mosquitto_will_set(client, will.topic.c_str(), size_of(will), will.text.data(), 0, will.retained),
            will.topic);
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
    for (std::string told; const auto why = connect_first(); std::this_thread::sleep_for(retry_delay)) {
        if (std::exchange(told, *why) != *why) on_wait(*why);
    }
    mosquitto_threaded_set(client, true);
    thread_ = std::jthread([this](const std::stop_token& stop) { keep_up(stop); });
}

int MqttLink::connect(const std::stop_token& stop) {
    int result = MOSQ_ERR_EAI;
    for (const std::string& address : addresses_of(broker_.host)) {
        // libmosquitto adds the file's authorities at each connection, and never takes one out.
        if (tls_) SSL_CTX_set_cert_store(tls_.get(), X509_STORE_new());
        result = connect_within_limits(
            [&] { return mosquitto_connect(client_.get(), address.c_str(), broker_.port, keep_alive_s); });
        const net::MachineTime limit = net::machine_now() + patience;
        while (!connected_ && result == MOSQ_ERR_SUCCESS && net::machine_now() < limit && !stop.stop_requested())
            result = take_turn();
        if (connected_) tls_ = tls_context_of(client_.get());
        if (connected_ || result == MOSQ_ERR_PROTOCOL || stop.stop_requested()) break;
    }
    return result;
}

std::optional<std::string> MqttLink::connect_first() {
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
std::string MqttLink::objection() const {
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

std::string MqttLink::trouble() const {
    if (short_connections_ >= evictions)
        return "keeps ending the connection, as when another bridge of this plant has the same prefix";
    if (connected_) return too_large_ ? "has a limit on the size of packets that is too low" : "is too slow";
    const std::string why = objection();
    return why.empty() ? "is gone" : fmt::format("can't be used ({})", why);
}

MqttLink::~MqttLink() {
    mosquitto_disconnect_v5(client_.get(), MQTT_RC_DISCONNECT_WITH_WILL_MSG, nullptr);
    const net::MachineTime limit = net::machine_now() + 2s;
    while (connected_ && net::machine_now() < limit) std::this_thread::sleep_for(10ms);
}

// libmosquitto's own thread gives up for good after some errors, such as a failed look-up of the broker's name.
void MqttLink::keep_up(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
        const bool is_up = take_turn() == MOSQ_ERR_SUCCESS;
        const bool is_recent = net::machine_now() < accepted_ + short_connection;
        if (!is_recent) short_connections_ = 0;
        if (is_up) continue;
        if (is_recent) ++short_connections_;
        accepted_ = net::MachineTime::min();
        connected_ = false;
        std::this_thread::sleep_for(retry_delay);
        if (!stop.stop_requested()) connect(stop);
    }
}

int MqttLink::take_turn() {
    const int result = mosquitto_loop(client_.get(), turn_ms, 1);
    // After a reset in a TLS handshake it returns at once, until the keep-alive is over.
    if (!connected_) std::this_thread::sleep_for(5ms);
    const std::scoped_lock lock(outbox_mutex_);
    probe();
    return result;
}

void MqttLink::set_callbacks() {
    mosquitto_connect_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int reason) {
        MqttLink& link = *static_cast<MqttLink*>(owner);
        // A new connection starts with nothing queued.
        link.waiting_ = 0;
        link.certificate_error_ = X509_V_OK;
        link.tls_refusal_ = nullptr;
        const std::scoped_lock lock(link.outbox_mutex_);
        link.dropped_ += std::exchange(link.outbox_, {}).size();
        link.connected_ = reason == 0;
        if (reason == 0) link.accepted_ = net::machine_now();
        link.answer_ = reason;
    });
    mosquitto_disconnect_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int /*reason*/) {
        static_cast<MqttLink*>(owner)->connected_ = false;
    });
    mosquitto_publish_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int /*message*/) {
        --static_cast<MqttLink*>(owner)->waiting_;
    });
    mosquitto_unsubscribe_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int message) {
        MqttLink& link = *static_cast<MqttLink*>(owner);
        const std::scoped_lock lock(link.outbox_mutex_);
        link.send(link.outbox_.on_answer(message, net::machine_now()));
    });
    // libmosquitto's errors say only that the check failed, and it frees the session that knows why before it returns.
    mosquitto_log_callback_set(client_.get(), [](mosquitto* client, void* owner, int level, const char* text) {
        for (const auto& [alert, refusal] : tls_refusals) {
            if (std::string_view(text).find(alert) != std::string_view::npos)
                static_cast<MqttLink*>(owner)->tls_refusal_ = refusal;
        }
        const auto* session = level == MOSQ_LOG_ERR ? static_cast<const SSL*>(mosquitto_ssl_get(client)) : nullptr;
        if (session != nullptr) static_cast<MqttLink*>(owner)->certificate_error_ = SSL_get_verify_result(session);
    });
}

void MqttLink::probe() {
    const net::MachineTime now = net::machine_now();
    int id = 0;
    if (connected_ && outbox_.wants_probe(now) &&
        mosquitto_unsubscribe(client_.get(), &id, probe_topic) == MOSQ_ERR_SUCCESS)
        outbox_.on_probe(id, now);
}

void MqttLink::publish(const MqttMessage& message) {
    const std::scoped_lock lock(outbox_mutex_);
    const bool has_room = waiting_ + static_cast<std::int64_t>(outbox_.size()) < most_waiting;
    if (!connected_ || !has_room || !outbox_.add(message, net::machine_now())) send({.dropped = 1});
    probe();
}

void MqttLink::flush() {
    const net::MachineTime limit = net::machine_now() + longest_flush;
    for (;; std::this_thread::sleep_for(BrokerLag::probe_gap)) {
        const std::scoped_lock lock(outbox_mutex_);
        if (!connected_ || outbox_.size() == 0 || net::machine_now() >= limit) return send(outbox_.give_up());
    }
}

void MqttLink::send(const Outbox::Released& released) {
    if (released.dropped > 0) too_large_ = false;
    dropped_ += released.dropped;
    for (const MqttMessage& message : released.messages) {
        mosquitto_property* properties = nullptr;
        if (message.life) {
            mosquitto_property_add_int32(&properties, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL, message.life->count());
        }
        const int result = mosquitto_publish_v5(client_.get(), nullptr, message.topic.c_str(), size_of(message),
                                                message.text.data(), 0, message.retained, properties);
        const bool queued = result == MOSQ_ERR_SUCCESS;
        if (!queued) too_large_ = result == MOSQ_ERR_OVERSIZE_PACKET;
        mosquitto_property_free_all(&properties);
        waiting_ += queued ? 1 : 0;
        ++(queued ? sent_ : dropped_);
    }
}

}  // namespace punctual::bridge

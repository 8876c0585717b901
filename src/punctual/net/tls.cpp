#include "punctual/net/tls.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "punctual/net/acceptor.hpp"
#include "punctual/net/address_ranges.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/host_addresses.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/net/openssl.hpp"
#include "punctual/net/tcp_watch.hpp"
#include "punctual/net/tls_link.hpp"

namespace punctual::net {
namespace {

using asio::ip::tcp;
using Stream = TlsStream;
using Session = std::unique_ptr<SSL, Release<SSL_free>>;

/// With this many more than the listener expects, the oldest unfinished handshake makes room, so strangers can't use up
/// the descriptors.
constexpr std::size_t spare_handshakes = 256;
/// How long an address may take to connect while another is still to be tried. The last has the rest of the attempt.
constexpr Duration address_limit = 500ms;
/// A list of one ALPN name. A drill offers it when it calls, and takes it when it is called.
constexpr std::array<unsigned char, 6> drill_protocol{5, 'd', 'r', 'i', 'l', 'l'};

/// A caller sends this as the server's name, to say that its handshake may wait. No other caller sends a name.
constexpr const char* in_turn_name = "in-turn";

/// Names the datum of a session that is set once the listener knows that its handshake may wait.
int turn_index() {
    static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
    return index;
}

/// Suspends a handshake that may wait, before any of its cryptography.
int await_turn(SSL* session) {
    const unsigned char* name = nullptr;
    std::size_t size = 0;
    const bool may_wait = SSL_client_hello_get0_ext(session, TLSEXT_TYPE_server_name, &name, &size) == 1;
    return may_wait && SSL_get_ex_data(session, turn_index()) == nullptr ? SSL_CLIENT_HELLO_RETRY
                                                                         : SSL_CLIENT_HELLO_SUCCESS;
}

/// Turns a drill's caller away from a real listener, and a real caller from a drill's.
template <bool IsDrill>
int on_hello(SSL* session, int* alert, void* /*context*/) {
    constexpr std::size_t length_bytes = 2;
    const unsigned char* offer = nullptr;
    std::size_t size = 0;
    SSL_client_hello_get0_ext(session, TLSEXT_TYPE_application_layer_protocol_negotiation, &offer, &size);
    const bool is_drill =
        size > length_bytes && std::ranges::equal(std::span(offer, size).subspan(length_bytes), drill_protocol);
    if (is_drill == IsDrill) return await_turn(session);
    *alert = SSL_AD_NO_APPLICATION_PROTOCOL;
    return SSL_CLIENT_HELLO_ERROR;
}

int take_drill_protocol(SSL* /*link*/, const unsigned char** taken, unsigned char* taken_size,
                        const unsigned char* offered, unsigned offered_size, void* /*context*/) {
    if (!std::ranges::equal(std::span(offered, offered_size), drill_protocol)) return SSL_TLSEXT_ERR_NOACK;
    *taken = &drill_protocol[1];
    *taken_size = drill_protocol[0];
    return SSL_TLSEXT_ERR_OK;
}

/// Whether this end is a drill's, and has called a real part of a release up to 0.4.0, which takes any caller.
bool leaves_drill(Stream& stream, const Credential& own) {
    const unsigned char* protocol = nullptr;
    unsigned size = 0;
    SSL_get0_alpn_selected(stream.native_handle(), &protocol, &size);
    return own.is_drill && size == 0;
}

const char* across_drill(const Credential& own) {
    return own.is_drill ? "it is not part of this drill, whatever its certificate: its folder has no file named drill"
                        : "it is a drill, and takes no certificate from a real plant's folder";
}

/// Makes the sessions of one listener or connector, each with the credential as it then is.
class SessionMaker {
public:
    explicit SessionMaker(const Credential& credential) { load(credential.current()); }

    Session make() {
        if (const Credential current = credential_.current(); current.pem != credential_.pem) load(current);
        Session session(SSL_new(context_.native_handle()));
        require_openssl(session != nullptr, "making a session");
        // If this end's own certificate has expired too, its date is wrong or nobody has renewed any. Neither may stop
        // a plant. And the authority must reach the gateways in order to renew theirs.
        if (own_.expires <= utc_now() || own_.holder.rights == Rights::authority)
            X509_VERIFY_PARAM_set_flags(SSL_get0_param(session.get()), X509_V_FLAG_NO_CHECK_TIME);
        return session;
    }
    /// Of the last session.
    [[nodiscard]] const Credential& credential() const { return credential_; }

private:
    void load(const Credential& credential) {
        const ParsedCredential parsed = parse(credential);
        context_ = asio::ssl::context(asio::ssl::context::tlsv13);
        SSL_CTX* native = context_.native_handle();
        bool loaded = SSL_CTX_use_certificate(native, parsed.chain.front().get()) == 1 &&
                      SSL_CTX_use_PrivateKey(native, parsed.key.get()) == 1 && SSL_CTX_set_num_tickets(native, 0) == 1;
        for (const Certificate& link : std::span(parsed.chain).subspan(1))
            loaded &= SSL_CTX_add1_chain_cert(native, link.get()) == 1;
        for (const Certificate& root : parsed.authorities)
            loaded &= X509_STORE_add_cert(SSL_CTX_get_cert_store(native), root.get()) == 1;
        if (credential.is_drill) {
            loaded &= SSL_CTX_set_alpn_protos(native, drill_protocol.data(), drill_protocol.size()) == 0;
            SSL_CTX_set_alpn_select_cb(native, take_drill_protocol, nullptr);
        }
        SSL_CTX_set_client_hello_cb(native, credential.is_drill ? on_hello<true> : on_hello<false>, nullptr);
        require_openssl(loaded, "loading a credential");
        context_.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
        credential_ = credential;
        own_ = facts_of(parsed.chain.front().get());
    }

    asio::ssl::context context_{
        asio::ssl::context::tlsv13};  ///< OpenSSL keeps a former one for the streams that use it.
    Credential credential_;
    CertificateFacts own_;
};

void tune(tcp::socket& socket) {
    std::error_code ignored;  // A socket that has closed fails at its first read.
    socket.set_option(tcp::no_delay(true), ignored);
    keep_alive(socket.native_handle());
}

void close(Stream& stream) {
    std::error_code ignored;
    stream.lowest_layer().close(ignored);
}

/// Call it on the thread on which the handshake has just failed. Empty if the caller has only hung up, or if
/// just one end is a drill's, since neither plant is to take notice of the other.
std::string why_refused(const SSL* session) {
    if (const long result = SSL_get_verify_result(session); result != X509_V_OK)
        return X509_verify_cert_error_string(result);
    const char* reason = ERR_reason_error_string(ERR_peek_error());
    const int code = ERR_GET_REASON(ERR_peek_error());
    const bool is_harmless = code == SSL_R_UNEXPECTED_EOF_WHILE_READING || code == SSL_R_CALLBACK_FAILED;
    return reason == nullptr || is_harmless ? "" : reason;
}

/// A gateway's loop has radios to serve, so it only waits for callers' sockets. Worker threads do the handshakes'
/// steps.
class Listener final : public Pending {
public:
    Listener(Loop& loop, const Credential& credential, const tcp::endpoint& endpoint, std::size_t crowd,
             std::function<void(Connection)> on_connection, OnTlsRefusal on_refusal)
        : loop_(loop),
          maker_(credential),
          protocol_(endpoint.protocol()),
          max_handshakes_(crowd + spare_handshakes),
          on_connection_(std::move(on_connection)),
          on_refusal_(std::move(on_refusal)),
          acceptor_(loop, endpoint, [this](tcp::socket socket) { greet(std::move(socket)); }) {}

private:
    /// While a step is under way, only its worker touches the socket, the session and the outcome.
    struct Caller {
        tcp::socket socket;
        Session session;
        Credential shown;
        int outcome = SSL_ERROR_WANT_READ;  ///< Of the last step.
        std::string address;
        std::string refusal;
        bool is_in_turn = false;
        bool awaits_turn = false;
    };
    using CallerPtr = std::shared_ptr<Caller>;

    void greet(tcp::socket socket) {
        if (callers_.size() == max_handshakes_) callers_.pop_front();
        tune(socket);
        std::error_code ignored;  // A socket that has closed fails at its first read.
        socket.non_blocking(true, ignored);
        const auto caller = std::make_shared<Caller>(Caller{std::move(socket), maker_.make(), maker_.credential()});
        caller->address = peer_address(caller->socket.native_handle());
        require_openssl(SSL_set_fd(caller->session.get(), caller->socket.native_handle()) == 1, "taking a call");
        await_socket(callers_.emplace_back(caller), tcp::socket::wait_read);
    }

    void await_socket(const CallerPtr& caller, tcp::socket::wait_type event) {
        caller->socket.async_wait(event, [this, weak = std::weak_ptr(caller)](std::error_code /*error*/) {
            if (const CallerPtr ready = weak.lock()) go_on(ready);
        });
    }

    void go_on(const CallerPtr& caller) {
        if (!caller->is_in_turn) return step(caller);
        caller->awaits_turn = true;
        give_turn();
    }

    void give_turn() {
        const auto next = std::ranges::find(callers_, true, &Caller::awaits_turn);
        if (next == callers_.end() || std::exchange(turn_is_taken_, true)) return;
        (*next)->awaits_turn = false;
        step(*next);
    }

    void step(const CallerPtr& caller) {
        // A caller that has to make room frees its descriptor at once, though its step may be waiting for a worker.
        const std::weak_ptr<Caller> weak = caller;
        loop_.offload(
            [weak] {
                const CallerPtr kept = weak.lock();
                ERR_clear_error();
                if (!kept) return;
                kept->outcome = SSL_get_error(kept->session.get(), SSL_accept(kept->session.get()));
                if (kept->outcome == SSL_ERROR_SSL) kept->refusal = why_refused(kept->session.get());
            },
            [this, weak, had_turn = caller->is_in_turn, alive = std::weak_ptr(alive_)] {
                if (alive.expired()) return;
                if (had_turn) turn_is_taken_ = false;
                give_turn();
                if (const CallerPtr kept = weak.lock()) after_step(kept);
            });
    }

    void after_step(const CallerPtr& caller) {
        if (caller->outcome == SSL_ERROR_WANT_READ) return await_socket(caller, tcp::socket::wait_read);
        if (caller->outcome == SSL_ERROR_WANT_WRITE) return await_socket(caller, tcp::socket::wait_write);
        if (caller->outcome == SSL_ERROR_WANT_CLIENT_HELLO_CB) {
            caller->is_in_turn = true;
            require_openssl(SSL_set_ex_data(caller->session.get(), turn_index(), caller.get()) == 1, "taking a call");
            return go_on(caller);
        }
        callers_.remove(caller);
        if (on_refusal_ && !caller->refusal.empty()) on_refusal_(caller->address, caller->refusal);
        if (caller->outcome != SSL_ERROR_NONE) return;
        on_connection_(connection_of(*caller));
    }

    Connection connection_of(Caller& caller) const {
        const Identity peer = identity_of(SSL_get0_peer_certificate(caller.session.get()));
        const auto parts =
            std::make_shared<std::pair<Descriptor, Session>>(caller.socket.release(), std::move(caller.session));
        return {peer, [parts, protocol = protocol_, shown = caller.shown](Loop& loop) {
                    tcp::socket socket(loop.context(), protocol, parts->first.release());
                    return tls_link(std::make_shared<Stream>(std::move(socket), parts->second.release()), shown);
                }};
    }

    Loop& loop_;
    SessionMaker maker_;
    tcp protocol_;
    std::size_t max_handshakes_;
    std::function<void(Connection)> on_connection_;
    OnTlsRefusal on_refusal_;
    std::list<CallerPtr> callers_;  ///< Those whose handshakes have yet to end, oldest first.
    bool turn_is_taken_ = false;
    std::shared_ptr<bool> alive_ = std::make_shared<bool>();
    Acceptor<tcp> acceptor_;
};

/// The steps of one attempt, which live on until the one in flight has ended.
class Call : public std::enable_shared_from_this<Call> {
public:
    Call(Loop& loop, SessionMaker& maker, std::shared_ptr<HostAddresses> addresses, Identity expected,
         Handshake handshake, OnConnect on_connect)
        : pause_(loop.context()),
          addresses_(std::move(addresses)),
          stream_(std::make_shared<Stream>(loop.context(), maker.make().release())),
          shown_(maker.credential()),
          expected_(std::move(expected)),
          on_connect_(std::move(on_connect)) {
        if (handshake == Handshake::in_turn)
            require_openssl(SSL_set_tlsext_host_name(stream_->native_handle(), in_turn_name) == 1, "naming a call");
    }

    void begin() {
        addresses_->refresh();
        await_addresses(0us);
    }

    void abandon() {
        if (std::exchange(on_connect_, nullptr)) close(*stream_);
    }

private:
    void await_addresses(Duration pause) {
        pause_.expires_after(pause);
        pause_.async_wait([self = shared_from_this()](std::error_code error) {
            if (!self->goes_on(error)) return;
            self->order_ = self->addresses_->next_order();
            if (!self->order_.empty()) return self->connect();
            if (self->goes_on(self->addresses_->failure())) self->await_addresses(2ms);
        });
    }

    /// Asio's own connect to a list would wait for a silent address as long as TCP does, which is minutes.
    void connect() {
        const bool is_last = turn_ + 1 == order_.size();
        close(*stream_);
        stream_->next_layer().async_connect(order_[turn_], [self = shared_from_this(), is_last](std::error_code error) {
            if (!self->on_connect_) return;
            self->connecting_ = false;
            if (!is_last && (error || !self->stream_->next_layer().is_open())) {
                ++self->turn_;
                return self->connect();
            }
            if (self->goes_on(error)) self->shake_hands();
        });
        connecting_ = true;
        if (is_last) return;
        pause_.expires_after(address_limit);
        pause_.async_wait([self = shared_from_this(), turn = turn_](std::error_code error) {
            if (!error && self->connecting_ && self->turn_ == turn) close(*self->stream_);
        });
    }

    void shake_hands() {
        tune(stream_->next_layer());
        stream_->set_verify_callback([this](bool trusted, asio::ssl::verify_context& chain) {
            return trusted && is_expected(X509_STORE_CTX_get0_cert(chain.native_handle()));
        });
        stream_->async_handshake(Stream::client, [self = shared_from_this()](std::error_code error) {
            if (self->on_connect_ && error.category() == asio::error::get_ssl_category() &&
                ERR_GET_REASON(error.value()) == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL)
                return self->fail(across_drill(self->shown_));
            if (self->trusts_peer() && self->goes_on(error)) self->finish();
        });
    }

    /// Asked within the handshake, so that another who answers never gets a link, which it would take for the newest.
    bool is_expected(const X509* certificate) {
        try {
            const Identity peer = identity_of(certificate);
            if (!peer.is_same_holder(expected_)) {
                distrust_ =
                    fmt::format("answered by {} {} instead of {}", name(peer.rights), peer.name, expected_.name);
            } else if (leaves_drill(*stream_, shown_)) {
                distrust_ = across_drill(shown_);
            } else {
                return true;
            }
        } catch (const std::exception& error) {  // It must not pass through OpenSSL.
            distrust_ = error.what();
        }
        return false;
    }

    void finish() {
        addresses_->prefer(order_[turn_]);
        std::exchange(on_connect_, nullptr)(tls_link(stream_, shown_), "");
    }

    /// The handshake fails by itself otherwise, but in words that help nobody.
    bool trusts_peer() {
        const long result = SSL_get_verify_result(stream_->native_handle());
        if (on_connect_ && result != X509_V_OK)
            fail(result == X509_V_ERR_CERT_HAS_EXPIRED
                     ? "its certificate has expired: run `punctual renew certificates`"
                     : distrust_);
        return on_connect_ != nullptr;
    }

    bool goes_on(std::error_code error) {
        if (on_connect_ && error) fail(error.message());
        return on_connect_ != nullptr;
    }

    void fail(const std::string& reason) {
        std::exchange(on_connect_, nullptr)(nullptr, fmt::format("{}: {}", to_string(addresses_->endpoint()), reason));
    }

    asio::steady_timer pause_;
    std::shared_ptr<HostAddresses> addresses_;
    HostAddresses::List order_;
    std::size_t turn_ = 0;  ///< The place in `order_` of the address being tried.
    bool connecting_ = false;
    std::shared_ptr<Stream> stream_;
    Credential shown_;
    Identity expected_;
    std::string distrust_ = "its certificate is another plant's, or from a retired authority";
    OnConnect on_connect_;
};

class Attempt final : public Pending {
public:
    explicit Attempt(std::shared_ptr<Call> call) : call_(std::move(call)) { call_->begin(); }
    ~Attempt() override { call_->abandon(); }

private:
    std::shared_ptr<Call> call_;
};

}  // namespace

std::unique_ptr<Pending> listen_tls(Loop& loop, const Credential& credential, const Endpoint& endpoint,
                                    OnTlsAccept on_accept, OnTlsRefusal on_refusal) {
    const auto serve_here = [&loop, on_accept = std::move(on_accept)](const Connection& connection) {
        on_accept(connection.link_on(loop));
    };
    return listen_tls_for_crowd(loop, credential, endpoint, 0, serve_here, std::move(on_refusal));
}

std::unique_ptr<Pending> listen_tls_for_crowd(Loop& loop, const Credential& credential, const Endpoint& endpoint,
                                              std::size_t crowd, std::function<void(Connection)> on_connection,
                                              OnTlsRefusal on_refusal) {
    try {
        return std::make_unique<Listener>(loop, credential, HostAddresses::to_listen_on(endpoint), crowd,
                                          std::move(on_connection), std::move(on_refusal));
    } catch (const std::system_error& error) {
        throw std::runtime_error(fmt::format("cannot listen on {}: {}", to_string(endpoint), error.code().message()));
    }
}

Connector tls_connector(Loop& loop, const Credential& credential, const Endpoint& endpoint, const Identity& expected,
                        Handshake handshake) {
    return tls_connector(loop, credential, std::make_shared<HostAddresses>(endpoint), expected, handshake);
}

Connector tls_connector(Loop& loop, const Credential& credential, std::shared_ptr<HostAddresses> addresses,
                        const Identity& expected, Handshake handshake) {
    return [&loop, maker = std::make_shared<SessionMaker>(credential), addresses = std::move(addresses), expected,
            handshake](OnConnect on_connect) {
        return std::make_unique<Attempt>(
            std::make_shared<Call>(loop, *maker, addresses, expected, handshake, std::move(on_connect)));
    };
}

}  // namespace punctual::net

#include "punctual/net/tls.hpp"

#include <fmt/core.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "punctual/net/acceptor.hpp"
#include "punctual/net/host_addresses.hpp"
#include "punctual/net/openssl.hpp"
#include "punctual/net/stream_link.hpp"
#include "punctual/net/tcp_watch.hpp"

namespace punctual::net {
namespace {

using asio::ip::tcp;
using Stream = asio::ssl::stream<tcp::socket>;

/// Beyond this, the oldest unfinished handshake makes room, so strangers can't use up the descriptors.
constexpr std::size_t max_handshakes = 256;
/// How long an address may take to connect while another is still to be tried. The last has the rest of the attempt.
constexpr Duration address_limit = 500ms;

std::shared_ptr<asio::ssl::context> make_context(const Credential& credential) {
    const ParsedCredential parsed = parse(credential);
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13);
    SSL_CTX* native = context->native_handle();
    require_openssl(SSL_CTX_use_certificate(native, parsed.certificate.get()) == 1 &&
                        SSL_CTX_use_PrivateKey(native, parsed.key.get()) == 1 &&
                        X509_STORE_add_cert(SSL_CTX_get_cert_store(native), parsed.authority.get()) == 1 &&
                        SSL_CTX_set_num_tickets(native, 0) == 1,
                    "loading a credential");
    context->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    return context;
}

void tune(tcp::socket& socket) {
    std::error_code ignored;  // A socket that has closed fails at its first read.
    socket.set_option(tcp::no_delay(true), ignored);
    keep_alive(socket.native_handle());
}

void close(Stream& stream) {
    std::error_code ignored;
    stream.lowest_layer().close(ignored);
}

Identity peer_of(Stream& stream) { return identity_of(SSL_get0_peer_certificate(stream.native_handle())); }

std::unique_ptr<Link> link_over(const std::shared_ptr<Stream>& stream) {
    std::error_code ignored;  // A socket that has closed fails at its first read.
    stream->next_layer().non_blocking(true, ignored);
    auto link = std::make_unique<StreamLink<Stream>>(
        stream, peer_of(*stream), [](Stream& tls) { return BIO_ctrl_pending(SSL_get_rbio(tls.native_handle())) > 0; });
    link->watch(TcpWatch::period, TcpWatch(stream->next_layer().native_handle()));
    return link;
}

class Listener final : public Pending {
public:
    Listener(Loop& loop, const Credential& credential, const tcp::endpoint& endpoint, OnTlsAccept on_accept)
        : context_(make_context(credential)),
          on_accept_(std::move(on_accept)),
          acceptor_(loop, endpoint, [this](tcp::socket socket) { greet(std::move(socket)); }) {}

    ~Listener() override {
        for (const auto& stream : *handshakes_) close(*stream);
    }

private:
    void greet(tcp::socket socket) {
        if (handshakes_->size() == max_handshakes) {
            close(*handshakes_->front());
            handshakes_->pop_front();
        }
        tune(socket);
        const auto stream = handshakes_->emplace_back(std::make_shared<Stream>(std::move(socket), *context_));
        stream->async_handshake(Stream::server,
                                [this, stream, alive = std::weak_ptr(handshakes_)](std::error_code error) {
                                    if (alive.expired() || handshakes_->remove(stream) == 0 || error) return;
                                    on_accept_(link_over(stream));
                                });
    }

    using Streams = std::list<std::shared_ptr<Stream>>;
    std::shared_ptr<asio::ssl::context> context_;
    OnTlsAccept on_accept_;
    std::shared_ptr<Streams> handshakes_ = std::make_shared<Streams>();
    Acceptor<tcp> acceptor_;
};

/// The steps of one attempt, which live on until the one in flight has ended.
class Call : public std::enable_shared_from_this<Call> {
public:
    Call(Loop& loop, asio::ssl::context& context, std::shared_ptr<HostAddresses> addresses, Identity expected,
         OnConnect on_connect)
        : pause_(loop.context()),
          addresses_(std::move(addresses)),
          stream_(std::make_shared<Stream>(loop.context(), context)),
          expected_(std::move(expected)),
          on_connect_(std::move(on_connect)) {}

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
            if (self->trusts_peer() && self->goes_on(error)) self->finish();
        });
    }

    /// Asked within the handshake, so that another who answers never gets a link, which it would take for the newest.
    bool is_expected(const X509* certificate) {
        try {
            const Identity peer = identity_of(certificate);
            if (peer.name == expected_.name && peer.rights == expected_.rights) return true;
            distrust_ = fmt::format("answered by {} {} instead of {}", name(peer.rights), peer.name, expected_.name);
        } catch (const std::exception& error) {  // It must not pass through OpenSSL.
            distrust_ = error.what();
        }
        return false;
    }

    void finish() {
        addresses_->prefer(order_[turn_]);
        std::exchange(on_connect_, nullptr)(link_over(stream_), "");
    }

    /// The handshake fails by itself otherwise, but in words that help nobody.
    bool trusts_peer() {
        if (on_connect_ && SSL_get_verify_result(stream_->native_handle()) != X509_V_OK) fail(distrust_);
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
    Identity expected_;
    std::string distrust_ = "its certificate is another plant's";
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
                                    OnTlsAccept on_accept) {
    try {
        return std::make_unique<Listener>(loop, credential, HostAddresses::ask_name_server(endpoint).front(),
                                          std::move(on_accept));
    } catch (const std::system_error& error) {
        throw std::runtime_error(fmt::format("cannot listen on {}: {}", to_string(endpoint), error.code().message()));
    }
}

Connector tls_connector(Loop& loop, const Credential& credential, const Endpoint& endpoint, const Identity& expected) {
    return tls_connector(loop, credential, std::make_shared<HostAddresses>(endpoint), expected);
}

Connector tls_connector(Loop& loop, const Credential& credential, std::shared_ptr<HostAddresses> addresses,
                        const Identity& expected) {
    return
        [&loop, context = make_context(credential), addresses = std::move(addresses), expected](OnConnect on_connect) {
            return std::make_unique<Attempt>(
                std::make_shared<Call>(loop, *context, addresses, expected, std::move(on_connect)));
        };
}

}  // namespace punctual::net

#include "punctual/net/tls_link.hpp"

#include "punctual/net/credential_file.hpp"
#include "punctual/net/openssl.hpp"
#include "punctual/net/stream_link.hpp"
#include "punctual/net/tcp_watch.hpp"

namespace punctual::net {
namespace {

/// Of Ed25519.
constexpr std::size_t signature_bytes = 64;
/// Two ends whose files are renewed together notice that up to a second apart.
constexpr Duration time_to_show_renewal = 2s;
static_assert(time_to_show_renewal + 2 * TcpWatch::period <= retired_link_life);
/// A control message of this size is the generation of the oldest authority that its sender trusts.
constexpr std::size_t generation_bytes = 4;
/// An empty one is an invitation.
constexpr std::size_t invitation_bytes = 0;
constexpr const char* retired_text = "its certificate is from a retired authority";

using Signing = std::unique_ptr<EVP_MD_CTX, Release<EVP_MD_CTX_free>>;
using Binding = std::array<std::uint8_t, 32>;

/// A secret of this session and of one end of it (RFC 8446, 7.5). A signature of that is of no use on another link.
Binding binding_of(SSL* session, bool of_server) {
    const std::string_view label = of_server ? "EXPERIMENTAL Punctual server" : "EXPERIMENTAL Punctual client";
    Binding binding{};
    require_openssl(SSL_export_keying_material(session, binding.data(), binding.size(), label.data(), label.size(),
                                               nullptr, 0, 0) == 1,
                    "naming a session");
    return binding;
}

/// In TLS 1.3 a caller learns that it was refused only when it first reads.
std::string explained(const std::string& reason) {
    if (reason.find("alert certificate expired") != std::string::npos)
        return "this end's certificate has expired: run `punctual renew certificates`, and copy credential.pem here";
    if (reason.find("alert unknown ca") != std::string::npos)
        return "this end's certificate is from a retired authority: copy the renewed credential.pem here";
    return reason;
}

class TlsLink final : public Link {
public:
    TlsLink(const std::shared_ptr<TlsStream>& stream, Credential shown)
        : session_(stream->native_handle()),
          shown_(std::move(shown)),
          link_(stream, identity_of(SSL_get0_peer_certificate(session_)),
                [](TlsStream& tls) { return BIO_ctrl_pending(SSL_get_rbio(tls.native_handle())) > 0; }) {
        Chain chain{shared(SSL_get0_peer_certificate(session_))};
        const STACK_OF(X509)* sent = SSL_get_peer_cert_chain(session_);
        for (int i = 0; i < sk_X509_num(sent); ++i) chain.push_back(shared(sk_X509_value(sent, i)));
        set_peers_chain(std::move(chain));
        link_.on_control([this](ByteView message) {
            if (message.size() == invitation_bytes) return on_invitation_ ? on_invitation_() : void();
            message.size() == generation_bytes ? take_oldest_authority(message) : take_renewal(message);
        });
        link_.watch(TcpWatch::period, [this, tcp = TcpWatch(stream->next_layer().native_handle())]() mutable {
            follow_credential();
            if (refused_ || (distrusted_at_ && machine_now() > *distrusted_at_ + time_to_show_renewal))
                return std::optional<std::string>(retired_text);
            return tcp();
        });
    }
    ~TlsLink() override {
        if (shown_.file) shown_.file->forget_peer(this);
    }

    void start(Handlers handlers) override {
        // The other end can draw a handshake out until long after its authority was retired.
        follow_credential();
        refused_ = distrusted_at_.has_value();
        if (refused_) handlers.on_message = [](ByteView /*message*/) {};
        on_invitation_ = std::move(handlers.on_invitation);
        tell_oldest_authority();
        link_.start(
            {std::move(handlers.on_message), [on_close = std::move(handlers.on_close)](const std::string& reason) {
                 if (on_close) on_close(explained(reason));
             }});
    }
    void send(ByteView message) override {
        if (!refused_) link_.send(message);
    }
    void flush() override { link_.flush(); }
    bool invite() override {
        // Only a caller whose handshake may wait names a server.
        if (SSL_is_server(session_) != 1 || SSL_get_servername(session_, TLSEXT_NAMETYPE_host_name) != nullptr)
            return false;
        link_.send_control({});
        return true;
    }
    [[nodiscard]] std::size_t backlog() const override { return link_.backlog(); }
    [[nodiscard]] std::optional<Identity> peer() const override { return link_.peer(); }

private:
    void set_peers_chain(Chain chain) {
        peers_chain_ = std::move(chain);
        distrusted_at_.reset();
        if (shown_.file)
            shown_.file->note_peer(this, facts_of(peers_chain_.front().get()), [this] { end_if_retired(); });
    }

    void end_if_retired() {
        follow_credential();
        if (distrusted_at_) link_.end(retired_text);
    }

    [[nodiscard]] bool joins_gateways() const {
        return shown_.file && peer().value().rights == Rights::gateway &&
               identity_of(SSL_get_certificate(session_)).rights == Rights::gateway;
    }

    void tell_oldest_authority() {
        if (!joins_gateways()) return;
        std::vector<std::uint8_t> message;
        put_uint(message, shown_.file->oldest_authority(), generation_bytes);
        link_.send_control(message);
    }

    /// It may destroy this link.
    void take_oldest_authority(ByteView message) {
        if (refused_ || !joins_gateways()) return;
        const std::shared_ptr<CredentialFile> file = shown_.file;
        const bool had_missed =
            file->retire_before(static_cast<std::uint32_t>(ByteReader(message).take_uint(generation_bytes)));
        // A gateway that rejoins is about to learn keys that were renewed meanwhile.
        const bool rejoins = !std::exchange(has_been_told_, true);
        if (had_missed || rejoins) file->end_retired_links();
    }

    void follow_credential() {
        Credential current = shown_.current();
        if (current.pem == shown_.pem) return;
        shown_ = std::move(current);
        const ParsedCredential own = parse(shown_);
        if (!own.trusts(peers_chain_)) distrusted_at_ = distrusted_at_.value_or(machine_now());
        show_renewal(own);
        tell_oldest_authority();
    }

    /// The new key's signature of the session, and then the chain as PEM.
    void show_renewal(const ParsedCredential& own) {
        const Binding binding = binding_of(session_, SSL_is_server(session_) == 1);
        std::vector<std::uint8_t> renewal(signature_bytes);
        std::size_t size = renewal.size();
        const Signing signing(EVP_MD_CTX_new());
        require_openssl(EVP_DigestSignInit(signing.get(), nullptr, nullptr, nullptr, own.key.get()) == 1 &&
                            EVP_DigestSign(signing.get(), renewal.data(), &size, binding.data(), binding.size()) == 1,
                        "signing a session");
        std::ranges::copy(to_pem(own.chain), std::back_inserter(renewal));
        link_.send_control(renewal);
    }

    /// One that does not hold changes nothing.
    void take_renewal(ByteView renewal) {
        if (renewal.size() < signature_bytes) return;
        Chain chain = certificates_in(std::string(renewal.begin() + signature_bytes, renewal.end()));
        if (chain.empty() || !parse(shown_.current()).trusts(chain)) return;
        const Binding binding = binding_of(session_, SSL_is_server(session_) != 1);
        const Signing signing(EVP_MD_CTX_new());
        const bool is_signed =
            EVP_DigestVerifyInit(signing.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(chain.front().get())) ==
                1 &&
            EVP_DigestVerify(signing.get(), renewal.data(), signature_bytes, binding.data(), binding.size()) == 1;
        ERR_clear_error();
        try {
            if (is_signed && identity_of(chain.front().get()).is_same_holder(peer().value()))
                set_peers_chain(std::move(chain));
        } catch (const std::exception&) {
            return;  // It names no holder.
        }
        // With its former certificate, the other end may have been unable to retire its own issuer.
        tell_oldest_authority();
    }

    SSL* session_;
    Credential shown_;
    StreamLink<TlsStream> link_;
    std::function<void()> on_invitation_;
    Chain peers_chain_;
    std::optional<MachineTime> distrusted_at_;
    bool refused_ = false;  ///< Its other end was distrusted from the start, so no message passes.
    bool has_been_told_ = false;
};

}  // namespace

std::unique_ptr<Link> tls_link(const std::shared_ptr<TlsStream>& stream, const Credential& shown) {
    std::error_code ignored;  // A socket that has closed fails at its first read.
    stream->next_layer().non_blocking(true, ignored);
    return std::make_unique<TlsLink>(stream, shown);
}

}  // namespace punctual::net

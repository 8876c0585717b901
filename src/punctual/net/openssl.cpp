#include "punctual/net/openssl.hpp"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <stdexcept>

namespace punctual::net {
namespace {

using Memory = std::unique_ptr<BIO, Release<BIO_free>>;

Memory reader_of(const std::string& text) {
    return Memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

/// OpenSSL would otherwise ask at the terminal.
int no_password(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*user*/) { return -1; }

void free_list(STACK_OF(X509) * list) { sk_X509_free(list); }

}  // namespace

void require_openssl(bool succeeded, const char* what) {
    if (succeeded) return;
    const char* reason = ERR_reason_error_string(ERR_get_error());
    ERR_clear_error();
    throw std::runtime_error(reason != nullptr ? fmt::format("{} ({})", what, reason) : what);
}

Certificate shared(X509* certificate) {
    X509_up_ref(certificate);
    return {certificate, X509_free};
}

Chain certificates_in(const std::string& pem) {
    const Memory in = reader_of(pem);
    Chain all;
    while (X509* certificate = PEM_read_bio_X509(in.get(), nullptr, no_password, nullptr))
        all.emplace_back(certificate, X509_free);
    ERR_clear_error();
    return all;
}

std::string to_pem(const Chain& certificates, const EVP_PKEY* key) {
    const Memory out(BIO_new(BIO_s_mem()));
    bool written =
        key == nullptr || PEM_write_bio_PrivateKey(out.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1;
    for (const Certificate& certificate : certificates)
        written &= PEM_write_bio_X509(out.get(), certificate.get()) == 1;
    require_openssl(written, "writing a credential");
    char* text = nullptr;
    const auto length = static_cast<std::size_t>(BIO_get_mem_data(out.get(), &text));
    return {text, length};
}

bool ParsedCredential::trusts(const Chain& other) const {
    const std::unique_ptr<X509_STORE, Release<X509_STORE_free>> store(X509_STORE_new());
    const std::unique_ptr<STACK_OF(X509), Release<free_list>> sent(sk_X509_new_null());
    const std::unique_ptr<X509_STORE_CTX, Release<X509_STORE_CTX_free>> check(X509_STORE_CTX_new());
    for (const Certificate& authority : authorities) X509_STORE_add_cert(store.get(), authority.get());
    for (const Certificate& certificate : other) sk_X509_push(sent.get(), certificate.get());
    X509_STORE_set_flags(store.get(), X509_V_FLAG_NO_CHECK_TIME);
    const bool trusted = X509_STORE_CTX_init(check.get(), store.get(), other.front().get(), sent.get()) == 1 &&
                         X509_verify_cert(check.get()) == 1;
    ERR_clear_error();
    return trusted;
}

Credential ParsedCredential::text() const { return {to_pem(chain, key.get()) + to_pem(authorities)}; }

ParsedCredential parse(const Credential& credential) {
    ParsedCredential parsed{
        PrivateKey(PEM_read_bio_PrivateKey(reader_of(credential.pem).get(), nullptr, no_password, nullptr))};
    for (const Certificate& certificate : certificates_in(credential.pem)) {
        const bool is_root = !parsed.chain.empty() && X509_self_signed(certificate.get(), 0) == 1;
        (is_root ? parsed.authorities : parsed.chain).push_back(certificate);
    }
    require_openssl(parsed.key && !parsed.authorities.empty() &&
                        X509_check_private_key(parsed.chain.front().get(), parsed.key.get()) == 1,
                    "not a credential: it needs a private key, its certificate and the authority's, as PEM");
    return parsed;
}

}  // namespace punctual::net

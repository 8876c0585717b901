#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <vector>

#include "punctual/net/credential.hpp"

namespace punctual::net {

template <auto release>
struct Release {
    void operator()(auto* object) const { release(object); }
};
using PrivateKey = std::unique_ptr<EVP_PKEY, Release<EVP_PKEY_free>>;
using Certificate = std::shared_ptr<X509>;
using Chain = std::vector<Certificate>;

/// Throws std::runtime_error with OpenSSL's reason unless `succeeded`.
void require_openssl(bool succeeded, const char* what);

/// One more owner for a certificate that OpenSSL holds.
Certificate shared(X509* certificate);
/// Up to the first that is damaged.
Chain certificates_in(const std::string& pem);
std::string to_pem(const Chain& certificates, const EVP_PKEY* key = nullptr);

/// In the order of the file.
struct ParsedCredential {
    PrivateKey key;
    /// Its own certificate, and then each authority's as the one before it signed it, newest first. Those lead a part
    /// that knows only an earlier authority to trust it.
    Chain chain;
    /// Those that it trusts. Its own issuer is last, so that it shows if a file is cut short.
    Chain authorities;

    /// Whatever the dates.
    [[nodiscard]] bool trusts(const Chain& other) const;
    [[nodiscard]] Credential text() const;
};

ParsedCredential parse(const Credential& credential);

}  // namespace punctual::net

#include "punctual/net/credential.hpp"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "punctual/net/openssl.hpp"

namespace punctual::net {
namespace {

using Buffer = std::unique_ptr<BIO, Release<BIO_free>>;

constexpr std::array<std::string_view, 6> rights_names{"authority",   "gateway", "air",
                                                       "device-host", "reader",  "commander"};

void add_subject_field(X509* certificate, int field, std::string_view text) {
    require_openssl(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                               reinterpret_cast<const unsigned char*>(text.data()),
                                               static_cast<int>(text.size()), -1, 0) == 1,
                    "a certificate's name needs 1 to 64 characters");
}

std::string subject_field(const X509* certificate, int field) {
    std::array<char, 257> text{};
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text.data(), text.size());
    return text.data();
}

void add_extension(X509* certificate, int extension, const char* value) {
    const std::unique_ptr<X509_EXTENSION, Release<X509_EXTENSION_free>> made(
        X509V3_EXT_conf_nid(nullptr, nullptr, extension, value));
    require_openssl(made && X509_add_ext(certificate, made.get(), -1) == 1, "adding a certificate extension");
}

/// Without an `issuer`, the certificate signs itself.
Credential certify(const Identity& identity, const ParsedCredential* issuer) {
    const PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
    const Certificate owned(X509_new());
    X509* certificate = owned.get();
    std::uint64_t serial = 0;
    require_openssl(key && owned && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1,
                    "making a key");
    add_subject_field(certificate, NID_commonName, identity.name);
    add_subject_field(certificate, NID_organizationalUnitName, name(identity.rights));
    add_subject_field(certificate, NID_serialNumber, std::to_string(number(identity.address)));
    if (identity.returns > 0) add_subject_field(certificate, NID_generationQualifier, std::to_string(identity.returns));
    add_extension(certificate, NID_basic_constraints, issuer != nullptr ? "critical,CA:FALSE" : "critical,CA:TRUE");
    add_extension(certificate, NID_key_usage, issuer != nullptr ? "critical,digitalSignature" : "critical,keyCertSign");
    const X509* signer = issuer != nullptr ? issuer->certificate.get() : certificate;
    // A plant must not stop because a machine's date is wrong, so certificates hold for all time (RFC 5280, 4.1.2.5).
    require_openssl(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                        ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
                        ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
                        ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
                        X509_set_issuer_name(certificate, X509_get_subject_name(signer)) == 1 &&
                        X509_set_pubkey(certificate, key.get()) == 1 &&
                        X509_sign(certificate, issuer != nullptr ? issuer->key.get() : key.get(), nullptr) > 0,
                    "signing a certificate");

    const Buffer out(BIO_new(BIO_s_mem()));
    require_openssl(PEM_write_bio_PrivateKey(out.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1 &&
                        PEM_write_bio_X509(out.get(), certificate) == 1 && PEM_write_bio_X509(out.get(), signer) == 1,
                    "writing a credential");
    char* text = nullptr;
    const auto length = static_cast<std::size_t>(BIO_get_mem_data(out.get(), &text));
    return {std::string(text, length)};
}

}  // namespace

void require_openssl(bool succeeded, const char* what) {
    if (succeeded) return;
    const char* reason = ERR_reason_error_string(ERR_get_error());
    ERR_clear_error();
    throw std::runtime_error(reason != nullptr ? fmt::format("{} ({})", what, reason) : what);
}

ParsedCredential parse(const Credential& credential) {
    const Buffer in(BIO_new_mem_buf(credential.pem.data(), static_cast<int>(credential.pem.size())));
    ParsedCredential parsed{PrivateKey(PEM_read_bio_PrivateKey(in.get(), nullptr, nullptr, nullptr)),
                            Certificate(PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr)),
                            Certificate(PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr))};
    require_openssl(parsed.key && parsed.certificate && parsed.authority,
                    "not a credential: it needs a private key, its certificate and the authority's, as PEM");
    return parsed;
}

std::string_view name(Rights rights) { return rights_names.at(static_cast<std::size_t>(rights)); }

Credential make_authority() { return certify({"Punctual", Rights::authority}, nullptr); }

Credential issue(const Credential& authority, const Identity& identity) {
    const ParsedCredential issuer = parse(authority);
    return certify(identity, &issuer);
}

bool of_one_plant(const Credential& first, const Credential& second) {
    return X509_cmp(parse(first).authority.get(), parse(second).authority.get()) == 0;
}

Identity identity_of(const Credential& credential) { return identity_of(parse(credential).certificate.get()); }

Identity identity_of(const X509* certificate) {
    const auto* rights = std::ranges::find(rights_names, subject_field(certificate, NID_organizationalUnitName));
    if (rights == rights_names.end()) throw std::runtime_error("the certificate names no rights");
    const std::string returns = subject_field(certificate, NID_generationQualifier);
    return {subject_field(certificate, NID_commonName), static_cast<Rights>(rights - rights_names.begin()),
            static_cast<Address>(std::stoul(subject_field(certificate, NID_serialNumber))),
            returns.empty() ? 0 : static_cast<std::uint32_t>(std::stoul(returns))};
}

}  // namespace punctual::net

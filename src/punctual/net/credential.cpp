#include "punctual/net/credential.hpp"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "punctual/net/credential_file.hpp"
#include "punctual/net/openssl.hpp"

namespace punctual::net {
namespace {

constexpr std::array<std::string_view, 6> rights_names{"authority",   "gateway", "air",
                                                       "device-host", "reader",  "commander"};

constexpr std::array<std::pair<std::string_view, bool Permit::*>, 3> roles{
    {{"command", &Permit::may_command}, {"take-over", &Permit::may_take_over}, {"configure", &Permit::may_configure}}};

void add_name_field(X509_NAME* subject, int field, std::string_view text) {
    require_openssl(
        X509_NAME_add_entry_by_NID(subject, field, MBSTRING_UTF8, reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()), -1, 0) == 1,
        "a certificate's name needs 1 to 64 characters");
}

std::string name_field(const X509_NAME* subject, int field) {
    std::array<char, 257> text{};
    X509_NAME_get_text_by_NID(subject, field, text.data(), text.size());
    return text.data();
}

std::vector<std::string> name_fields(const X509_NAME* subject, int field) {
    std::vector<std::string> texts;
    for (int place = -1; (place = X509_NAME_get_index_by_NID(subject, field, place)) >= 0;) {
        const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, place));
        texts.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)), ASN1_STRING_length(text));
    }
    return texts;
}

void add_permit(X509_NAME* subject, const Permit& permit) {
    for (const auto& [role, right] : roles) {
        if (permit.*right) add_name_field(subject, NID_role, role);
    }
    for (const std::string& name : permit.only) add_name_field(subject, NID_name, name);
    if (permit.until) add_name_field(subject, NID_description, std::to_string(permit.until->time_since_epoch() / 1s));
}

Permit permit_in(const X509_NAME* subject) {
    Permit permit{.only = name_fields(subject, NID_name)};
    const std::vector<std::string> stated = name_fields(subject, NID_role);
    for (const auto& [role, right] : roles) permit.*right = std::ranges::count(stated, role) > 0;
    for (const std::string& end : name_fields(subject, NID_description)) permit.until = UtcTime{std::stoll(end) * 1s};
    return permit;
}

void add_extension(X509* certificate, int extension, const char* value) {
    const std::unique_ptr<X509_EXTENSION, Release<X509_EXTENSION_free>> made(
        X509V3_EXT_conf_nid(nullptr, nullptr, extension, value));
    require_openssl(made && X509_add_ext(certificate, made.get(), -1) == 1, "adding a certificate extension");
}

Identity identity_in(const X509_NAME* subject) {
    const auto* rights = std::ranges::find(rights_names, name_field(subject, NID_organizationalUnitName));
    if (rights == rights_names.end()) throw std::runtime_error("the certificate names no rights");
    const std::string returns = name_field(subject, NID_generationQualifier);
    return {name_field(subject, NID_commonName), static_cast<Rights>(rights - rights_names.begin()),
            static_cast<Address>(std::stoul(name_field(subject, NID_serialNumber))),
            returns.empty() ? 0 : static_cast<std::uint32_t>(std::stoul(returns)), permit_in(subject)};
}

PrivateKey make_key() {
    PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
    require_openssl(key != nullptr, "making a key");
    return key;
}

/// Without an `issuer`, the certificate signs itself.
Certificate certify(const Identity& identity, EVP_PKEY* key, UtcTime expires, const ParsedCredential* issuer) {
    Certificate owned(X509_new(), X509_free);
    X509* certificate = owned.get();
    std::uint64_t serial = 0;
    require_openssl(owned && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1,
                    "making a certificate");
    X509_NAME* subject = X509_get_subject_name(certificate);
    add_name_field(subject, NID_commonName, identity.name);
    add_name_field(subject, NID_organizationalUnitName, name(identity.rights));
    add_name_field(subject, NID_serialNumber, std::to_string(number(identity.address)));
    if (identity.returns > 0) add_name_field(subject, NID_generationQualifier, std::to_string(identity.returns));
    add_permit(subject, identity.stated);
    const bool signs = issuer == nullptr || identity.is_same_holder(identity_of(issuer->chain.front().get()));
    add_extension(certificate, NID_basic_constraints, signs ? "critical,CA:TRUE" : "critical,CA:FALSE");
    add_extension(certificate, NID_key_usage, signs ? "critical,keyCertSign" : "critical,digitalSignature");
    const X509* signer = issuer != nullptr ? issuer->chain.front().get() : certificate;
    // It holds from 1970, since a machine that has lost its date starts there.
    require_openssl(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                        ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
                        ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
                        ASN1_TIME_set(X509_getm_notAfter(certificate), expires.time_since_epoch() / 1s) != nullptr &&
                        X509_set_issuer_name(certificate, X509_get_subject_name(signer)) == 1 &&
                        X509_set_pubkey(certificate, key) == 1 &&
                        X509_sign(certificate, issuer != nullptr ? issuer->key.get() : key, nullptr) > 0,
                    "signing a certificate");
    return owned;
}

Identity authority_named(std::uint32_t renewals) { return {"Punctual", Rights::authority, Address{}, renewals}; }

ParsedCredential make_root(std::uint32_t renewals) {
    PrivateKey key = make_key();
    const Certificate root = certify(authority_named(renewals), key.get(), utc_now() + authority_life, nullptr);
    return {std::move(key), {root}, {root}};
}

}  // namespace

std::string_view name(Rights rights) { return rights_names.at(static_cast<std::size_t>(rights)); }

Credential Credential::current() const { return {file ? file->current().pem : pem, file, is_drill}; }

Credential make_authority() { return make_root(0).text(); }

Credential renew_authority(const Credential& authority, std::uint32_t generation_in_use) {
    const ParsedCredential former = parse(authority);
    const std::uint32_t renewals = std::max(facts_of(authority).authority, generation_in_use) + 1;
    ParsedCredential next = make_root(renewals);
    next.chain.push_back(certify(authority_named(renewals), next.key.get(), utc_now() + authority_life, &former));
    next.chain.insert(next.chain.end(), former.chain.begin() + 1, former.chain.end());
    next.authorities.insert(next.authorities.begin(), former.authorities.back());
    return next.text();
}

std::uint32_t oldest_authority(const Credential& credential) {
    return facts_of(parse(credential).authorities.front().get()).authority;
}

std::uint64_t authority_serial(const Credential& credential) {
    return facts_of(parse(credential).authorities.back().get()).serial;
}

bool trusts_former_authority(const Credential& credential) { return parse(credential).authorities.size() > 1; }

Credential without_former_authority(const Credential& credential) {
    ParsedCredential parsed = parse(credential);
    parsed.authorities = {parsed.authorities.back()};
    return parsed.text();
}

Credential issue(const Credential& authority, const Identity& identity, Duration life) {
    const ParsedCredential issuer = parse(authority);
    ParsedCredential issued{make_key(), issuer.chain, issuer.authorities};
    const UtcTime expires = std::min(utc_now() + life, facts_of(issuer.chain.front().get()).expires);
    issued.chain.front() = certify(identity, issued.key.get(), expires, &issuer);
    return issued.text();
}

bool of_one_plant(const Credential& first, const Credential& second) {
    const ParsedCredential one = parse(first);
    const ParsedCredential other = parse(second);
    return one.trusts(other.chain) || other.trusts(one.chain);
}

bool is_whole(const Credential& credential) {
    const ParsedCredential parsed = parse(credential);
    return X509_check_issued(parsed.authorities.back().get(), parsed.chain.front().get()) == X509_V_OK;
}

CertificateFacts facts_of(const Credential& credential) { return facts_of(parse(credential).chain.front().get()); }

CertificateFacts facts_of(const X509* certificate) {
    std::tm end{};
    std::uint64_t serial = 0;
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
    // A longer one, from another tool, stays 0.
    if (ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate)) != 1) ERR_clear_error();
    return {identity_of(certificate), UtcTime{timegm(&end) * 1s},
            identity_in(X509_get_issuer_name(certificate)).returns, serial};
}

std::string date_of(UtcTime time) { return fmt::format("{:%F}", fmt::gmtime(time.time_since_epoch() / 1s)); }

Identity identity_of(const Credential& credential) { return facts_of(credential).holder; }

Identity identity_of(const X509* certificate) { return identity_in(X509_get_subject_name(certificate)); }

}  // namespace punctual::net

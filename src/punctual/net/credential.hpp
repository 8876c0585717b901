#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "punctual/core/ids.hpp"
#include "punctual/core/permit.hpp"
#include "punctual/core/time.hpp"

struct x509_st;

namespace punctual::net {

/// What a certificate lets its holder be. A `commander` is a client that may do all, and a `reader` one that may do
/// what its permit says. So a release that knows no permits gives a client too little, and never too much.
enum class Rights : std::uint8_t { authority, gateway, air, device_host, reader, commander };

std::string_view name(Rights rights);

/// A certificate's subject: the name is its CN, the rights are its OU, the address is its serialNumber, and the returns
/// are its generationQualifier, unless there are none. A permit's rights are its roles, its loops and flows are its
/// names, and its end is its description, in seconds since 1970.
struct Identity {
    std::string name;
    Rights rights = Rights::reader;
    Address address{};          ///< Of a gateway.
    std::uint32_t returns = 0;  ///< How often a gateway has been put back on the lists; an authority's generation.
    Permit stated;              ///< A reader's.

    [[nodiscard]] bool is_client() const { return rights == Rights::reader || rights == Rights::commander; }
    [[nodiscard]] Permit permit() const { return rights == Rights::commander ? Permit::full() : stated; }
    [[nodiscard]] bool may_command() const { return permit().may_command; }
    [[nodiscard]] bool is_same_holder(const Identity& other) const {
        return name == other.name && rights == other.rights;
    }
    bool operator==(const Identity&) const = default;
};

class CredentialFile;

/// PEM text: a private key, its certificate, and the certificate of the plant's authority.
struct Credential {
    std::string pem;
    std::shared_ptr<CredentialFile> file{};  ///< If it has one, its links follow that as it is renewed.
    /// Its holder runs from a copy that is only being tried out, and has the same certificate as the real part.
    bool is_drill = false;

    [[nodiscard]] Credential current() const;
};

struct CertificateFacts {
    Identity holder;
    UtcTime expires;
    std::uint32_t authority = 0;  ///< The generation of the authority that signed it, which each renewal raises.
    std::uint64_t serial = 0;
};

/// Shorter would sooner shut out a copy that nobody knows to be lost, and would need more renewals.
inline constexpr std::chrono::days certificate_life{730};
inline constexpr std::chrono::days authority_life = 10 * certificate_life;
/// Leaves a plant that changes things only a few times a year more than one occasion.
inline constexpr std::chrono::days expiry_notice{180};
/// A link lasts no longer than this once one end has taken up a credential that retires the other's authority.
inline constexpr Duration retired_link_life = 3s;

/// A new certificate authority, for one plant.
Credential make_authority();
/// Its successor, with a new key. Both are trusted by the credentials that the successor issues. The successor's
/// generation is above its own, and above `generation_in_use`.
Credential renew_authority(const Credential& authority, std::uint32_t generation_in_use = 0);
/// The generation of the oldest authority that it trusts.
std::uint32_t oldest_authority(const Credential& credential);
/// The serial number of the newest authority that it trusts. That is random, so it tells plants apart.
std::uint64_t authority_serial(const Credential& credential);
bool trusts_former_authority(const Credential& credential);
Credential without_former_authority(const Credential& credential);

/// The certificate ends with its authority's at the latest. Throws std::runtime_error for a name of more than 64
/// characters.
Credential issue(const Credential& authority, const Identity& identity, Duration life = certificate_life);

/// Whether one authority, or it and a successor, issued both.
bool of_one_plant(const Credential& first, const Credential& second);

/// False for a file that is still being copied.
bool is_whole(const Credential& credential);

CertificateFacts facts_of(const Credential& credential);
CertificateFacts facts_of(const x509_st* certificate);
/// Whether the reason for which a call or a link failed is about a certificate, at either end.
inline bool blames_a_certificate(std::string_view failure) {
    return failure.find("certificate") != std::string_view::npos;
}
/// Such as 2029-01-05.
std::string date_of(UtcTime time);

Identity identity_of(const Credential& credential);
Identity identity_of(const x509_st* certificate);

}  // namespace punctual::net

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "punctual/core/ids.hpp"

struct x509_st;

namespace punctual::net {

/// What a certificate lets its holder be. `commander` includes `reader`.
enum class Rights : std::uint8_t { authority, gateway, air, device_host, reader, commander };

std::string_view name(Rights rights);

/// A certificate's subject: the name is its CN, the rights are its OU, the address is its serialNumber, and the returns
/// are its generationQualifier, unless there are none.
struct Identity {
    std::string name;
    Rights rights = Rights::reader;
    Address address{};          ///< Of a gateway.
    std::uint32_t returns = 0;  ///< How often a gateway has been put back on the lists.

    bool operator==(const Identity&) const = default;
};

/// PEM text: a private key, its certificate, and the certificate of the plant's authority.
struct Credential {
    std::string pem;
};

/// A new certificate authority, for one plant.
Credential make_authority();
/// Throws std::runtime_error for a name of more than 64 characters.
Credential issue(const Credential& authority, const Identity& identity);

/// Whether one authority issued both.
bool of_one_plant(const Credential& first, const Credential& second);

Identity identity_of(const Credential& credential);
Identity identity_of(const x509_st* certificate);

}  // namespace punctual::net

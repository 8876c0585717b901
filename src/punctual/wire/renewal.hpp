#pragma once

#include "punctual/core/plant_keys.hpp"
#include "punctual/wire/message.hpp"

// How `punctual renew` gives a gateway new keys and certificates, and learns how far they have come.
namespace punctual::wire {

/// Answered by `RenewalState`. An empty one only asks.
struct Renewal {
    PlantKeys keys;
    std::string credential;  ///< The gateway's own, for its folder.
    static auto fields(auto& self) { return std::tie(self.keys, self.credential); }
};

/// As `net::CertificateFacts`.
struct Certificate {
    std::string holder;
    UtcTime expires;
    std::uint32_t authority = 0;
    std::uint64_t serial = 0;
    static auto fields(auto& self) { return std::tie(self.holder, self.expires, self.authority, self.serial); }
};

/// What a gateway's folder has.
struct FolderSecrets {
    PlantKeys keys;
    std::vector<Certificate> certificates;  ///< Its own first, and then those at the far ends of its links.
    std::string warning;                    ///< What needs renewing, or has gone wrong with that.
    /// The generation before which it will never trust an authority again.
    std::uint32_t oldest_authority = 0;
    static auto fields(auto& self) {
        return std::tie(self.keys, self.certificates, self.warning, self.oldest_authority);
    }
};

struct RenewalState {
    FolderSecrets folder;
    PlantKeys keys;                   ///< Its newest, which its folder may not have yet.
    std::optional<KeyProgress> mesh;  ///< Absent if its router can't change keys.
    static auto fields(auto& self) { return std::tie(self.folder, self.keys, self.mesh); }
};

}  // namespace punctual::wire

namespace punctual {

template <>
inline constexpr PlantKeys::Stage last_value<PlantKeys::Stage> = PlantKeys::Stage::switched;
template <>
inline constexpr bool is_stored<PlantKeys> = true;

template <>
struct Fields<PlantKeys> {
    static auto of(auto& self) {
        auto& [version, stage, key, next, hop_renewals] = self;
        return std::tie(version, stage, key, next, hop_renewals);
    }
};

template <>
struct Fields<KeyProgress> {
    static auto of(auto& self) { return std::tie(self.renewed, self.hop_renewals); }
};

}  // namespace punctual

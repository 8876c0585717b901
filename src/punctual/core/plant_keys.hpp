#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "punctual/core/crypto.hpp"

namespace punctual {

/// While a key is being renewed, its holder seals with one of the two and opens with either.
struct KeyPair {
    Key sealing{};
    std::optional<Key> other;

    /// Of a pair of plant keys: one device's own. The arguments are those of `derive_keys`.
    [[nodiscard]] KeyPair of_device(Address address, std::uint32_t hardware, std::string_view name) const;
    bool operator==(const KeyPair&) const = default;
};

/// What renewals have made of a plant's keys. The key that the plant was *founded* with stands in until the first.
/// It goes on naming the plant's stores, and giving the key with which a device joins.
struct PlantKeys {
    /// A stage begins only once a majority of the gateways has the one before it on disk.
    enum class Stage : std::uint8_t {
        settled,
        announced,  ///< Gateways open with `next` too.
        issued,     ///< Devices are given `next`, and seal with it.
        switched,   ///< Gateways seal with it.
    };

    std::uint64_t version = 0;  ///< Goes up with each step. Of two values, the greater is the newer.
    Stage stage = Stage::settled;
    std::optional<Key> key;
    std::optional<Key> next;
    std::uint32_t hop_renewals = 0;  ///< How often a new hop key has been asked for.

    [[nodiscard]] KeyPair of_gateways(const Key& founding) const;
    /// A device's `other` key is always its former one.
    [[nodiscard]] KeyPair of_devices(const Key& founding) const;

    /// `random` becomes the next key, if this begins a renewal.
    [[nodiscard]] PlantKeys next_stage(const Key& random) const;
    [[nodiscard]] PlantKeys with_new_hop_key() const;

    auto operator<=>(const PlantKeys&) const = default;
};

/// How far one gateway's mesh has come with its `PlantKeys`.
struct KeyProgress {
    std::vector<Address> renewed;    ///< The devices that it has heard under the next key.
    std::uint32_t hop_renewals = 0;  ///< Of the hop key in force.
};

}  // namespace punctual

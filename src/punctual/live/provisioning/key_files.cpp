#include "punctual/live/provisioning/key_files.hpp"

#include "punctual/core/lineage.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/generations.hpp"
#include "punctual/wire/renewal.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

struct FoundingKey {
    static constexpr std::string_view heading = "punctual plant key 1\n";
    Key key{};
    static auto fields(auto& self) { return std::tie(self.key); }
};

/// Gateways pass the newest keys on, so without the tag one damaged or mistaken file would reach them all.
struct RenewedKeys {
    static constexpr std::string_view heading = "punctual renewed keys 1\n";
    PlantKeys keys;
    Tag tag = 0;
    static auto fields(auto& self) { return std::tie(self.keys, self.tag); }
};

Tag tag_of(const PlantKeys& keys, const Key& founding) {
    return CmacKey(CmacKey(founding).digest(encoded(std::string(RenewedKeys::heading)))).tag(encoded(keys));
}

/// A gateway learns from the others what a damaged file had.
std::optional<PlantKeys> keys_in(const Path& file, const Key& founding) {
    try {
        if (!fs::exists(file)) return std::nullopt;
        const auto [keys, tag] = host::read_setup<RenewedKeys>(file);
        return tag == tag_of(keys, founding) ? std::optional(keys) : std::nullopt;
    } catch (const std::runtime_error&) {
        return std::nullopt;
    }
}

std::optional<PlantKeys> versioned_keys(const Path& file, const Key& founding) {
    std::optional<PlantKeys> newest;
    for (const auto& [version, each] : generations_of(file)) newest = std::max(newest, keys_in(each, founding));
    return newest;
}

}  // namespace

void make_founding_key(const StateFolder& state) {
    net::write_private_file(state.plant_key(), host::setup_text(FoundingKey{host::random_value<Key>()}));
}

Key read_founding_key(const StateFolder& state) { return host::read_setup<FoundingKey>(state.plant_key()).key; }

std::optional<PlantKeys> readable_keys(const Path& folder, const Key& founding) {
    const Path file = folder / renewed_keys_file;
    return std::max(keys_in(file, founding), versioned_keys(file, founding));
}

PlantKeys read_keys(const Path& folder, const Key& founding) {
    const Path file = folder / renewed_keys_file;
    const bool is_there = fs::exists(file);
    if (const auto keys = readable_keys(folder, founding); keys || !is_there) return keys.value_or(PlantKeys{});
    throw std::runtime_error(file.string() + " is damaged, or another plant's: provision the plant again");
}

void write_keys(const Path& folder, const Key& founding, const PlantKeys& keys) {
    if (keys.version == 0) return;
    const Path file = folder / renewed_keys_file;
    const PlantKeys newest = std::max(keys, readable_keys(folder, founding).value_or(keys));
    const std::string text = host::setup_text(RenewedKeys{newest, tag_of(newest, founding)});
    if (versioned_keys(file, founding) != newest) write_generation(file, newest.version, text);
    if (keys_in(file, founding) != newest) net::write_private_file(file, text);
}

StateKeys::StateKeys(const StateFolder& state) : founding(read_founding_key(state)) {
    std::error_code none;
    for (const Path& gateway : fs::directory_iterator(state.gateways(), none))
        write_keys(state.root, founding, readable_keys(gateway, founding).value_or(PlantKeys{}));
    renewed = read_keys(state.root, founding);
}

void StateKeys::give_to(client::DeviceSetup& setup, const Directory& directory) const {
    const DeviceEntry& device = setup.device;
    const KeyPair own =
        renewed.of_devices(founding).of_device(device.address, device.hardware, name_in_key(directory, device));
    setup.keys = derive_keys(founding, device.address, device.hardware);
    setup.keys.device = own.sealing;
    setup.former.key = own.other;
}

}  // namespace punctual::live

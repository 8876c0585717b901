#include "punctual/live/provisioning/key_files.hpp"

#include "punctual/core/lineage.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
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
PlantKeys readable_keys(const Path& folder, const Key& founding) {
    try {
        return read_keys(folder, founding);
    } catch (const std::runtime_error&) {
        return {};
    }
}

}  // namespace

void make_founding_key(const StateFolder& state) {
    net::write_private_file(state.plant_key(), host::setup_text(FoundingKey{host::random_value<Key>()}));
}

Key read_founding_key(const StateFolder& state) { return host::read_setup<FoundingKey>(state.plant_key()).key; }

PlantKeys read_keys(const Path& folder, const Key& founding) {
    const Path file = folder / renewed_keys_file;
    if (!fs::exists(file)) return {};
    const auto [keys, tag] = host::read_setup<RenewedKeys>(file);
    if (tag == tag_of(keys, founding)) return keys;
    throw std::runtime_error(file.string() + " is damaged, or another plant's: provision the plant again");
}

void write_keys(const Path& folder, const Key& founding, const PlantKeys& keys) {
    if (readable_keys(folder, founding) >= keys) return;
    net::write_private_file(folder / renewed_keys_file, host::setup_text(RenewedKeys{keys, tag_of(keys, founding)}));
}

StateKeys::StateKeys(const StateFolder& state) : founding(read_founding_key(state)) {
    for (const Path& gateway : fs::directory_iterator(state.gateways()))
        write_keys(state.root, founding, readable_keys(gateway, founding));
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

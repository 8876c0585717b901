#include "punctual/live/provisioning/renewal_record.hpp"

#include <fmt/format.h>
#include <nettle/siv-cmac.h>

#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/generations.hpp"
#include "punctual/live/provisioning/key_files.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/outside_records.hpp"
#include "punctual/net/credential.hpp"
#include "punctual/wire/renewal.hpp"

namespace punctual::live {
namespace {

constexpr std::string_view sealed_record = "sealed.keys";

struct SealedKeys {
    static constexpr std::string_view heading = "punctual sealed keys 1\n";
    Buffer bytes;
    static auto fields(auto& self) { return std::tie(self.bytes); }
};

/// AES-SIV (RFC 5297), which is safe with a constant nonce.
class Seal {
public:
    explicit Seal(const Key& founding) {
        Buffer key;
        for (const char* half : {"sealed keys, tag", "sealed keys, cipher"})
            std::ranges::copy(CmacKey(founding).digest(encoded(std::string(half))), std::back_inserter(key));
        siv_cmac_aes128_set_key(&context_, key.data());
    }

    SealedKeys close(const PlantKeys& keys) {
        const Buffer plain = encoded(keys);
        Buffer bytes(plain.size() + SIV_DIGEST_SIZE);
        siv_cmac_aes128_encrypt_message(&context_, 1, &nonce, 0, &nonce, bytes.size(), bytes.data(), plain.data());
        return {bytes};
    }

    std::optional<PlantKeys> open(const SealedKeys& sealed) {
        if (sealed.bytes.size() <= SIV_DIGEST_SIZE) return std::nullopt;
        Buffer plain(sealed.bytes.size() - SIV_DIGEST_SIZE);
        const int is_sound = siv_cmac_aes128_decrypt_message(&context_, 1, &nonce, 0, &nonce, plain.size(),
                                                             plain.data(), sealed.bytes.data());
        return is_sound != 0 ? decode<PlantKeys>(view(plain)) : std::nullopt;
    }

private:
    static constexpr std::uint8_t nonce = 0;
    siv_cmac_aes128_ctx context_{};
};

void update_copy(const StateFolder& state, const auto& write) {
    const auto folder = record_to_write(state, renewals_kind, "");
    if (!folder) return;
    try {
        net::make_private_folder(*folder);
        write(*folder);
    } catch (const std::system_error& error) {
        host::log_line(fmt::format(
            "no copy of the renewals is kept outside the state folder, so back that up again: {}", error.what()));
    }
}

PlantKeys keys_in_copy(const Path& folder, const Key& founding) {
    PlantKeys newest;
    for (const auto& [version, file] : generations_of(folder / sealed_record)) {
        try {
            newest = std::max(newest, Seal(founding).open(host::read_setup<SealedKeys>(file)).value());
        } catch (const std::exception&) {
            host::log_line(fmt::format("{} can't be read. If the state folder is from a backup, renew the plant key",
                                       file.string()));
        }
    }
    return newest;
}

}  // namespace

void record_keys(const StateFolder& state, const PlantKeys& keys) {
    if (keys.version == 0) return;
    const Key founding = read_founding_key(state);
    write_keys(state.root, founding, keys);
    update_copy(state, [&](const Path& folder) {
        if (keys_in_copy(folder, founding) < keys)
            write_generation(folder / sealed_record, keys.version, host::setup_text(Seal(founding).close(keys)));
    });
}

void record_oldest_authority(const StateFolder& state, std::uint32_t generation) {
    const net::Credential authority{net::read_file(state.authority())};
    generation = std::min(generation, net::facts_of(authority).authority);
    if (generation == 0) return;
    if (net::oldest_authority(authority) < generation)
        net::write_private_file(state.authority(), net::without_former_authority(authority).pem);
    std::error_code none;
    for (const Path& gateway : std::filesystem::directory_iterator(state.gateways(), none)) {
        if (is_directory(gateway)) write_oldest_authority(gateway, generation);
    }
    update_copy(state, [&](const Path& folder) { write_oldest_authority(folder, generation); });
}

void recall_renewals(const StateFolder& state) {
    if (!exists(state.authority()) || !exists(state.plant_key())) return;
    if (const auto record = record_to_read(state, renewals_kind, "")) {
        const Path& folder = *record;
        refuse_retired(folder, state.authority(),
                       fmt::format("restore a backup from after the last `punctual renew authority`. If that was only "
                                   "tried on a copy, delete {}",
                                   folder.string()));
        record_oldest_authority(state, read_oldest_authority(folder));
        const StateKeys keys(state);
        if (const PlantKeys recorded = keys_in_copy(folder, keys.founding); keys.renewed < recorded) {
            host::log_line(
                fmt::format("this state folder is from before a renewal, and takes the keys in {}", folder.string()));
            record_keys(state, recorded);
        }
    }
    // Releases up to 0.3.0 recorded neither.
    record_keys(state, StateKeys(state).renewed);
    if (!exists(state.open_renewal()))
        record_oldest_authority(state, net::oldest_authority({net::read_file(state.authority())}));
}

}  // namespace punctual::live

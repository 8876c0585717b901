#include "punctual/core/crypto.hpp"

#include <nettle/ccm.h>

#include <vector>

namespace punctual {
namespace {

void encrypt_blocks(const void* cipher, std::size_t length, std::uint8_t* out, const std::uint8_t* in) {
    aes128_encrypt(static_cast<const aes128_ctx*>(cipher), length, out, in);
}

Tag first_bytes(ByteView digest) { return static_cast<Tag>(ByteReader(digest).take_uint(tag_bytes)); }

}  // namespace

CcmKey::CcmKey(const Key& key) { aes128_set_encrypt_key(&cipher_, key.data()); }

Tag CcmKey::tag(const Nonce& nonce, ByteView bytes) const {
    ccm_ctx state{};
    ccm_set_nonce(&state, &cipher_, encrypt_blocks, nonce.size(), nonce.data(), bytes.size(), 0, tag_bytes);
    ccm_update(&state, &cipher_, encrypt_blocks, bytes.size(), bytes.data());
    std::array<std::uint8_t, tag_bytes> digest{};
    ccm_digest(&state, &cipher_, encrypt_blocks, digest.size(), digest.data());
    return first_bytes(digest);
}

CmacKey::CmacKey(const Key& key) {
    aes128_set_encrypt_key(&cipher_, key.data());
    cmac128_set_key(&subkeys_, &cipher_, encrypt_blocks);
}

Key CmacKey::digest(ByteView bytes) const {
    cmac128_ctx state{};
    cmac128_init(&state);
    cmac128_update(&state, &cipher_, encrypt_blocks, bytes.size(), bytes.data());
    Key digest{};
    cmac128_digest(&state, &subkeys_, &cipher_, encrypt_blocks, digest.size(), digest.data());
    return digest;
}

Tag CmacKey::tag(ByteView bytes) const { return first_bytes(digest(bytes)); }

DeviceKeys derive_keys(const Key& plant_key, Address address, std::uint32_t hardware, std::string_view name) {
    const CmacKey parent(plant_key);
    const auto derive = [&](char purpose, std::uint64_t holder) {
        Bytes<7> label{static_cast<std::uint8_t>(purpose)};
        put_uint(label, holder, 6);
        return parent.digest(view(label));
    };
    Key device = derive('d', std::uint64_t{hardware} << 16 | number(address));
    if (!name.empty()) device = CmacKey(device).digest(std::vector<std::uint8_t>(name.begin(), name.end()));
    return {.frame = derive('f', 0), .ack = derive('a', 0), .device = device};
}

}  // namespace punctual

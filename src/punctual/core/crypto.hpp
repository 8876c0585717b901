#pragma once

#include <nettle/aes.h>
#include <nettle/cmac.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"

namespace punctual {

using Key = std::array<std::uint8_t, 16>;
using Nonce = std::array<std::uint8_t, 13>;

/// Four bytes, as in IEEE 802.15.4's MIC-32.
using Tag = std::uint32_t;
inline constexpr std::size_t tag_bytes = 4;

/// AES-CCM (RFC 3610) with all bytes as associated data: authenticates and does not encrypt.
class CcmKey {
public:
    explicit CcmKey(const Key& key);
    /// A nonce must never be used for two different inputs.
    [[nodiscard]] Tag tag(const Nonce& nonce, ByteView bytes) const;

private:
    aes128_ctx cipher_{};
};

/// AES-CMAC (RFC 4493), which needs no nonce.
class CmacKey {
public:
    explicit CmacKey(const Key& key);
    [[nodiscard]] Key digest(ByteView bytes) const;
    [[nodiscard]] Tag tag(ByteView bytes) const;

private:
    aes128_ctx cipher_{};
    cmac128_key subkeys_{};
};

/// What one device holds. Only gateways hold the plant's key, from which these derive.
struct DeviceKeys {
    Key frame{};   ///< Shared by the mesh; tags each frame for one hop.
    Key ack{};     ///< Shared by the mesh; tags the state on acknowledgements.
    Key device{};  ///< This device's own; hides and tags its messages from end to end.
};

/// Unless `name` is empty, the device's own key depends on it.
DeviceKeys derive_keys(const Key& plant_key, Address address, std::uint32_t hardware, std::string_view name = {});

}  // namespace punctual

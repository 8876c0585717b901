#pragma once

#include <optional>

#include "punctual/core/wide_cipher.hpp"
#include "punctual/mesh/frame/parcel.hpp"
#include "punctual/mesh/join/join_frames.hpp"
#include "punctual/mesh/join/joining.hpp"

namespace punctual::mesh {

/// Counts milliseconds of network time, at least. A later plan has a higher one, and 0 stands for none.
using PlanVersion = std::uint64_t;
inline constexpr std::size_t plan_version_bits = 40;

/// Seals the parcels between one device and the gateways. A seal holds only in its epoch and for about a minute. Going
/// down it covers the device's challenge too, so a recording can't give a device that has restarted an old hop key.
/// A device draws that whenever it begins with no plan, and tells it with its survey and its asks.
class ParcelKey {
public:
    struct Opened {
        NetworkTime sent_at;
        WideCipher::Text contents;
    };

    ParcelKey(const Key& device_key, Epoch epoch, Challenge challenge = {});

    /// The most contents that leave a parcel with such a route within `parcel_bytes`.
    static std::size_t room(std::size_t route_hops, std::size_t parcel_bytes = most_parcel_bytes);

    void seal(NetworkTime now, ByteView contents, Parcel& parcel) const;
    [[nodiscard]] std::optional<Opened> open(NetworkTime now, const Parcel& parcel) const;

    /// Hides the hop key from all but this device, or reveals it again. The gateway that makes a plan does this, so one
    /// with outdated lists can't pass the key to a revoked device.
    [[nodiscard]] Key wrap(const Key& hop_key, PlanVersion version) const;

private:
    [[nodiscard]] WideCipher::Tweak tweak(Direction direction, std::int64_t sent_ms) const;

    CmacKey parent_;
    WideCipher cipher_;
    Epoch epoch_;
    Challenge challenge_;
};

}  // namespace punctual::mesh

#pragma once

#include <map>

#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {

/// Finds that a cold start's survey came too early, because many devices got power after the gateways.
///
/// A device that missed it knows few links, and a crowd of them is slow to fit into a running plan. So while no device
/// has a plan to lose, the gateways wait until the arrivals end, and begin a new epoch (journal/mesh-false-starts.md).
class FalseStart {
public:
    enum class Verdict : std::uint8_t { go_on, wait, start_again };

    void on_report(Instant now, Address device, DeviceReport::Purpose purpose);
    [[nodiscard]] Verdict verdict(Instant now, std::size_t listed_devices) const;

private:
    std::map<Address, bool> took_part_;  ///< For each device that has been heard.
    std::size_t late_ = 0;
    Instant first_late_at_ = never;
    Instant last_late_at_;
};

}  // namespace punctual::mesh

#include "punctual/mesh/manage/flap_damping.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// A gateway and its peers notice one departure within this time of each other.
constexpr Duration same_departure = 3s;
/// The longest hold after a second departure, which may be chance. It doubles with each further one, up to 4 minutes.
constexpr Duration first_longest_hold = 15s;
constexpr int most_hold_doublings = 4;
/// In its longest gap between departures. One without a cell may overlook an outage of its own.
constexpr double gaps_to_outlast = 2.5;
/// A gateway that has been trusted for this long without leaving has a clean record. While one is held off, the others
/// may have no standby plans, and that risk is not worth the cost of an occasional blink.
Duration long_stay(FlapDamping::Cause cause) { return cause == FlapDamping::Cause::deafness ? 120s : 30s; }

}  // namespace

void FlapDamping::on_departure(NetworkTime now, Address gateway, Cause cause) {
    Record& record = records_[gateway];
    const Duration gap = now - record.left_at;
    if (record.departures == 0 || gap > record.hold + long_stay(cause)) return void(record = {gateway, now, 0s, 1});
    if (gap < same_departure) return;
    const int doublings = std::min(record.departures - 1, most_hold_doublings);
    record = {gateway, now,
              std::min(std::max(record.hold, scaled(gap, gaps_to_outlast)), first_longest_hold * (1 << doublings)),
              static_cast<std::uint8_t>(doublings + 2)};
}

void FlapDamping::merge(const std::vector<Record>& records) {
    for (const Record& told : records) {
        Record& own = records_.try_emplace(told.gateway, told).first->second;
        // One that has missed earlier departures may be the last to notice this one.
        const bool is_same = std::chrono::abs(told.left_at - own.left_at) < same_departure;
        if (is_same ? told.left_at + told.hold > own.left_at + own.hold : told.left_at > own.left_at) own = told;
    }
}

bool FlapDamping::holds_off(NetworkTime now, Address gateway) const {
    const auto found = records_.find(gateway);
    return found != records_.end() && now < found->second.left_at + found->second.hold;
}

std::vector<FlapDamping::Record> FlapDamping::records() const {
    std::vector<Record> all;
    all.reserve(records_.size());
    for (const auto& [gateway, record] : records_) all.push_back(record);
    return all;
}

}  // namespace punctual::mesh

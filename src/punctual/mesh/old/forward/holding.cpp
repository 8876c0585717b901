#include "punctual/mesh/old/forward/holding.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/mesh/frame/receipts.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration rate_memory = 500ms;
constexpr double need_per_mean = 1.8;
constexpr double need_per_root = 4.3;
constexpr double need_ms = 3.5;
/// If a slow path stopped the holding, frames would multiply and slow it further. So no hop counts for more than this.
constexpr double most_hop_ms = 6.8;
/// A flow with a higher q keeps more, and so does one that is among the last to give way.
constexpr double high_priority_need = 1.5;
constexpr std::array<double, q_classes.size()> need_by_q{1, 1, 1.5, 2};
/// Where air is plentiful, time is worth more than a full frame.
constexpr double roomy_need = 1.5;
/// Air is dearest near the gateway, and traffic thickest, so most slack is spent there.
constexpr double slack_share = 1.5;
constexpr double slack_share_power = 0.95;
/// The next reading of this device is sure to come, and sharing with it saves a frame on every hop.
constexpr double own_slack_share = 0.8;
/// Proofs of life share the lease with every hop's wait.
constexpr Duration longest_hold = 90ms;
constexpr Duration longest_own_hold = 110ms;
/// In a crowd, receipts and heartbeats wait longer for a reading to ride with, until they are this old.
constexpr Duration longest_patient_hold = 120ms;
constexpr Duration patient_age = 200ms;
constexpr Duration oldest_held_proof = 280ms;
constexpr double least_expected_frames = 0.55;
constexpr double full_enough_bytes = 80;

double care_for(const Message& message) {
    return std::max(need_by_q.at(message.q_class), message.priority <= 1 ? high_priority_need : 1);
}

/// A heartbeat has 650 ms to reach the controller, and a late reading has used up much of its time already.
bool lease_runs_out(Instant now, const Message& message) {
    return message.kind == Kind::late_reading ||
           (message.kind == Kind::proof && message.expires - now < notice_life - oldest_held_proof);
}

}  // namespace

Duration need_by_contention(double mean_ms, int hops) {
    mean_ms = std::min(mean_ms, most_hop_ms * hops);
    return from_ms(need_per_mean * mean_ms + need_per_root * std::sqrt(mean_ms) + need_ms);
}

Holding::Holding() : relayed_frames_(rate_memory) {}

void Holding::on_arrival(Instant now, const Message& message, bool own) {
    if (message.goes_down() || (own && !message.is_reading())) return;
    if (own) {
        own_gap_ = now - std::exchange(own_at_, now);
    } else if (std::exchange(relayed_at_, now) != now) {
        relayed_frames_.add(now, 1);
    }
}

Instant Holding::release(const Outlook& outlook, Duration need, bool crowded) const {
    const Instant now = outlook.now;
    need = scaled(need, crowded ? 1 : roomy_need);
    const double share = std::min(1.0, slack_share / std::pow(outlook.ways.front().advert.hops + 1, slack_share_power));
    Instant for_others = never;
    Instant for_own = never;
    std::size_t bytes = 0;
    for (const Queued& item : outlook.queue) {
        if (item.message.goes_down()) continue;
        bytes += bytes_for(message_bits(item.message));
        if (item.tries > 0 || static_cast<double>(bytes) >= full_enough_bytes) return now;
        if (item.message.urgent || lease_runs_out(now, item.message)) return now;
        if (crowded && item.message.is_patient()) {
            const Instant until = std::clamp(item.message.expires - notice_life + patient_age,
                                             item.arrived + longest_hold / 2, item.arrived + longest_patient_hold);
            for_others = std::min(for_others, until);
            for_own = std::min(for_own, until);
            continue;
        }
        const Duration slack = wanted_by(item.message) - item.arrived - scaled(need, care_for(item.message));
        for_others = std::min(for_others, item.arrived + std::min(longest_hold, scaled(slack, share)));
        for_own = std::min(for_own,
                           item.arrived + std::min(longest_own_hold, scaled(slack, std::max(share, own_slack_share))));
    }
    const bool others_likely = relayed_frames_.at(now) * to_ms(for_others - now) >= least_expected_frames;
    const Instant next_own = own_at_ + own_gap_ + 500us;
    return std::max(others_likely ? for_others : now, next_own <= for_own ? next_own : now);
}

}  // namespace punctual::mesh::old

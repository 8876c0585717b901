#include "punctual/mesh/old/forward/vigil.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh::old {
namespace {

/// It holds two tries or three.
constexpr Duration turn = 8ms;
/// A command is overdue after two more tries than usual.
constexpr Duration grace = 6ms;
constexpr Duration period_tolerance = 2ms;
constexpr Duration forgotten_left = 500us;
/// About a fade.
constexpr int most_missed = 4;
/// Vigils may take one part in so many of a node's time, with this much saved up.
constexpr int time_per_vigil = 8;
constexpr Duration saved_vigil = 200ms;
constexpr Duration shortest_memory = 2s;

}  // namespace

bool Vigil::is_second_turn(Duration left) { return left / turn % 2 == 0; }

void Vigil::on_command(Instant now, const Message& command, bool only_way, Duration lag) {
    const Instant expires = command.expires + lag;
    const auto has_left = [&](const Flow& flow) {
        return flow.expires + std::max(2 * flow.period, shortest_memory) < now;
    };
    flows_.erase(std::remove_if(flows_.begin(), flows_.end(), has_left), flows_.end());
    auto flow = std::ranges::find(flows_, command.flow, &Flow::id);
    if (flow == flows_.end()) {
        if (flows_.size() == flows_.capacity()) flows_.erase(std::ranges::min_element(flows_, {}, &Flow::expires));
        flows_.push_back({.id = command.flow, .serial = command.serial, .expires = expires});
        return;
    }
    const auto steps = static_cast<int>((command.serial - flow->serial) % serial_block);
    if (steps == 0 || expires <= flow->expires) return;
    const Duration period = (expires - flow->expires) / steps;
    const bool steady = std::chrono::abs(period - flow->period) <= period_tolerance;
    *flow = {.id = command.flow,
             .serial = command.serial,
             .expires = expires,
             .period = period,
             .usual_left = std::max(expires - now, flow->usual_left - forgotten_left),
             .awaits = steady && watches() && only_way ? most_missed : 0};
    next_change_ = now;
}

void Vigil::follow(Instant now) {
    if (now < next_change_) return;
    const Duration kept = std::exchange(awaited_, std::nullopt) ? std::min(now - followed_at_, turn) : 0us;
    paid_until_ = std::max(paid_until_, now) + time_per_vigil * kept;
    followed_at_ = now;
    next_change_ = never;
    for (Flow& flow : flows_) {
        while (flow.missed < flow.awaits && flow.next_expiry() <= now) ++flow.missed;
        if (flow.missed == flow.awaits) continue;
        const Instant expiry = flow.next_expiry();
        const Instant from = expiry - std::min(last_stretch, flow.usual_left - grace);
        if (now < from) {
            next_change_ = std::min({next_change_, from, expiry});
            continue;
        }
        next_change_ = std::min(next_change_, expiry - (expiry - now - 1us) / turn * turn);
        if (paid_until_ <= now + time_per_vigil * saved_vigil) awaited_ = std::min(awaited_.value_or(never), expiry);
    }
}

std::optional<bool> Vigil::on_second(Instant now) const {
    return awaited_ ? std::optional(is_second_turn(*awaited_ - now - 1us)) : std::nullopt;
}

}  // namespace punctual::mesh::old

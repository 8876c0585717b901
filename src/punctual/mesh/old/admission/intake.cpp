#include "punctual/mesh/old/admission/intake.hpp"

#include <limits>

namespace punctual::mesh::old {
namespace {

/// They take 10 KiB. Further ones count as load that can't be shed.
constexpr std::size_t most_flows = 256;
constexpr Duration flow_memory = 6s;
constexpr float first_gap_ms = 2000;
/// Less is a copy, whose time left was rounded another way.
constexpr float least_gap_ms = 4;
constexpr float gap_gain = 0.2F;
/// A gap that is shorter by this factor is the start of a burst.
constexpr float burst_factor = 3;
/// Two cycles.
constexpr double bunching_ms = 70;
/// From a fall of the level until a source has heard of it and sends again.
constexpr Duration return_time = 2500ms;
/// After this long, a shed flow counts for half its last pace, since its alarm may be over.
constexpr double shed_memory_ms = 60'000;

/// The capacity is an estimate, so nothing is shed until the queue also holds this much of it, and these messages.
constexpr double backlog_ms = 70;
constexpr double backlog_messages = 2;
/// Readings with time to spare may queue for half of it, until the usual queue is nearly full.
constexpr double most_backlog = 52;
constexpr Duration backlog_memory = 100ms;
/// A node that has lost its appointments keeps its level for this long after its last backlog.
constexpr Duration rebooking_time = 2s;
/// The share of the capacity to fill. A slight overload is soon cured by a move or a booking, so flows are shed only
/// for what can't fit. Under a gross one the whole path is full, and each hop must be quicker.
constexpr double slight_overload = 1.1;
constexpr double gross_overload = 1.6;
constexpr double slight_fill = 1;
constexpr double gross_fill = 0.86;
/// Flows return only as far as they leave this much more free, unless all of them fit and the queue is calm.
constexpr double return_room = 0.13;
constexpr Duration calm_time = 400ms;
/// A node that sheds, and uses under this share of its capacity for so long, lets the shed flows try again.
constexpr double idle_fill = 0.5;
constexpr Duration longest_idling = 15s;

}  // namespace

void Intake::on_message(Instant now, const Message& message) {
    if (!message.has_deadline()) return others_.add(now, 1);
    const auto standing = static_cast<float>(standing_of(message));
    const auto flow = std::ranges::lower_bound(flows_, std::pair(standing, message.flow), std::greater(),
                                               [](const Flow& some) { return std::pair(some.standing, some.id); });
    if (flow == flows_.end() || flow->id != message.flow) {
        if (flows_.size() == most_flows) return others_.add(now, 1);
        flows_.insert(flow, {standing, message.flow, first_gap_ms, message.expires, now});
        return;
    }
    const auto gap_ms = static_cast<float>(to_ms(message.expires - flow->expires));
    if (gap_ms < least_gap_ms) return;
    const bool returns = flow->shed_at > flow->seen_at && gap_ms > burst_factor * flow->gap_ms;
    if (!returns) flow->gap_ms += (gap_ms * burst_factor < flow->gap_ms ? 1 : gap_gain) * (gap_ms - flow->gap_ms);
    flow->expires = message.expires;
    flow->seen_at = now;
}

double Intake::Flow::rate(Instant now) const {
    const double silent_ms = to_ms(now - seen_at);
    if (shed_at > seen_at && now < shed_at + return_time) return 1 / (gap_ms * (1 + silent_ms / shed_memory_ms));
    return 1 / std::max<double>(gap_ms, silent_ms - bunching_ms);
}

std::pair<double, double> Intake::fit(Instant now, double room, double ahead) const {
    double level = 0;
    double load = others_.at(now);
    for (const Flow& flow : flows_) {
        // Another node is shedding this one.
        if (flow.standing < ahead && flow.standing >= level_) continue;
        load += flow.rate(now);
        if (level == 0 && load > room) level = std::min(std::floor(flow.standing) + 1.0, highest_level);
    }
    return {level, load};
}

/// Nothing tells a node that a shed flow's alarm is over, and the memory of one fast flow can fill it for minutes.
void Intake::forget_shed_if_idle(Instant now, double capacity) {
    const auto is_shed = [&](const Flow& flow) { return flow.standing < level_; };
    double passing = others_.at(now);
    for (const Flow& flow : flows_) passing += is_shed(flow) ? 0 : flow.rate(now);
    if (passing >= idle_fill * capacity) busy_at_ = now;
    if (now < std::max(busy_at_, backlog_at_) + longest_idling) return;
    std::erase_if(flows_, is_shed);
    level_ = 0;
}

void Intake::follow(Instant now, Outlet outlet, double ahead) {
    std::erase_if(flows_, [&](const Flow& flow) { return now > std::max(flow.seen_at, flow.shed_at) + flow_memory; });
    const double bearable = backlog_messages + std::max(backlog_ms, to_ms(outlet.least_left) / 2) * outlet.capacity;
    if (outlet.capacity > 0 && static_cast<double>(outlet.queued) > std::min(bearable, most_backlog)) backlog_at_ = now;
    const bool backlog = now < backlog_at_ + backlog_memory;
    if (level_ == 0 && !backlog) return;
    if (outlet.capacity > 0) {
        offered_ = fit(now, std::numeric_limits<double>::max(), ahead).second;
        const double overload = offered_ / outlet.capacity;
        const double fill =
            std::lerp(slight_fill, gross_fill,
                      std::clamp((overload - slight_overload) / (gross_overload - slight_overload), 0.0, 1.0));
        const double needed = backlog ? fit(now, fill * outlet.capacity, ahead).first : 0;
        level_ =
            needed > level_ ? needed : std::min(level_, fit(now, (fill - return_room) * outlet.capacity, ahead).first);
        if (overload <= 1 && now >= backlog_at_ + calm_time) level_ = 0;
        forget_shed_if_idle(now, outlet.capacity);
    } else if (now >= backlog_at_ + rebooking_time) {
        level_ = 0;
    }
    for (Flow& flow : flows_) {
        if (flow.standing < level_) flow.shed_at = now;
    }
}

}  // namespace punctual::mesh::old

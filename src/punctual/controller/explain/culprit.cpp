#include "punctual/controller/explain/culprit.hpp"

namespace punctual::control {
namespace {

// For this long after a gateway goes or returns, devices are on the move, and crowd the cells that take them in.
constexpr Duration upheaval = 10s;
// A device that is heard no more often than a heartbeat may have stopped: that is a fault of its own.
constexpr Duration alive = 500ms;
// Disks are to blame when they take this part of the time that a message has.
constexpr int disks_share = 8;

bool tells(const Outage& outage, Instant now) { return outage.until > now - upheaval; }

const Outage* outage_behind(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around,
                            const std::optional<Culprit>& before) {
    const Outage* own = around.outages.suffered_by(spec.device);
    if (own != nullptr && !tells(*own, around.now)) own = nullptr;
    const bool known = own != nullptr && before && before->gateway == own->gateway && before->found >= own->from;
    if (symptom.cause == Cause::device_silent) {
        if (own == nullptr || symptom.heard > own->until) return nullptr;
        const Instant showed = own->from + shows_after;
        const bool fell_with_it = symptom.heard > showed - notice && symptom.heard < own->from + upheaval;
        return known || fell_with_it ? own : nullptr;
    }
    if (!is_of_the_path(symptom.cause)) return nullptr;
    if (own != nullptr && symptom.since >= own->from) {
        if (known || symptom.since < own->from + upheaval || symptom.heard > around.now - alive) return own;
    }
    const std::optional<Address> cell = around.outages.gateway_of(spec.device);
    for (const auto& [gateway, outage] : around.outages.latest()) {
        if (cell && cell != gateway && !outage.havens.contains(*cell)) continue;
        if (tells(outage, around.now) && symptom.since >= outage.from && symptom.since < outage.from + upheaval)
            return &outage;
    }
    return nullptr;
}

/// A gateway reports the wait of readings that have got through. While disks hang, none does.
Duration disk_wait(const GatewayLink& own, const Surroundings& around) {
    std::vector<Duration> syncs;
    for (const GatewayLink& link : around.gateways.all()) {
        if (link.prompt(around.now) && link.disk.error.empty()) syncs.push_back(link.disk.sync);
    }
    std::ranges::sort(syncs);
    return syncs.size() < 2 ? own.disk.wait : std::max(own.disk.wait, syncs[1]);
}

std::optional<Address> slow_disk_behind(Cause cause, const FlowSpec& spec, const Surroundings& around) {
    if (cause != Cause::missing && cause != Cause::budget_spent && cause != Cause::device_silent) return std::nullopt;
    const std::optional<Address> gateway = around.outages.gateway_of(spec.device);
    const GatewayLink* own = gateway ? around.gateways.find(*gateway) : nullptr;
    if (own == nullptr) return std::nullopt;
    // A command does not wait for a disk. Its receipt does, and has a second more.
    const Duration time = spec.deadline + (spec.direction == Direction::down ? 1s : 0s);
    // Heartbeats don't wait either, so only disks that keep readings for seconds can make a device seem silent.
    if (disk_wait(*own, around) < (cause == Cause::device_silent ? notice / 2 : time / disks_share))
        return std::nullopt;
    const GatewayLink* slowest = own;
    for (const GatewayLink& link : around.gateways.all()) {
        if (slowest->disk.sync < slow_sync && link.prompt(around.now)) slowest = &link;
    }
    // With no slow disk, the wait is the wired network's doing.
    return slowest->disk.sync >= slow_sync ? std::optional(slowest->gateway) : std::nullopt;
}

}  // namespace

bool is_of_the_path(Cause cause) {
    using enum Cause;
    constexpr std::array causes{no_route, path_too_slow, weak_link, busy_relay, shed, missing, budget_spent};
    return std::ranges::count(causes, cause) > 0;
}

std::optional<Culprit> find_culprit(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around,
                                    const std::optional<Culprit>& before) {
    const Outage* outage = outage_behind(symptom, spec, around, before);
    const bool in_upheaval = outage != nullptr && around.now < outage->from + upheaval;
    const std::optional<Address> disk = slow_disk_behind(symptom.cause, spec, around);
    // A gateway that still answers has gone out of service for want of disks.
    const GatewayLink* out = outage != nullptr ? around.gateways.find(outage->gateway) : nullptr;
    const bool for_disks = out != nullptr && outage->until == never && out->prompt(around.now);
    if (disk && (!in_upheaval || for_disks)) return Culprit{Cause::slow_disk, *disk, false, true, around.now};
    if (outage != nullptr) {
        // These two say what the flow is waiting for, which is more use once the mesh has settled.
        const bool waits = symptom.cause == Cause::shed || (symptom.cause == Cause::budget_spent && !in_upheaval);
        return Culprit{Cause::gateway_lost, outage->gateway, outage->until != never, !waits, around.now};
    }
    if (!before) return std::nullopt;
    if (symptom.cause == Cause::on_trial)
        return Culprit{before->cause, before->gateway, before->over, false, before->found};
    // Misses outlast their cause: in the budget, and against a trial until newer ones take their place.
    const bool old_misses = symptom.cause == Cause::missing && symptom.missed < before->found + notice + spec.deadline;
    if (!old_misses && symptom.cause != Cause::budget_spent) return std::nullopt;
    return Culprit{before->cause, before->gateway, true, old_misses, before->found};
}

}  // namespace punctual::control

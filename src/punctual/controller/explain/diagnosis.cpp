#include "punctual/controller/explain/diagnosis.hpp"

namespace punctual::control {
namespace {

// For this long after a gateway goes or returns, devices are on the move, and crowd the cells that take them in.
constexpr Duration upheaval = 10s;
// More suspects than this would bury the reason.
constexpr std::size_t most_suspects = 3;
// Disks are slow for a flow when they take this part of the time that its messages have.
constexpr int disks_share = 8;

/// The outage of the gateway that the device was last heard through, unless the flow's trouble is older than that.
const Outage* own_outage(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around) {
    const std::optional<Address> gateway = around.outages.gateway_of(spec.device);
    const auto found = gateway ? around.outages.latest().find(*gateway) : around.outages.latest().end();
    if (found == around.outages.latest().end() || found->second.until != never) return nullptr;
    const Outage& outage = found->second;
    const bool followed = symptom.cause == Cause::device_silent
                              ? symptom.heard > outage.from + shows_after - notice
                              : is_of_the_path(symptom.cause) && symptom.since >= outage.from;
    return followed ? &outage : nullptr;
}

/// A gateway reports the wait of readings that have got through. While disks hang, none does.
Duration disk_wait(const GatewayLink& own, const Surroundings& around) {
    std::vector<Duration> syncs;
    for (const GatewayLink& link : around.gateways.all()) {
        if (link.prompt(around.now) && link.disk.error.empty()) syncs.push_back(link.disk.sync);
    }
    std::ranges::sort(syncs);
    return syncs.size() < 2 ? own.disk.wait : std::max({own.disk.wait, syncs[1], around.wired_delays.second_disk()});
}

std::optional<Address> slow_disk_behind(Cause cause, const FlowSpec& spec, const Surroundings& around) {
    // A gateway whose disks hang stops serving, and then passes on no heartbeat and offers no way down.
    const bool unserved = cause == Cause::device_silent || cause == Cause::no_route;
    if (cause != Cause::missing && cause != Cause::budget_spent && !unserved) return std::nullopt;
    const GatewayLink* own = around.gateway_of(spec.device);
    if (own == nullptr) return std::nullopt;
    // A command does not wait for a disk. Its receipt does, and has a second more.
    const Duration time = spec.deadline + (spec.direction == Direction::down ? 1s : 0s);
    if (disk_wait(*own, around) < (unserved ? notice / 2 : time / disks_share)) return std::nullopt;
    const GatewayLink* slowest = own;
    for (const GatewayLink& link : around.gateways.all()) {
        if (slowest->disk.sync < slow_sync && link.prompt(around.now)) slowest = &link;
    }
    // With no slow disk, the wait is the wired network's doing.
    return slowest->disk.sync >= slow_sync ? std::optional(slowest->gateway) : std::nullopt;
}

std::optional<GatewayFault> fault_of(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around) {
    const Outage* outage = own_outage(symptom, spec, around);
    const std::optional<Address> disk = slow_disk_behind(symptom.cause, spec, around);
    // A gateway that still answers has gone out of service for want of disks.
    const GatewayLink* out = outage != nullptr ? around.gateways.find(outage->gateway) : nullptr;
    if (outage != nullptr && !(disk && out != nullptr && out->prompt(around.now)))
        return GatewayFault{Cause::gateway_lost, outage->gateway};
    const GatewayLink* own = around.gateway_of(spec, symptom.way_down);
    const bool is_too_far = own != nullptr && around.wired_delays.too_slow(spec, own) == WiredDelays::TooSlow::wire;
    if (is_too_far && outage == nullptr && is_of_the_path(symptom.cause))
        return GatewayFault{Cause::path_too_slow, own->gateway};
    return disk ? std::optional(GatewayFault{Cause::slow_disk, *disk}) : std::nullopt;
}

/// Misses outlast the slow disk or wire that caused them, in the budget and against a trial.
std::optional<Address> earlier_fault(const Diagnosis& before, Cause cause, Suspect::Kind kind) {
    if (before.fault && before.fault->cause == cause) return before.fault->gateway;
    const auto found = std::ranges::find(before.suspects, kind, &Suspect::kind);
    return found == before.suspects.end() ? std::nullopt : std::optional(found->device);
}

/// The gateways that are out, and those that were as the mark began or just before.
std::vector<Suspect> suspect_gateways(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around) {
    using enum Suspect::Kind;
    std::vector<Suspect> suspects;
    for (const auto& [gateway, outage] : around.outages.latest()) {
        const bool followed = symptom.since >= outage.from;
        if (outage.until == never) {
            const bool former = around.outages.suffered_by(spec.device) == &outage && followed &&
                                symptom.since < outage.from + upheaval;
            suspects.push_back({former ? former_gateway_out : gateway_out, gateway});
        } else if (followed && symptom.since < outage.until + upheaval) {
            suspects.push_back({gateway_was_out, gateway});
        }
    }
    return suspects;
}

}  // namespace

bool is_of_the_path(Cause cause) {
    using enum Cause;
    constexpr std::array causes{no_route, path_too_slow, weak_link, busy_relay, shed, missing, budget_spent};
    return std::ranges::count(causes, cause) > 0;
}

Diagnosis diagnose(const Symptom& symptom, const FlowSpec& spec, const Surroundings& around, const Diagnosis& before) {
    using enum Cause;
    const Cause cause = symptom.cause;
    // Gateways that are still silent well after the controller's own pause are at fault themselves.
    const bool stalled = around.now < around.stall_ended + notice || (before.stall && around.gateway_trouble == none);
    if (cause == no_gateway && stalled) return {.stall = around.stall};
    if (cause == no_replica) {
        return {.without_disk = around.gateway_states.without_disk(around.now, around.gateways),
                .none_ready = around.gateways.doubt(around.now) != none};
    }
    if (!is_of_the_path(cause) && cause != never_heard && cause != device_silent && cause != on_trial) return {};
    if (const auto fault = fault_of(symptom, spec, around)) return {.fault = fault};

    Diagnosis found{.suspects = suspect_gateways(symptom, spec, around)};
    for (const auto& [fault, kind] :
         {std::pair(slow_disk, Suspect::Kind::disk_was_slow), std::pair(path_too_slow, Suspect::Kind::wire_was_slow)}) {
        if (const auto gateway = earlier_fault(before, fault, kind)) found.suspects.push_back({kind, *gateway});
    }
    if ((cause == never_heard || cause == no_route) && around.now < around.cold_start + time_to_form)
        found.suspects.push_back({Suspect::Kind::mesh_forming});
    if (cause == device_silent) {
        found.silent = around.roster.first_silent(around.now, spec.device, around.gateways);
        if (const auto repeater = around.roster.doubtful_repeater(around.now, *found.silent))
            found.suspects.push_back({Suspect::Kind::repeater, *repeater});
    }
    std::ranges::stable_sort(found.suspects, {}, &Suspect::kind);
    found.suspects.resize(std::min(found.suspects.size(), most_suspects));
    return found;
}

}  // namespace punctual::control

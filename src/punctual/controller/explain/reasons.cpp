#include "punctual/controller/explain/reasons.hpp"

#include <fmt/format.h>

namespace punctual::control {
namespace {

std::optional<Address> to_blame(const FlowStatus& status, const FlowSpec& spec, const Surroundings& around,
                                const Diagnosis& diagnosis) {
    switch (status.cause) {
        case Cause::none:
        case Cause::no_gateway:
        case Cause::other_controller:
            return std::nullopt;
        case Cause::no_replica: {
            // The gateway that complains is the one that works.
            const std::vector<Address> missed = around.gateway_states.without_disk(around.now, around.gateways);
            return missed.empty() ? std::nullopt : std::optional(missed.front());
        }
        case Cause::device_silent:
            return diagnosis.silent.value_or(spec.device);
        case Cause::weak_link:
            return status.blame.value_or(spec.device);
        case Cause::busy_relay:
        case Cause::shed:
            return status.via.value_or(spec.device);
        default:
            // These rules point at no device, so a gateway that the flow has lost is the first thing to see to.
            if (!diagnosis.suspects.empty() && diagnosis.suspects.front().kind == Suspect::Kind::former_gateway_out)
                return diagnosis.suspects.front().device;
            return spec.device;
    }
}

std::string path_of(const FlowStatus& status, const FlowSpec& spec, const Surroundings& around) {
    if (!status.via) return "its path";
    // A command's first hop is at the gateway's end, so on a direct link it is the valve itself.
    if (status.via == spec.device) return "its direct link from a gateway";
    const std::string via = around.roster.name(*status.via);
    return status.hops == 1 ? "its direct link to " + via : fmt::format("its {}-hop path through {}", status.hops, via);
}

/// No relay tells of the commands that its ration turns away.
std::string_view ration_note(const FlowSpec& spec) {
    if (spec.direction != Direction::down || spec.priority == 0) return {};
    return "; beside higher priorities its commands are rationed, so a longer period or a higher priority may do";
}

/// At this pace the budget outlasts the longest silence that is not marked anyway, so the path can't matter.
std::string safe_pace_note(const FlowSpec& spec, int budget_left) {
    if (budget_left < 2) return {};
    const auto pace = std::chrono::ceil<std::chrono::milliseconds>((notice + longest_wait(spec)) / (budget_left - 1));
    return pace > spec.min_period ? fmt::format(", for which {} is enough", pace.count()) : "";
}

std::string reason(const FlowStatus& status, const FlowSpec& spec, const Surroundings& around, std::string_view rival) {
    const std::string device = around.roster.name(spec.device);
    const std::string blamed = around.roster.name(status.blame.value_or(spec.device));
    const std::string path = path_of(status, spec, around);
    const double deadline_ms = to_ms(spec.deadline);
    switch (status.cause) {
        case Cause::no_gateway:
            return "the controller hears no gateway: check the gateways' power and the wired network";
        case Cause::no_replica: {
            std::vector<std::string> missed;
            for (const Address gateway : around.gateway_states.without_disk(around.now, around.gateways))
                missed.push_back(around.roster.name(gateway));
            if (around.gateways.doubt(around.now) == Cause::none) {
                return fmt::format("only a majority of the {} gateways can keep the budgets: {}",
                                   around.roster.gateways(),
                                   missed.empty() ? "check the wired network and the gateways' disks"
                                                  : fmt::format("bring back {}", fmt::join(missed, " or ")));
            }
            if (!missed.empty())
                return fmt::format("no gateway can reach two disks: bring back {}", fmt::join(missed, " or "));
            for (const GatewayLink& each : around.gateways.all()) {
                if (each.disk.sync >= notice) missed.push_back(around.roster.name(each.gateway));
            }
            if (!missed.empty()) {
                return fmt::format(
                    "no gateway can reach two disks: syncs hang on {}, so check or replace the disks there",
                    fmt::join(missed, " and "));
            }
            const GatewayLink* link = around.gateways.troubled(around.now);
            return fmt::format("no gateway can reach two disks ({}): check the wired network between them",
                               link != nullptr ? link->trouble : "none is ready");
        }
        case Cause::never_heard:
            return fmt::format("{} has not been heard: check its power and key, or add a repeater near it", device);
        case Cause::device_silent:
            if (around.roster.is_repeater(status.blame.value_or(spec.device))) {
                return fmt::format(
                    "{} is silent, as is all that went through the repeater {}: possibly that has failed, or their "
                    "power, so check {} first",
                    device, blamed, blamed);
            }
            if (status.blame != spec.device)
                return fmt::format("{} is silent, and so is {} on its way up: check {}", device, blamed, blamed);
            return fmt::format("{} has not been heard for 2 s: check its power and {}", device, path);
        case Cause::no_route:
            return fmt::format("no answering gateway has a way down to {}: check the gateway and relays near it",
                               device);
        case Cause::path_too_slow:
            return fmt::format(
                "{} is too slow for {:g} ms even when idle: if that is new, look for interference or an obstruction; "
                "otherwise add a gateway nearer to {}, or raise the deadline",
                path, deadline_ms, device);
        case Cause::weak_link:
            return fmt::format(
                "the links of {} lose too many frames: look for interference or an obstruction, or add a repeater",
                blamed);
        case Cause::busy_relay:
            return fmt::format("{} is too busy for {:g} ms: slow other flows there, or add a gateway or repeater", path,
                               deadline_ms);
        case Cause::shed:
            return fmt::format(
                "{} has no room for all its flows, and this one gave way: slow others there, or add a gateway", path);
        case Cause::over_rate:
            if (spec.direction == Direction::down) {
                return fmt::format(
                    "{0} fails safe between commands, since the watchdog in its file is under {1:g} ms: give it the "
                    "current {0}.device",
                    device, to_ms(spec.period + spec.deadline));
            }
            return fmt::format(
                "{0} has messages more often than every {1:g} ms: give it the current {0}.device, fix the sender, or "
                "lower min_period_ms",
                device, to_ms(spec.min_period));
        case Cause::missing:
            return fmt::format(
                "more than {:g}% of its messages miss {:g} ms on {}: look for interference or overload, or add a "
                "repeater{}",
                100 * (1 - spec.q), deadline_ms, path, ration_note(spec));
        case Cause::budget_spent:
            if (status.budget_left * 4 >= status.budget * 3) {
                return fmt::format(
                    "its {} allowed misses last only {:g} ms at its fastest rate, too short to be sure of news over "
                    "{}: lower q or raise min_period_ms{}",
                    status.budget_left, to_ms(spec.min_period * status.budget_left), path,
                    safe_pace_note(spec, status.budget_left));
            }
            return fmt::format(
                "{} of the {} misses allowed in {} messages are left, too few for an outage: it returns as they age; "
                "check {}",
                status.budget_left, status.budget, window_messages, path);
        case Cause::other_controller:
            if (rival.empty())
                return fmt::format(
                    "no controller that is heard here is in charge of {}: start one, or wait for a takeover", device);
            return fmt::format("controller {} is in charge of {}: stop it, or take the valve over", rival, device);
        case Cause::boot_counter: {
            const std::optional<std::uint64_t> safe = around.roster.safe_boot_count(spec.device);
            const std::string past = device + "'s boot counter has gone back, as on new hardware or from a backup";
            if (!safe) return past + ": it is admitted again once that is mended";
            return fmt::format("{}: stop it, set the count in {}.boot to {:010}, and start it", past,
                               number(spec.device), *safe);
        }
        case Cause::on_trial:
            return fmt::format("{} is admitted once a few seconds of its messages prove to be on time", device);
        default:
            return {};
    }
}

std::string reason(const GatewayFault& fault, const FlowSpec& spec, const Surroundings& around) {
    const std::string gateway = around.roster.name(fault.gateway);
    if (fault.cause == Cause::slow_disk) {
        return fmt::format(
            "its messages wait too long for slow disks, that of {} among them, to keep {:g} ms: take other work off "
            "the disks, or fit faster ones",
            gateway, to_ms(spec.deadline));
    }
    if (fault.cause == Cause::path_too_slow) {
        return fmt::format(
            "the way between {} and the controller is too slow for {:g} ms: check the wired network between them, and "
            "the load on their hosts",
            gateway, to_ms(spec.deadline));
    }
    return fmt::format("gateway {} is out of service, and {} has not been heard through another: bring {} back",
                       gateway, around.roster.name(spec.device), gateway);
}

std::string suspicion(const Suspect& suspect, const Surroundings& around) {
    const std::string name = around.roster.name(suspect.device);
    switch (suspect.kind) {
        case Suspect::Kind::mesh_forming:
            return "the gateways have just started, and the mesh is still forming";
        case Suspect::Kind::former_gateway_out:
            return fmt::format("gateway {}, which it was using, is out of service", name);
        case Suspect::Kind::gateway_out:
            return fmt::format("gateway {} is out of service", name);
        case Suspect::Kind::gateway_was_out:
            return fmt::format("gateway {} was out of service", name);
        case Suspect::Kind::disk_was_slow:
            return fmt::format("its messages waited for the slow disk of {}", name);
        case Suspect::Kind::wire_was_slow:
            return fmt::format("the wired network from {} was slow", name);
        case Suspect::Kind::repeater:
            return fmt::format("the repeater {} has failed", name);
    }
    return {};
}

std::string suspicions(const std::vector<Suspect>& suspects, const Surroundings& around) {
    std::string text;
    for (const Suspect& suspect : suspects)
        text += (text.empty() ? "; possibly because " : ", or ") + suspicion(suspect, around);
    return text;
}

}  // namespace

void explain(FlowStatus& status, const FlowSpec& spec, const Surroundings& around, std::string_view rival,
             const Diagnosis& diagnosis) {
    if (status.cause == Cause::none) return;
    const bool unserved = status.cause == Cause::no_gateway || status.cause == Cause::no_replica;
    if (const std::string refusal = unserved ? around.refusal() : ""; !refusal.empty()) {
        status.reason = "the gateways turn this controller away: " + refusal;
    } else if (diagnosis.stall) {
        status.reason = fmt::format(
            "the controller ({}) did not run for {:.1f} s, and so heard no gateway: check its host for pauses and "
            "overload",
            around.config.name, to_seconds(*diagnosis.stall));
    } else if (diagnosis.fault) {
        status.reason = fmt::format("{} (rule: {})", reason(*diagnosis.fault, spec, around), name(status.cause));
        status.cause = diagnosis.fault->cause;
        status.blame = diagnosis.fault->gateway;
    } else {
        status.blame = to_blame(status, spec, around, diagnosis);
        status.reason = reason(status, spec, around, rival) + suspicions(diagnosis.suspects, around);
    }
}

void explain_proof(FlowStatus& status, std::int64_t readings) {
    status.reason += fmt::format("; that is only a forecast, which {} readings in a row on time overrule", readings);
}

void explain_unknown_past(FlowStatus& status, const Surroundings& around, int to_come) {
    status.cause = Cause::budget_spent;
    status.blame.reset();
    if (to_come > 0) {
        status.reason = fmt::format(
            "the record of its misses was lost with the gateways' disks, so its budget counts as spent: it returns "
            "after {} more messages",
            to_come);
        return;
    }
    const std::vector<Address> missed = around.gateway_states.without_disk(around.now, around.gateways);
    if (!missed.empty()) status.blame = missed.front();
    status.reason = fmt::format(
        "the gateways that answer may lack the record of its misses, so its budget counts as spent: {}, or wait for {} "
        "messages",
        status.blame ? "bring back " + around.roster.name(*status.blame) : "let the gateways reach each other",
        window_messages);
}

}  // namespace punctual::control

#include "punctual/controller/explain/reasons.hpp"

#include <fmt/format.h>

namespace punctual::control {
namespace {

std::optional<Address> to_blame(const FlowStatus& status, const FlowSpec& spec, const Surroundings& around) {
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
            return around.roster.first_silent(around.now, spec.device, around.gateways);
        case Cause::busy_relay:
        case Cause::shed:
            return status.via.value_or(spec.device);
        default:
            return spec.device;
    }
}

std::string reason(const FlowStatus& status, const FlowSpec& spec, const Surroundings& around, std::string_view rival) {
    const std::string device = around.roster.name(spec.device);
    const std::string blamed = around.roster.name(status.blame.value_or(spec.device));
    const std::string path =
        status.via ? fmt::format("its {}-hop path through {}", status.hops, around.roster.name(*status.via))
                   : "its path";
    const double deadline_ms = to_ms(spec.deadline);
    switch (status.cause) {
        case Cause::no_gateway:
            return "the controller hears no gateway: check the gateways' power and the wired network";
        case Cause::no_replica: {
            std::vector<std::string> missed;
            for (const Address gateway : around.gateway_states.without_disk(around.now, around.gateways))
                missed.push_back(around.roster.name(gateway));
            if (!missed.empty())
                return fmt::format("no gateway can reach two disks: bring back {}", fmt::join(missed, " or "));
            const GatewayLink* link = around.gateways.troubled(around.now);
            return fmt::format("no gateway can reach two disks ({}): check the wired network between them",
                               link != nullptr ? link->trouble : "none is ready");
        }
        case Cause::never_heard:
            return fmt::format("{} has not been heard: check its power and key, or add a repeater near it", device);
        case Cause::device_silent:
            if (status.blame != spec.device)
                return fmt::format("{} is silent, and so is {} on its way up: check {}", device, blamed, blamed);
            return fmt::format("{} has not been heard for 2 s: check its power and {}", device, path);
        case Cause::no_route:
            return fmt::format("no answering gateway has a way down to {}: check the gateway and relays near it",
                               device);
        case Cause::path_too_slow:
            return fmt::format(
                "{} is too slow for {:g} ms even when idle: add a gateway nearer to {}, or raise the deadline", path,
                deadline_ms, device);
        case Cause::weak_link:
            return fmt::format(
                "the links of {} lose too many frames: look for interference or an obstruction, or add a repeater",
                device);
        case Cause::busy_relay:
            return fmt::format("{} is too busy for {:g} ms: slow other flows there, or add a gateway or repeater", path,
                               deadline_ms);
        case Cause::shed:
            return fmt::format("gave way to flows of higher priority on {}: slow other flows there, or add a gateway",
                               path);
        case Cause::over_rate:
            return fmt::format("{} has messages more often than every {:g} ms: fix the sender, or lower min_period_ms",
                               device, to_ms(spec.min_period));
        case Cause::missing:
            return fmt::format(
                "more than {:g}% of its messages miss {:g} ms on {}: look for interference or overload, or add a "
                "repeater",
                100 * (1 - spec.q), deadline_ms, path);
        case Cause::budget_spent:
            if (status.budget_left * 4 >= status.budget * 3) {
                return fmt::format(
                    "its {} allowed misses last only {:g} ms at its fastest rate, too short to be sure of news over "
                    "{}: lower q or raise min_period_ms",
                    status.budget_left, to_ms(spec.min_period * status.budget_left), path);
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
        case Cause::on_trial:
            return fmt::format("{} is heard, and is admitted once a few seconds of its messages prove to be on time",
                               device);
        default:
            return {};
    }
}

}  // namespace

void explain(FlowStatus& status, const FlowSpec& spec, const Surroundings& around, std::string_view rival) {
    if (status.cause == Cause::none) return;
    status.blame = to_blame(status, spec, around);
    status.reason = reason(status, spec, around, rival);
}

void blame_gateway(FlowStatus& status, Address gateway, const Surroundings& around) {
    status.blame = gateway;
    status.reason = fmt::format("its readings are missing, and came by {0}, which does not answer: check {0}",
                                around.roster.name(gateway));
}

}  // namespace punctual::control

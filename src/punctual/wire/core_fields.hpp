#pragma once

#include "punctual/core/directory.hpp"
#include "punctual/core/drops.hpp"
#include "punctual/core/evidence.hpp"
#include "punctual/core/grant.hpp"
#include "punctual/wire/message.hpp"

// Field lists of the core's types. Each binds every member, so a new member does not compile until it is listed.
namespace punctual {

template <>
inline constexpr Direction last_value<Direction> = Direction::down;
template <>
inline constexpr FlowState last_value<FlowState> = FlowState::closed;
template <>
inline constexpr Role last_value<Role> = Role::repeater;
template <>
inline constexpr ValueType last_value<ValueType> = ValueType::uint32;
template <>
inline constexpr Verdict last_value<Verdict> = Verdict::over_rate;
template <>
inline constexpr DropReason last_value<DropReason> = static_cast<DropReason>(number(DropReason::count) - 1);

template <>
inline constexpr std::optional<FlowState> unknown_value<FlowState> = FlowState::pending;
template <>
inline constexpr std::optional<Role> unknown_value<Role> = Role::repeater;
template <>
inline constexpr std::optional<Verdict> unknown_value<Verdict> = Verdict::path_too_slow;
template <>
inline constexpr std::optional<DropReason> unknown_value<DropReason> = DropReason::count;

template <>
inline constexpr bool is_stored<Directory> = true;

template <std::size_t size>
struct Fields<std::array<std::uint8_t, size>> {
    static auto& of(auto& self) { return self; }
};

template <>
struct Fields<FlowSpec> {
    static auto of(auto& self) {
        auto& [id, device, direction, period, min_period, deadline, q, priority, payload_bytes, loop] = self;
        return std::tie(id, device, direction, period, min_period, deadline, q, priority, payload_bytes, loop);
    }
};

template <>
struct Fields<DeviceEntry> {
    static auto of(auto& self) {
        auto& [name, address, role, hardware] = self;
        return std::tie(name, address, role, hardware);
    }
};

template <>
struct Fields<FlowEntry> {
    static auto of(auto& self) {
        auto& [name, loop, spec] = self;
        return std::tie(name, loop, spec);
    }
};

template <>
struct Fields<FlowRange> {
    static auto of(auto& self) {
        auto& [flow, range] = self;
        auto& [min, max] = range;
        return std::tie(flow, min, max);
    }
};

template <>
struct Fields<FlowOwner> {
    static auto of(auto& self) {
        auto& [device, direction] = self;
        return std::tie(device, direction);
    }
};

template <>
struct Fields<RemovedDevice> {
    static auto of(auto& self) {
        auto& [address, name, hardware] = self;
        return std::tie(address, name, hardware);
    }
};

template <>
struct Fields<RemovedFlow> {
    static auto of(auto& self) {
        auto& [id, name, owner] = self;
        return std::tie(id, name, owner);
    }
};

template <>
struct Fields<HardwareColumn> {
    static auto of(auto& self) {
        auto& [address, listed] = self;
        return std::tie(address, listed);
    }
};

template <>
struct Fields<FormerDeadline> {
    static auto of(auto& self) {
        auto& [flow, deadline, until] = self;
        return std::tie(flow, deadline, until);
    }
};

template <>
struct Fields<Departure> {
    static auto of(auto& self) {
        auto& [address, count, name, replaced] = self;
        return std::tie(address, count, name, replaced);
    }
};

template <>
struct Fields<Past> {
    static auto of(auto& self) {
        auto& [devices, flows, columns, deadlines, named_from, departures] = self;
        return std::tie(devices, flows, columns, deadlines, named_from, departures);
    }
};

template <>
inline constexpr GatewayChange::Stage last_value<GatewayChange::Stage> = GatewayChange::Stage::released;

template <>
struct Fields<GatewayChange> {
    static auto of(auto& self) {
        auto& [gateway, stage] = self;
        return std::tie(gateway, stage);
    }
};

template <>
struct Fields<GatewayEndpoint> {
    static auto of(auto& self) {
        auto& [gateway, endpoint] = self;
        return std::tie(gateway, endpoint);
    }
};

template <>
struct Fields<Membership> {
    static auto of(auto& self) {
        auto& [steps, change, endpoints] = self;
        return std::tie(steps, change, endpoints);
    }
};

template <>
struct Fields<ChannelList> {
    static auto of(auto& self) {
        auto& [channels, changes, earlier] = self;
        return std::tie(channels, changes, earlier);
    }
};

/// So a directory must stay the last thing in a gateway's note and setup file.
template <>
inline constexpr bool absent_from_old_files<std::vector<FlowRange>> = true;
template <>
inline constexpr bool absent_from_old_files<Past> = true;
template <>
inline constexpr bool absent_from_old_files<Membership> = true;
template <>
inline constexpr bool absent_from_old_files<ChannelList> = true;
template <>
inline constexpr bool absent_from_old_files<Instruments> = true;
template <>
inline constexpr bool absent_from_old_files<std::vector<UnlabelledPast>> = true;
template <>
inline constexpr bool absent_from_old_files<std::vector<LastRow>> = true;

template <>
struct Fields<Directory> {
    static auto of(auto& self) {
        auto& [version, devices, flows, ranges, past, membership, band, instruments, unlabelled, last_rows] = self;
        return std::tie(version, devices, flows, ranges, past, membership, band, instruments, unlabelled, last_rows);
    }
};

template <>
struct Fields<ValueRange> {
    static auto of(auto& self) {
        auto& [min, max] = self;
        return std::tie(min, max);
    }
};

template <>
struct Fields<Label> {
    static auto of(auto& self) {
        auto& [meaning, outdated, limits] = self;
        return std::tie(meaning, outdated, limits);
    }
};

template <>
struct Fields<Arrival> {
    static auto of(auto& self) {
        auto& [flow, serial, payload, sent_after, uncertainty, fits] = self;
        return std::tie(flow, serial, payload, sent_after, uncertainty, fits, payload.label);
    }
};

template <>
struct Fields<Grant> {
    static auto of(auto& self) {
        auto& [flow, state, spare, only_on_the_air] = self;
        return std::tie(flow, state, spare);
    }
};

template <>
struct Fields<PathReport> {
    static auto of(auto& self) {
        auto& [verdict, bound, chebyshev_bound, hops, via, strict_verdict] = self;
        return std::tie(verdict, bound, chebyshev_bound, hops, via, strict_verdict);
    }
};

template <>
struct Fields<BootReport> {
    static auto of(auto& self) { return std::tie(self.count, self.life, self.safe_count); }
};

template <>
struct Fields<SendingLog::Run> {
    static auto of(auto& self) { return std::tie(self.readings, self.gap); }
};

template <>
struct Fields<SendingLog::Start> {
    static auto of(auto& self) { return std::tie(self.serial, self.ago, self.spell); }
};

template <>
struct Fields<SendingLog> {
    static auto of(auto& self) {
        auto& [runs, since_last, start, spell, period] = self;
        return std::tie(runs, since_last, start, spell, period);
    }
};

template <>
struct Fields<PathProbe> {
    static auto of(auto& self) { return std::tie(self.number, self.hops, self.via, self.time_left); }
};

template <>
struct Fields<Proof> {
    static auto of(auto& self) {
        auto& [flow, next_serial, sent_after, path, short_gap, sending, weak_hop, boot, verdict, watchdog, probe] =
            self;
        return std::tie(flow, next_serial, sent_after, path, short_gap, sending, weak_hop, boot, verdict, watchdog,
                        probe);
    }
};

}  // namespace punctual

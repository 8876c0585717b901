#pragma once

#include "punctual/core/drops.hpp"
#include "punctual/host/delays.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/wire/core_fields.hpp"

// What `punctual run` and the processes that it starts say to each other. They are of one build, unless a
// gateway has been restarted with a newer program.
namespace punctual::live {

/// Set for a process that has the link to its supervisor as `supervisor_descriptor`.
inline constexpr const char* supervised_variable = "PUNCTUAL_SUPERVISED";
inline constexpr int supervisor_descriptor = 3;

/// A machine on which the air is further behind than this at the 99th percentile is too slow for its plant.
inline constexpr Duration tolerable_air_lag = 1ms;

/// What a scenario does to one gateway's surroundings just now.
struct Faults {
    std::vector<Address> cut_off_gateways;
    bool cut_off_clients = false;
    Duration sync{};        ///< The least that a disk sync takes.
    Duration clock_step{};  ///< Added to the time of day.

    bool operator==(const Faults&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.cut_off_gateways, self.cut_off_clients, self.sync, self.clock_step);
    }
};

/// An event of the scenario that bears on one device's application. `flows` are places in the device's own list.
struct Cue {
    enum class Kind : std::uint8_t { alarm, open, outage };
    Kind kind = Kind::alarm;
    Duration at{};
    std::optional<Duration> lasts;
    FlowIndexes flows;
    Duration period{};
    static auto fields(auto& self) { return std::tie(self.kind, self.at, self.lasts, self.flows, self.period); }
};

/// Gives the process power, now or at `zero`, whichever is later.
struct Start {
    net::MachineTime zero;
    std::uint64_t seed = 0;
    std::string state;                 ///< The state folder.
    std::optional<Duration> duration;  ///< Absent without a scenario.
    Faults faults;
    std::vector<std::vector<Cue>> cues;  ///< For each of the process's devices.
    static auto fields(auto& self) {
        return std::tie(self.zero, self.seed, self.state, self.duration, self.faults, self.cues);
    }
};

/// Tells the air that a host's process has been stopped, or goes on.
struct Frozen {
    Address device{};
    bool frozen = false;
    static auto fields(auto& self) { return std::tie(self.device, self.frozen); }
};

/// Tells a process of devices that their setup files may have changed.
struct Reload {};

struct Finish {};

using Order = std::variant<Start, Faults, Frozen, Reload, Finish>;

/// The process waits for its Start.
struct Ready {};

struct DropCount {
    FlowId flow{};
    DropReason reason{};
    std::uint64_t count = 0;
    static auto fields(auto& self) { return std::tie(self.flow, self.reason, self.count); }
};

/// What a process has seen since its last tally.
struct Tally {
    std::vector<DropCount> drops;
    host::Delays host_delays;     ///< From a radio's event until its host was told.
    host::Delays gateway_delays;  ///< Those of them that were a gateway's.
    host::Delays air_lags;        ///< From a radio's event until the air had worked it out.
    std::uint64_t frames = 0;
    std::uint64_t acknowledged = 0;
    static auto fields(auto& self) {
        return std::tie(self.drops, self.host_delays, self.gateway_delays, self.air_lags, self.frames,
                        self.acknowledged);
    }
};

/// The scenario's controller's flows, counted by `FlowState`.
struct Census {
    std::vector<std::uint32_t> flows;
    static auto fields(auto& self) { return std::tie(self.flows); }
};

/// The bytes of the AirCounters of the scored seconds.
struct ScoredAir {
    Buffer counters;
    static auto fields(auto& self) { return std::tie(self.counters); }
};

/// Something for the user to know.
struct Notice {
    std::string text;
    static auto fields(auto& self) { return std::tie(self.text); }
};

using News = std::variant<Ready, Tally, Census, ScoredAir, Notice>;

template <class Protocol>
void send_message(net::Link& link, const Protocol& message) {
    Buffer bytes;
    link.send(encode_message<Protocol>(bytes, message));
}

}  // namespace punctual::live

#pragma once

#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "punctual/core/flow.hpp"
#include "punctual/core/label.hpp"

// What flows.csv says of a flow's payload. Gateways need only its `Meaning`; punctual/values/ packs and unpacks.
namespace punctual {

enum class ValueType : std::uint8_t { float32, float64, boolean, int8, uint8, int16, uint16, int32, uint32 };

/// One of the values in a flow's messages. The default is that of a flow whose row gives none.
struct Variable {
    std::string name = "value";
    ValueType type = ValueType::float32;
    std::string units;

    bool operator==(const Variable&) const = default;
    static auto fields(auto& self) { return std::tie(self.name, self.type, self.units); }
};

/// The letter case of names does not count, since nothing tells names apart by it. That of units does, as in mW and MW.
Meaning meaning_of(std::span<const Variable> variables);

struct Instrument {
    FlowId flow{};
    std::vector<Variable> variables{Variable{}};
    std::string description;
    Duration watchdog{};            ///< Zero for `default_watchdog`.
    std::vector<double> fail_safe;  ///< A number for each variable, or none.

    bool operator==(const Instrument&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.flow, self.variables, self.description, self.watchdog, self.fail_safe);
    }
};

/// What a flow's payloads have held from some time on. History finds a payload's among these by its label.
struct FormatRevision {
    FlowId flow{};
    UtcTime since;  ///< By the clock of whoever made it, but later than the one before. Only their order is trusted.
    std::uint8_t payload_bytes = 0;
    std::vector<Variable> variables;

    /// A revision of no size holds no payloads. It says that the one before it may be spelt with these units too.
    [[nodiscard]] bool is_respelling() const { return payload_bytes == 0; }

    bool operator==(const FormatRevision&) const = default;
    static auto fields(auto& self) { return std::tie(self.flow, self.since, self.payload_bytes, self.variables); }
};

struct Instruments {
    std::vector<Instrument> listed;  ///< Of the flows whose rows differ from the default.
    /// By flow and then time, with the present ones. A flow that has always had one bare float of one size has none.
    std::vector<FormatRevision> revisions;

    /// The default for a flow that is not listed.
    [[nodiscard]] Instrument of(FlowId flow) const;
    /// Leaves out one that is the default.
    void add(Instrument instrument);
    /// Of revisions in a row that say the same, the earliest stays.
    void add_revisions(const std::vector<FormatRevision>& more);

    bool operator==(const Instruments&) const = default;
    static auto fields(auto& self) { return std::tie(self.listed, self.revisions); }
};

/// The oldest first.
std::span<const FormatRevision> revisions_of(const Instruments& instruments, FlowId flow);

/// The label under which an application's payload is sent. If it was `packed` for an earlier row of the same flow, it
/// keeps that meaning. Bare bytes get the `present` label, and so do those of another flow.
Label label_to_send(const Label& packed, const Label& present, const Instruments& instruments, FlowId flow);

/// The most from a controller's death until a standby has its valves.
inline constexpr Duration longest_takeover = 1s;
/// The commands on either side of an unplanned takeover may be this far apart.
inline Duration takeover_gap(const FlowSpec& flow) { return 2 * flow.period + flow.deadline + longest_takeover; }

/// How long a valve waits for a command, unless its row says. That covers a takeover and one lost command.
inline Duration default_watchdog(const FlowSpec& flow) { return takeover_gap(flow) + flow.period; }

}  // namespace punctual

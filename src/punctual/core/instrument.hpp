#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "punctual/core/flow.hpp"

// What flows.csv says of a flow's payload. Gateways only pass it on; punctual/values/ gives it meaning.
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

/// What a flow's payloads have held from some time on. History is read by these.
struct FormatRevision {
    FlowId flow{};
    UtcTime since;
    std::uint8_t payload_bytes = 0;
    std::vector<Variable> variables;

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

/// How long a valve waits for a command, unless its row says. Two commands in a row may be lost.
inline Duration default_watchdog(const FlowSpec& flow) { return 3 * flow.period + flow.deadline; }

}  // namespace punctual

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "punctual/core/flow.hpp"
#include "punctual/core/instrument.hpp"
#include "punctual/core/value_range.hpp"

namespace punctual {

enum class Role : std::uint8_t { gateway, sensor, actuator, repeater };

struct DeviceEntry {
    std::string name;
    Address address{};
    Role role = Role::sensor;
    std::uint32_t hardware = 0;  ///< Goes up when the transmitter is replaced, which changes its key.

    bool operator==(const DeviceEntry&) const = default;
};

struct FlowEntry {
    std::string name;
    std::string loop;  ///< Empty for none.
    FlowSpec spec;

    bool operator==(const FlowEntry&) const = default;
};

struct FlowRange {
    FlowId flow{};
    ValueRange range;

    bool operator==(const FlowRange&) const = default;
};

/// Whose flow a name is. Serials name its history and must keep rising, which another sender's would not.
struct FlowOwner {
    Address device{};
    Direction direction = Direction::up;

    bool operator==(const FlowOwner&) const = default;
};

struct RemovedDevice {
    Address address{};
    std::string name;
    std::uint32_t hardware = 0;  ///< Its keys up to this one are revoked.

    bool operator==(const RemovedDevice&) const = default;
};

struct RemovedFlow {
    FlowId id{};
    std::string name;
    std::optional<FlowOwner> owner;

    bool operator==(const RemovedFlow&) const = default;
};

/// What devices.csv last said of a device whose `hardware` is another number.
struct HardwareColumn {
    Address address{};
    std::uint32_t listed = 0;

    bool operator==(const HardwareColumn&) const = default;
};

/// A deadline that a sensor's flow has had. Its device seals readings with it until it is given the new one.
struct FormerDeadline {
    FlowId flow{};
    Duration deadline{};
    std::uint64_t until = 0;  ///< The last version that is known to have had it.

    auto operator<=>(const FormerDeadline&) const = default;
};

/// A gateway has been taken out of the lists, and its disk has gone with it.
struct Departure {
    Address address{};
    std::uint32_t count = 1;  ///< It may come back, and go again.
    std::string name;
    /// At so many of those times no vote was lost: another took its place, or it had given its vote up.
    std::uint32_t replaced = 0;

    auto operator<=>(const Departure&) const = default;
};

/// What earlier versions of the lists leave behind, so that no number or key is given out twice.
/// Whoever changes a directory may leave it as it is.
struct Past {
    std::vector<RemovedDevice> devices;
    std::vector<RemovedFlow> flows;
    std::vector<HardwareColumn> columns;
    std::vector<FormerDeadline> deadlines;  ///< The latest few of each flow, latest first.
    /// The first address that was added to the plant later. Two copies of a state folder may give it to different
    /// names, so from here on a device's key depends on its name too.
    std::optional<Address> named_from;
    std::vector<Departure> departures;  ///< The last of each gateway.

    bool operator==(const Past&) const = default;
};

/// The one gateway that is being added to a running plant, or removed from it. Meanwhile the mesh gives it no cell,
/// and its disk does not count as one of a reading's two.
struct GatewayChange {
    enum class Stage : std::uint8_t {
        catching_up,  ///< It is being filled, and has no vote.
        joining,      ///< A majority must be one both with it and without it.
        leaving,      ///< The same, while its devices move to other gateways.
        retiring,     ///< It has no vote, and the others copy what it holds.
        released,     ///< The same, and its disk is no longer even a last resort.
    };

    std::string gateway;
    Stage stage = Stage::catching_up;

    bool operator==(const GatewayChange&) const = default;
};

struct GatewayEndpoint {
    std::string gateway;
    std::string endpoint;  ///< HOST:PORT

    bool operator==(const GatewayEndpoint&) const = default;
};

/// How the set of gateways has been changed while the plant ran. See journal/changing-gateways.md.
struct Membership {
    std::uint32_t steps = 0;  ///< Goes up with each stage.
    std::optional<GatewayChange> change;
    std::vector<GatewayEndpoint> endpoints;  ///< Of those that were added, which older folders don't name.

    bool operator==(const Membership&) const = default;
};

/// The channels of a plant whose list has been changed, so that some devices' files may have an earlier one.
struct ChannelList {
    std::vector<std::uint8_t> channels;  ///< Empty if it never has.
    std::uint32_t changes = 0;
    std::vector<std::vector<std::uint8_t>> earlier;  ///< The lists that such files may have.

    bool operator==(const ChannelList&) const = default;
};

/// A flow's row as it stood before its first change under a release that labels payloads. Whatever an earlier release
/// stored is from before that change, and is read by this.
struct UnlabelledPast {
    FlowId flow{};
    UtcTime last_revision;  ///< Names a `FormatRevision` by its `since`.
    ValueRange range;

    bool operator==(const UnlabelledPast&) const = default;
    static auto fields(auto& self) { return std::tie(self.flow, self.last_revision, self.range); }
};

/// What history needs of the row that a flow had as it left a loop or the lists. A `RemovedFlow` has no loop, and its
/// name may be in lower case.
struct LastRow {
    FlowId flow{};
    std::string name;
    std::string loop;

    bool operator==(const LastRow&) const = default;
    static auto fields(auto& self) { return std::tie(self.flow, self.name, self.loop); }
};

/// The lists of devices and flows: all that gateways and controllers know of a plant.
/// Addresses and flow numbers are small, but may have gaps and need not follow the order of the lists.
struct Directory {
    std::uint64_t version = 1;  ///< Goes up with every change to a running plant.
    std::vector<DeviceEntry> devices;
    std::vector<FlowEntry> flows;
    std::vector<FlowRange> ranges;  ///< Of the flows that have a `min` or a `max`.
    Past past;
    Membership membership;
    ChannelList band;
    Instruments instruments;
    std::vector<UnlabelledPast> unlabelled;  ///< By flow. Of those whose values, units or limits have changed.
    std::vector<LastRow> last_rows;          ///< By flow, the latest first. Releases up to 0.3.0 kept none.

    bool operator==(const Directory&) const = default;
};

/// Looking up a flow that has none gives the range of all finite values.
inline std::map<FlowId, ValueRange> ranges_by_flow(const Directory& directory) {
    std::map<FlowId, ValueRange> ranges;
    for (const auto& [flow, range] : directory.ranges) ranges[flow] = range;
    return ranges;
}

}  // namespace punctual

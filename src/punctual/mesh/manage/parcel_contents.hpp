#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "punctual/core/grant.hpp"
#include "punctual/mesh/manage/link_report.hpp"
#include "punctual/mesh/manage/parcel_key.hpp"
#include "punctual/mesh/plan/plan_runner.hpp"
#include "punctual/wire/codec.hpp"

// What parcels hold once they are opened.
namespace punctual::mesh {

using BrokenLinks = decltype(std::declval<PlanRunner>().broken_links());
inline constexpr std::size_t most_broken_links = BrokenLinks::static_capacity;

/// When a link that has failed since then is worth a report. Rescue links and fades take their course in less.
Instant worth_reporting_at(Instant broken_since, const Hardware& hardware);

/// All that goes up.
struct DeviceReport {
    enum class Purpose : std::uint8_t {
        survey,   ///< Some of its links, well measured. They replace what the gateways know.
        ask,      ///< It has no plan. Its links may rest on a few beacons, so they only fill gaps.
        broken,   ///< Links of its plan have failed. Likewise.
        confirm,  ///< It only names its plan.
    };

    Purpose purpose = Purpose::confirm;
    bool ends_survey = false;
    std::optional<PlanVersion> held;  ///< The latest plan that it has whole.
    std::optional<NoiseReport> noise;
    Few<Address, most_broken_links> broken;  ///< The neighbours at their far ends.
    std::vector<LinkReport> links;

    bool operator==(const DeviceReport&) const = default;
};

/// Some bytes of a device's encoded `SealedAssignment`.
struct PlanPiece {
    static constexpr std::size_t size_bits = 13;

    PlanVersion version = 0;
    std::uint16_t total_bytes = 0;
    std::uint16_t offset = 0;
    Buffer bytes;

    /// How many of them fit in contents of this size.
    static std::size_t room(std::size_t content_bytes);
    bool operator==(const PlanPiece&) const = default;
};

using ToDevice = std::variant<PlanPiece, Grant>;

Buffer encode_contents(const DeviceReport& report, const Hardware& hardware);
std::optional<DeviceReport> decode_report(ByteView contents, const Hardware& hardware);
Buffer encode_contents(const ToDevice& contents);
std::optional<ToDevice> decode_to_device(ByteView contents);

/// An `Assignment` as gateways keep and send it.
struct SealedAssignment {
    std::int64_t start_cycle = 0;
    Key wrapped_key{};
    Buffer plan;

    static auto fields(auto& self) { return std::tie(self.start_cycle, self.wrapped_key, self.plan); }
    /// Nothing if this node can't follow it.
    [[nodiscard]] std::optional<Assignment> open(const ParcelKey& key, PlanVersion version, Address node,
                                                 std::size_t radios, const Hardware& hardware) const;
};

}  // namespace punctual::mesh

#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "punctual/core/grant.hpp"
#include "punctual/mesh/manage/link_report.hpp"
#include "punctual/mesh/manage/parcel_key.hpp"
#include "punctual/mesh/plan/plan_runner.hpp"
#include "punctual/mesh/plan/tuning.hpp"
#include "punctual/wire/codec.hpp"

// What parcels hold once they are opened.
namespace punctual::mesh {

/// Names the plans that were made together and start together, by the version of their first parts.
using Edition = PlanVersion;

/// All that goes up.
struct DeviceReport {
    enum class Purpose : std::uint8_t {
        survey,   ///< Some of its links, well measured. They replace what the gateways know.
        ask,      ///< It has no plan. Its links may rest on a few beacons, so they only fill gaps.
        news,     ///< All the links that it has lost, and its noise if that has changed.
        confirm,  ///< It only names a part that it has received.
        plea,     ///< It has long got nothing through. It has just heard these neighbours, which have ways up.
    };

    Purpose purpose = Purpose::confirm;
    bool ends_survey = false;
    /// The part that it confirms, or else the one that it runs, or else the latest that it has.
    std::optional<PlanVersion> held;
    std::optional<NoiseReport> noise;
    LinkLosses losses;
    std::vector<LinkReport> links;
    Challenge challenge{};
    std::optional<ChannelSet> channels;  ///< Those of its noise and links, if the plant has a `Tuning`.
    bool hears_well_again = false;       ///< Only in news: see `HearingCheck`.

    /// News has one too, since gateways that have all restarted may keep the epoch and lack the device's. It could then
    /// open none of their parcels.
    [[nodiscard]] bool has_challenge() const { return purpose != Purpose::confirm && purpose != Purpose::plea; }
    bool operator==(const DeviceReport&) const = default;
};

/// Some bytes of a device's encoded `SealedAssignment`.
struct PlanPiece {
    static constexpr std::size_t size_bits = 13;

    PlanVersion version = 0;
    std::uint16_t total_bytes = 0;
    std::uint16_t offset = 0;
    Buffer bytes;
    /// If the part has been given a start: the cycles until then from the parcel's sending, or 0 if that has passed.
    std::optional<std::uint8_t> starts_in;

    /// How many bytes fit in contents of this size. A piece that is the whole part has a shorter header.
    static std::size_t room(std::size_t content_bytes, bool is_whole = false);
    bool operator==(const PlanPiece&) const = default;
};

/// For a device that asks for a plan, and of whose links the gateways know too little.
struct SurveyRequest {
    bool operator==(const SurveyRequest&) const = default;
};

using ToDevice = std::variant<PlanPiece, Grant, SurveyRequest>;

Buffer encode_contents(const DeviceReport& report, const Hardware& hardware);
std::optional<DeviceReport> decode_report(ByteView contents, const Hardware& hardware);
Buffer encode_contents(const ToDevice& contents);
std::optional<ToDevice> decode_to_device(ByteView contents);

/// Tells apart the few hop keys that a device holds, in an eighth of their size.
using KeyName = std::uint16_t;
KeyName name_of(const Key& hop_key);

/// An `Assignment` as gateways keep and send it.
struct SealedAssignment {
    std::optional<Key> wrapped_key;  ///< Without one, the part has the hop key that `key_name` names.
    Buffer plan;
    std::optional<Edition> patches;  ///< The edition whose part it replaces, unless it begins one.
    std::optional<Address> absent;   ///< The gateway for whose death it stands by.
    /// Its children that the plan before it can't reach, so that this node must pass the notice to them. Each
    /// comes with a few of its windows, or once with channel 0.
    std::vector<Opening> orphans;
    bool is_orphan = false;  ///< If so, it passes the notice to all its neighbours in the plan before.
    KeyName key_name = 0;    ///< Only on the air.

    static auto fields(auto& self) {
        return std::tie(self.wrapped_key, self.plan, self.patches, self.absent, self.orphans, self.is_orphan);
    }
    bool operator==(const SealedAssignment&) const = default;
};

Buffer encode_assignment(const SealedAssignment& assignment);
std::optional<SealedAssignment> decode_assignment(ByteView bytes);

}  // namespace punctual::mesh

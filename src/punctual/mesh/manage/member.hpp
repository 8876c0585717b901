#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/mesh/manage/parcel_contents.hpp"

namespace punctual::mesh {

/// A device's dealings with the gateways. It reports its survey, asks for a plan while it has none or a broken one,
/// puts a plan's pieces together, and confirms it. It sends nothing itself: its owner takes the parcels from `poll`.
class Member {
public:
    /// What the rest of the device knows just now.
    struct Situation {
        SharedTime time;
        Instant surveyed_at = never;
        Duration report_spread{};
        BrokenLinks broken;
    };
    using Measure = std::function<RadioSurvey()>;
    using News = std::variant<std::monostate, Assignment, Grant>;

    Member(const StationConfig& config, const Key& device_key, Epoch epoch);

    [[nodiscard]] Epoch epoch() const { return epoch_; }
    /// What is new in a parcel for this device.
    News open(Instant now, const SharedTime& time, const Parcel& parcel);
    /// The next parcel, if one is due.
    std::optional<Parcel> poll(Instant now, const Situation& situation, const Measure& measure);
    [[nodiscard]] Instant next_due(const Situation& situation) const;

private:
    struct Incomplete {
        PlanVersion version = 0;
        Buffer bytes;
        std::vector<bool> present;
    };

    News take_piece(Instant now, const PlanPiece& piece);
    News take_grant(NetworkTime sent_at, const Grant& grant);
    void split_survey(Instant now, const Situation& situation, const RadioSurvey& survey);
    DeviceReport ask(Instant now, const Situation& situation, const RadioSurvey& survey);
    [[nodiscard]] Instant ask_due(const Situation& situation) const;
    /// Adds links from `next` on for as long as the report fits. Returns the first that it left out.
    std::size_t fill(DeviceReport& report, const RadioSurvey& survey, std::size_t next, std::size_t parcel_bytes) const;

    Address self_;
    Hardware hardware_;
    Epoch epoch_;
    ParcelKey key_;
    Random random_;
    bool surveyed_ = false;
    std::vector<std::pair<Instant, DeviceReport>> survey_parts_;  ///< With the next last.
    std::optional<PlanVersion> held_;
    Instant held_from_ = Instant::min();  ///< When that plan starts.
    Incomplete incomplete_;
    Instant confirm_at_ = never;
    Instant confirmed_at_ = Instant::min();
    Instant ask_at_ = Instant::min();
    int asks_ = 0;  ///< Since the last plan.
    std::size_t next_link_to_tell_ = 0;
    std::map<FlowId, NetworkTime> granted_at_;  ///< Only gateways add to it, for this device's flows.
};

}  // namespace punctual::mesh

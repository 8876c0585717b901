#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "punctual/core/plant_keys.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/manage/plan_keeper.hpp"
#include "punctual/mesh/manage/surveyor.hpp"

namespace punctual::mesh {

/// A device's dealings with the gateways. It seals its `Surveyor`'s reports, asks for a plan while it lacks one,
/// puts the pieces of its parts together, and confirms each. It sends nothing itself: its owner takes the parcels from
/// `poll`.
class Member {
public:
    /// What the rest of the device knows just now.
    struct Situation {
        SharedTime time;
        Surveyor::Findings findings;
        Instant wayless_since = never;     ///< As in `PlanRunner`.
        Instant parentless_since = never;  ///< Likewise.
    };
    using Measure = Surveyor::Measure;
    /// The gateways have answered a plea. The device is to drop its plan and its neighbours, and make a new survey.
    struct FreshStart {};
    using News = std::variant<std::monostate, Assignment, Grant, SurveyRequest, FreshStart>;

    Member(const StationConfig& config, const Key& device_key, Epoch epoch, Challenge challenge);

    [[nodiscard]] Epoch epoch() const { return epoch_; }
    /// False once the network time has fallen behind the device's own crystal. Whoever sets it back could make old
    /// commands pass for new ones, so the device must then begin anew, as after a restart.
    bool follow_time(Instant now, const ClockMapping& time);
    /// The part that was running, for a device that is back from another epoch.
    std::optional<Assignment> resume();
    void set_keys(const KeyPair& keys);
    /// Confirms its part again, if it runs one. If not, it is asking for one anyway.
    void show_key(Instant now);
    /// Whether a parcel has come under the `sealing` key since the last call.
    bool take_own_key_used() { return std::exchange(own_key_used_, false); }
    /// What is new in a parcel for this device. `is_wayless` says that its plan leads nowhere just now, or its parent
    /// is silent.
    News open(Instant now, const SharedTime& time, const Parcel& parcel, bool is_wayless = false);
    /// As if a gateway had asked for a survey. False if the device has made one, or needs none.
    bool begin_first_survey(Instant now) { return survey_began_at_ == Instant::min() && begin_survey(now); }
    /// The next parcel, if one is due.
    std::optional<Parcel> poll(Instant now, const Situation& situation, const Measure& measure);
    [[nodiscard]] Instant next_due(const Situation& situation) const;
    /// When a device that gets nothing through next looks for neighbours, and pleads: see strays.hpp.
    [[nodiscard]] Instant plea_due(const Situation& situation) const;
    /// Puts the plea that is due off, unless the device has waited for this long. True if it is put off.
    bool defers_plea(Instant now, const Situation& situation, Duration least_gap);
    /// `heard_since` gives the neighbours that have shown a way up since then. Without any, there is no plea.
    std::optional<Parcel> plead(Instant now, const Situation& situation,
                                const std::function<RadioSurvey(Instant)>& heard_since);
    /// True once, if the others have gone on to a plan that this device lacks. Its own then only spoils their slots,
    /// and its windows cut off the pieces that it needs.
    bool gives_up_plan(const PlanRunner& runner);
    [[nodiscard]] std::vector<Address> expected_neighbours() const { return keeper_.expected_neighbours(); }

private:
    struct Incomplete {
        PlanVersion version = 0;
        Buffer bytes;
        std::vector<bool> present;
        bool has_former_key = false;  ///< The bytes differ with the key, which wraps the hop key in them.
    };

    bool begin_survey(Instant now, bool is_lost = false);
    void take_piece(Instant now, NetworkTime sent_at, const PlanPiece& piece, const ParcelKey& key);
    void assemble(const PlanPiece& piece, const ParcelKey& key);
    News take_grant(NetworkTime sent_at, const Grant& grant);
    DeviceReport ask(Instant now, const RadioSurvey& survey);
    [[nodiscard]] Parcel seal(Instant now, const SharedTime& time, const DeviceReport& report, bool goes_round) const;
    /// Since when its plan has led nowhere, or it has asked in vain for a part of a running one. Otherwise `never`.
    [[nodiscard]] Instant lost_since(const Situation& situation) const;
    [[nodiscard]] Instant ask_due(const Situation& situation) const;
    [[nodiscard]] Instant check_in_due(const Situation& situation) const;

    Address self_;
    Hardware hardware_;
    Epoch epoch_;
    ClockMapping least_time_;  ///< The network time has come at least this far.
    Challenge challenge_;
    ParcelKey key_;
    std::optional<Key> former_key_;
    bool own_key_used_ = false;
    Random random_;
    bool surveyed_ = false;
    Instant survey_began_at_ = Instant::min();  ///< The last that was made after the common one.
    Surveyor surveyor_;
    PlanKeeper keeper_;
    std::vector<Incomplete> incomplete_;  ///< Oldest first.
    PlanVersion to_confirm_ = 0;
    Instant confirm_at_ = never;
    Instant confirmed_at_ = Instant::min();
    Instant pass_on_at_ = Instant::min();
    Instant ask_at_ = Instant::min();
    Instant check_in_at_ = Instant::min();
    Duration first_check_in_wait_;
    int asks_ = 0;  ///< Since the last plan.
    std::size_t next_link_to_tell_ = 0;
    Instant asking_since_ = never;
    Instant searched_at_ = Instant::min();
    Instant search_at_ = Instant::min();
    int searches_ = 0;  ///< Since it got lost.
    std::size_t next_link_to_plead_ = 0;
    std::map<FlowId, NetworkTime> granted_at_;  ///< Only gateways add to it, for this device's flows.
};

}  // namespace punctual::mesh

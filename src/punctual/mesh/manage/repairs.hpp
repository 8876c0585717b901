#pragma once

#include "punctual/mesh/join/backoff.hpp"
#include "punctual/mesh/manage/next_step.hpp"
#include "punctual/mesh/manage/strays.hpp"

namespace punctual::mesh {

/// Feeds the nodes' reports to `LinkHealth`, paces the steps that follow from that, and finds regions for newcomers.
class Repairs {
public:
    struct Need {
        Step step;
        std::vector<Address> newcomers;  ///< They are to be in the region, and to leave any other.
    };

    explicit Repairs(PlantView& view) : view_(view) {}

    /// Call it before the report is added to the survey. Gateways last came or went at `ready_since`.
    void on_report(Instant now, Address node, const DeviceReport& report, Instant ready_since);
    /// These links are not as the survey had them.
    void on_correction(Instant now, const RadioReport& report);
    /// Whether the plant is to be divided anew, for such links between its regions. It takes that as done.
    bool take_redraw(Instant now);
    /// A gateway annexes a cell. That costs less air than dividing the plant anew, but is not as good in the end.
    void put_off_redraw(Instant now);
    /// One for each region in force. It takes them as met.
    std::vector<Need> take_needs(Instant now, bool may_plan_wholly);
    /// Likewise for a plan that is on its way. That is patched as the plan in force is, and never made again, since
    /// its delivery would begin anew.
    std::vector<Need> take_needs(Instant now, const Change& change);
    /// As `ancestors`: the way by which this report is to be answered with a request for a survey. Mostly empty.
    std::vector<Address> take_request(Instant now, Address device, const DeviceReport& report);
    [[nodiscard]] bool is_stray(Instant now, Address device) const { return strays_.contains(now, device); }
    /// Makes the links that are lost or have vanished show in a survey.
    void discount(Instant now, std::vector<RadioReport>& survey, bool is_for_a_patch) const;
    /// A whole plan is being made for the region, for whatever reason. It avoids noise, and with that lost links.
    void on_whole_plan(Instant now, const Region& region);

private:
    struct Newcomer {
        Instant asked_at;  ///< For the first time.
        bool is_surveyed = false;
    };
    /// Repairs that keep being needed don't help, so they come ever more rarely.
    struct Pace {
        Backoff patches{500ms, 7};
        Backoff whole_plans{8s, 6};
        /// Of a small region. Only a whole plan leaves a jammed channel, so that must not wait for minutes.
        Backoff plans_for_noise{16s, 1};
        Instant patched_at = Instant::min();
        Instant wholly_patched_at = Instant::min();  ///< With air to spare, and so for rescued devices too.
    };

    void on_newcomer(Instant now, Address device, const DeviceReport& report);
    void on_changed_link(Instant now, Address one, Address other);
    /// Whether a plan for the device is on its way, or its region has no air to spare for a survey.
    [[nodiscard]] bool has_help_coming(Instant now, Address device) const;
    void place_newcomers(Instant now, std::vector<Need>& needs);
    [[nodiscard]] bool belongs_to(Instant now, const Region& region, Address device) const;
    [[nodiscard]] Step step_for(Instant now, const Region& region, const Pace& pace) const;
    void take_patch(Instant now, const Region& region, Pace& pace, Need& need);

    PlantView& view_;
    Strays strays_{view_};
    Random random_{0};
    std::map<Address, Newcomer> newcomers_;
    Instant redraw_at_ = never;
    std::map<Address, Pace> paces_;  ///< By a region's first gateway.
    std::map<Address, Pace> paces_of_next_;
};

}  // namespace punctual::mesh

#pragma once

#include "punctual/mesh/join/backoff.hpp"
#include "punctual/mesh/manage/link_faults.hpp"
#include "punctual/mesh/manage/strays.hpp"

namespace punctual::mesh {

/// Decides how a region's plan follows its survey. A lost link or a newcomer gets a patch at once. A whole plan follows
/// when enough has changed to be worth its air, and the changes have settled.
class Repairs {
public:
    struct Need {
        bool patch = false;
        bool whole_plan = false;
        bool is_urgent = false;          ///< The running plan is failing.
        std::vector<Address> newcomers;  ///< They are to be in the region, and to leave any other.
    };

    explicit Repairs(const PlantView& view) : view_(view), faults_(view) {}

    /// Call it before the report is added to the survey.
    void on_report(Instant now, Address node, const DeviceReport& report);
    /// These links are not as the survey had them.
    void on_correction(Instant now, const RadioReport& report);
    /// Whether the plant is to be divided anew, for such links between its regions. It takes that as done.
    bool take_redraw(Instant now);
    /// One for each region in force. It takes them as met.
    std::vector<Need> take_needs(Instant now, bool may_plan_wholly);
    /// As `ancestors`: the way by which this report is to be answered with a request for a survey. Mostly empty.
    std::vector<Address> take_request(Instant now, Address device, const DeviceReport& report);
    [[nodiscard]] bool is_stray(Instant now, Address device) const { return strays_.contains(now, device); }
    /// Makes the links that are lost or have vanished show in a survey.
    void discount(Instant now, std::vector<RadioReport>& survey) const;
    /// A whole plan is being made for these sorted nodes, for whatever reason.
    void on_whole_plan(Instant now, std::span<const Address> nodes);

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
    };

    void on_newcomer(Instant now, Address device, const DeviceReport& report);
    void on_changed_link(Instant now, Address one, Address other);
    /// Whether a plan for the device is on its way, or its region has no air to spare for a survey.
    [[nodiscard]] bool has_help_coming(Instant now, Address device) const;
    void place_newcomers(Instant now, std::vector<Need>& needs);
    [[nodiscard]] bool is_small(std::size_t region) const;
    [[nodiscard]] bool is_crowded(Instant now, std::size_t region) const;
    [[nodiscard]] bool is_jammed(std::size_t region) const;
    [[nodiscard]] bool needs_patch(Instant now, std::size_t region) const;
    [[nodiscard]] bool is_outdated(Instant now, std::size_t region,
                                   std::span<const std::pair<Address, Instant>> changes) const;

    const PlantView& view_;
    LinkFaults faults_;
    Strays strays_{view_};
    Random random_{0};
    std::map<Address, Newcomer> newcomers_;
    std::set<Address> cut_off_;             ///< Their parts rely on lost links, and no patch has been made since.
    std::map<Address, Instant> joined_at_;  ///< By a patch, since the last whole plan.
    std::map<Address, Instant> noise_changed_at_;  ///< Since the last whole plan.
    std::map<Address, Instant> corrected_at_;      ///< Likewise.
    Instant redraw_at_ = never;
    std::map<Address, Instant> lost_a_link_at_;
    Instant restart_at_ = Instant::min();    ///< When a device that has a part last asked for it.
    Instant confirmed_at_ = Instant::min();  ///< When any device last confirmed a part.
    std::map<Address, Pace> paces_;          ///< By a region's first gateway.
};

}  // namespace punctual::mesh

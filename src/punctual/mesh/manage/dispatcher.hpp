#pragma once

#include <functional>
#include <map>
#include <set>

#include "punctual/mesh/manage/changeover.hpp"
#include "punctual/mesh/manage/repairs.hpp"
#include "punctual/mesh/manage/round.hpp"
#include "punctual/mesh/manage/standby.hpp"

namespace punctual::mesh {

/// Decides when regions need new plans, shares the work among the gateways, and issues them together. When there is
/// nothing else to do, it makes a standby plan for each gateway's death.
///
/// Only the first of the gateways that are ready does this. That needs no agreement: should two do it at once, each
/// node follows the later plan, and the next review mends the rest.
class Dispatcher {
public:
    /// Names an order, so that its result can be told from an earlier round's.
    struct Ticket {
        std::uint64_t round = 0;
        std::uint32_t region = 0;

        static auto fields(auto& self) { return std::tie(self.round, self.region); }
    };

    /// None of these calls back at once.
    struct Ports {
        /// The result comes to `on_plans`.
        std::function<void(Address gateway, Ticket ticket, PlanOrder order)> order;
        /// The result comes to `on_regions`.
        std::function<void(std::uint64_t round, PlanOrder plant)> divide;
        std::function<void(Instant now, const PlanUpdate& update)> issue;
    };

    Dispatcher(PlantView& view, Ports ports);

    /// The gateways that are ready have changed, or the links to them.
    void on_gateways(Instant now);
    void on_report(Instant now, Address node, const DeviceReport& report);
    void on_correction(Instant now, const RadioReport& report) { repairs_.on_correction(now, report); }
    /// These two are as in `Repairs`.
    [[nodiscard]] bool is_stray(Instant now, Address device) const { return repairs_.is_stray(now, device); }
    std::vector<Address> take_request(Instant now, Address device, const DeviceReport& report) {
        return repairs_.take_request(now, device, report);
    }
    void on_lists();
    /// As in `Coverage`. While there are any, the gateway that is leaving keeps its cell.
    [[nodiscard]] const std::vector<Address>& stranded() const { return stranded_; }
    void on_regions(Instant now, std::uint64_t id, const std::vector<Members>& regions);
    void on_plans(Instant now, Ticket ticket, const std::vector<EncodedPlan>& plans);
    /// Call it several times a second. A cold start's reports set out until `reports_end`.
    void review(Instant now, Instant reports_end);

private:
    using Job = Round::Job;
    using Work = Round::Work;

    [[nodiscard]] bool has_all_reports(Instant now, Instant reports_end) const;
    /// Those that are to have cells.
    [[nodiscard]] std::vector<PlannedGateway> gateways_to_plan() const;
    [[nodiscard]] bool needs_new_regions(Instant now) const;
    /// False unless the plans in force lack just one gateway, and whole new ones would be long on their way.
    bool begin_annexing(Instant now);
    bool begin_jobs(Instant now);
    /// True while a patch is being made that the next whole plan must wait for.
    bool mend_next_plan(Instant now);
    [[nodiscard]] bool is_planning(std::optional<Address> absent) const;
    void begin_standbys(Instant now);
    void redraw(Instant now, std::vector<Region> regions, const Members& members, std::optional<Address> absent);
    std::vector<Job> find_jobs(const std::vector<Repairs::Need>& needs, bool may_replace);
    [[nodiscard]] PlanOrder order_for(Instant now, const Round& round, const Members& members, Work work) const;
    Round& begin_round(Instant now);
    /// The gateway with the fewest plans to make. This one also divides regions.
    [[nodiscard]] Address least_busy(Address preferred) const;
    void send_orders(Instant now, Round& round, std::vector<Job> jobs);
    void issue_if_complete(Instant now, const Round& round);

    const PlantView& view_;
    Ports ports_;
    Changeover changeover_;
    Standbys standbys_;
    Instant ready_since_;
    std::set<Address> surveyed_;
    std::set<Address> joined_since_drawn_;
    Instant last_survey_at_ = Instant::min();
    Repairs repairs_;
    bool awaits_urgent_plan_ = false;  ///< If that is overtaken on its way, the one that replaces it is urgent too.
    bool lists_changed_ = true;
    bool has_tried_annexing_ = false;  ///< Since the gateways last changed.
    std::vector<Address> stranded_;
    std::map<std::uint64_t, Round> rounds_;  ///< All but one at most make standby plans.
    std::uint64_t last_round_ = 0;
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual::mesh

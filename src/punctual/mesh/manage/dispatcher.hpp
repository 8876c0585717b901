#pragma once

#include <functional>
#include <map>
#include <set>

#include "punctual/mesh/manage/link_faults.hpp"

namespace punctual::mesh {

/// Decides when regions need new plans, has each region's own gateway make one, and issues them together.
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

    /// `secret` is known to gateways alone.
    Dispatcher(const PlantView& view, const Key& secret, Ports ports);

    /// The gateways that serve, have a survey and share this epoch, in order.
    void set_ready(Instant now, const std::vector<PlannedGateway>& ready);
    void on_report(Instant now, Address node, const DeviceReport& report);
    void on_lists() { lists_changed_ = true; }
    void on_regions(Instant now, std::uint64_t round, const std::vector<Members>& regions);
    void on_plans(Instant now, Ticket ticket, const std::vector<EncodedPlan>& plans);
    /// Call it several times a second. A cold start's reports set out until `reports_end`.
    void review(Instant now, Instant reports_end);

private:
    enum class Work : std::uint8_t { none, extend, replace };
    struct Job {
        Region region;
        Work work = Work::none;
        std::optional<std::vector<EncodedPlan>> plans;
    };
    struct Round {
        std::uint64_t id = 0;
        std::vector<PlannedGateway> gateways;
        Lists lists;            ///< As they were when it began.
        std::vector<Job> jobs;  ///< For all regions, once the plant is divided.
    };

    [[nodiscard]] bool has_all_reports(Instant now, Instant reports_end) const;
    [[nodiscard]] bool needs_new_regions(Instant now) const;
    std::vector<Job> find_jobs(Instant now);
    [[nodiscard]] std::optional<std::size_t> region_for(Address newcomer) const;
    [[nodiscard]] PlanOrder order_for(const Members& members) const;
    void begin_round(Instant now);
    void send_orders(Instant now, std::vector<Job> jobs);
    void issue_if_complete(Instant now);
    void add_parts(Instant now, const Job& job, bool rekeys, PlanUpdate& update,
                   std::vector<std::size_t>& switching) const;

    const PlantView& view_;
    CmacKey secret_;
    Ports ports_;
    std::vector<PlannedGateway> ready_;
    Instant ready_since_;
    std::set<Address> surveyed_;
    Instant last_survey_at_ = Instant::min();
    std::set<Address> newcomers_;
    LinkFaults faults_;
    bool lists_changed_ = true;
    std::optional<Round> round_;
    std::uint64_t rounds_ = 0;
    Instant rests_until_ = Instant::min();
};

}  // namespace punctual::mesh

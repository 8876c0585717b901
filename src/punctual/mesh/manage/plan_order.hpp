#pragma once

#include <optional>
#include <vector>

#include "punctual/mesh/manage/survey_pool.hpp"
#include "punctual/mesh/scheduler/scheduler.hpp"
#include "punctual/wire/core_fields.hpp"

// The scheduler's work in a form that one gateway can hand to another, or to another thread.
namespace punctual {

template <>
struct Fields<mesh::PlannedGateway> {
    static auto of(auto& self) {
        auto& [address, group, radios] = self;
        return std::tie(address, group, radios);
    }
};

namespace mesh {

struct EncodedPlan {
    Address node{};
    std::optional<Address> parent;  ///< A gateway has none.
    Buffer bytes;

    static auto fields(auto& self) { return std::tie(self.node, self.parent, self.bytes); }
};

/// Who is planned together.
struct Members {
    std::vector<PlannedGateway> gateways;
    std::vector<Address> devices;  ///< Sorted.

    static auto fields(auto& self) { return std::tie(self.gateways, self.devices); }
    void add(Address device);
    [[nodiscard]] bool contains(Address node) const;
    /// Both kinds, sorted.
    [[nodiscard]] std::vector<Address> nodes() const;
};

struct PlanOrder {
    Members members;
    std::vector<FlowSpec> flows;
    std::vector<RadioReport> survey;
    /// If there is one, it is patched.
    std::vector<EncodedPlan> running;
    std::vector<Channel> channels;  ///< If there are any, they take the place of the hardware's.
    /// No plan runs yet, so one for some of the devices is better than none.
    bool is_first = false;
    /// A gateway that `running` lacks. The result is then only a cell for it, as `annex_cell` gives.
    std::optional<PlannedGateway> annexer;
    std::vector<EncodedPlan> beside;  ///< As in `PlanningTask`. The survey then has those nodes too.
    bool stands_by = false;           ///< The plan is for a gateway's death, so its parts may be thinned out.

    static auto fields(auto& self) {
        return std::tie(self.members, self.flows, self.survey, self.running, self.channels, self.is_first, self.annexer,
                        self.beside, self.stands_by);
    }
};

/// The regions of a whole plant.
Computed<std::vector<Members>> divide(const PlanOrder& plant, const Hardware& hardware, const Fitted& fitted);

/// Empty if the plan did not pass the checker.
Computed<std::vector<EncodedPlan>> fulfil(const PlanOrder& order, const Hardware& hardware,
                                          const Fitted& fitted = default_fitted, const JobProgress& progress = {});

}  // namespace mesh
}  // namespace punctual

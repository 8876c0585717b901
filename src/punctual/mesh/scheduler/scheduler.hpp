#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "punctual/core/flow.hpp"
#include "punctual/core/job.hpp"
#include "punctual/mesh/plan/fitted.hpp"
#include "punctual/mesh/plan/plan.hpp"
#include "punctual/mesh/plan/survey.hpp"

// Makes plans. Everything here is a pure function, which gives the same result on every gateway and on any thread.
namespace punctual::mesh {

struct PlannedGateway {
    Address address{};
    RadioGroup group{};
    std::uint8_t radios = 1;

    bool operator==(const PlannedGateway&) const = default;
};

/// A plant, or one region of it.
struct PlanningTask {
    Hardware hardware;
    std::vector<PlannedGateway> gateways;
    std::vector<Address> devices;  ///< Sorted. The plan uses no others, even if the survey tells of them.
    std::vector<FlowSpec> flows;   ///< Of those devices.
    Survey survey;
    Fitted fitted;
    JobProgress progress;  ///< May be empty. It changes no result.
    Plan beside;           ///< The parts of devices that are not to be planned. Their slots go on, and are avoided.
};

/// A result, and the time that a real core needs for it, by a count that is the same in every run.
template <class Result>
struct Computed {
    Result result;
    Duration work{};
};

/// Splits a plant into regions that can be planned blind to each other: one gateway's cell, or the cells of gateways
/// that share their neighbours. Every gateway is in one, as is every device to which the survey shows a way.
Computed<std::vector<PlanningTask>> divide(const PlanningTask& plant);

/// The devices that `divide` would put nearest to this gateway, sorted.
Computed<std::vector<Address>> cell_of(const PlanningTask& plant, const PlannedGateway& gateway);

/// A device is left out if the survey shows no way to it that fits the nodes' tables.
Computed<Plan> make_plan(const PlanningTask& region);

/// Patches a running plan: it fits in the devices that the plan lacks, and goes round the links that the survey shows
/// as lost. No slot that stays is moved, so nodes may take up their new parts at different times.
Computed<Plan> mend_plan(const PlanningTask& region, const Plan& running);
/// Adds nodes that run other plans to a task whose survey tells of them too. No link to them is used.
PlanningTask set_beside(PlanningTask region, Plan others);
/// Plans a cell for a gateway that `running` lacks. The devices outside that cell keep their parts, and their ways.
/// Empty if under half of the gateway's due can be taken from the others so.
Computed<Plan> annex_cell(const PlanningTask& plant, const PlannedGateway& gateway, const Plan& running);
/// Whether two parts differ only in their forecasts of the way to a gateway, so that either fits its neighbours'.
bool has_same_slots(NodePlan one, NodePlan other);

/// What is unsound in a plan, such as a slot that only one end knows. It shares no logic with the functions above.
std::vector<std::string> check_plan(const PlanningTask& region, const Plan& plan);
/// The nodes that `check_plan` names.
std::set<Address> unsound_nodes(const PlanningTask& region, const Plan& plan);

/// Plans again with fewer devices until the checker passes the plan, so that one faulty part does not stop them all.
/// Empty if even the gateways alone fail.
Computed<Plan> plan_sound_part(PlanningTask region, const std::function<Computed<Plan>(const PlanningTask&)>& planner);

}  // namespace punctual::mesh

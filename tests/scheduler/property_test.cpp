#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <iterator>
#include <map>
#include <set>

#include "punctual/core/random.hpp"
#include "punctual/mesh/frame/parcel.hpp"
#include "scheduler/drawn_task.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

using testing::IsEmpty;

/// SCHEDULER_SEEDS=5000 searches further.
template <class Check>
void for_drawn_tasks(Check check) {
    const char* const asked = std::getenv("SCHEDULER_SEEDS");  // NOLINT(concurrency-mt-unsafe)
    const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 40;
    for (std::uint64_t seed = 0; seed < seeds; ++seed) {
        SCOPED_TRACE("drawn_task(" + std::to_string(seed) + ")");
        check(drawn_task(seed), seed);
    }
}

bool is_planned(const Plan& plan, Address node) { return std::ranges::binary_search(plan, node, {}, &NodePlan::node); }

/// The pairs of nodes whose every report says that their link is good, on a channel that `drawn_task` makes no noisier
/// than it can bear.
std::set<std::pair<Address, Address>> good_links(const PlanningTask& task) {
    std::map<std::pair<Address, Address>, bool> good;
    for (const RadioSurvey& report : task.survey) {
        for (const HeardLink& link : report.heard) {
            const auto is_strong = [&](Channel channel) { return link.signal_dbm[channel] > -92; };
            const auto strong = std::ranges::count_if(task.hardware.channels, is_strong);
            bool& all_good = good.emplace(std::minmax(report.at.node, link.from), true).first->second;
            all_good &= link.delivery > 0.5 && strong == std::ssize(task.hardware.channels) &&
                        (strong > 1 || link.signal_dbm[task.hardware.channels.front()] > -77);
        }
    }
    std::set<std::pair<Address, Address>> links;
    for (const auto& [ends, is_good] : good) {
        if (is_good) links.insert({ends, {ends.second, ends.first}});
    }
    return links;
}

TEST(Scheduler, EveryPlanIsSoundAndTheSameEachTime) {
    for_drawn_tasks([](const PlanningTask& task, std::uint64_t /*seed*/) {
        for (const PlanningTask& region : divide(task).result) {
            const Computed<Plan> plan = make_plan(region);
            EXPECT_THAT(check_plan(region, plan.result), IsEmpty());
            const Computed<Plan> again = make_plan(region);
            EXPECT_TRUE(again.result == plan.result);
            EXPECT_EQ(again.work, plan.work);
        }
    });
}

TEST(Scheduler, KnownIssueARarePlanGivesDevicesNoSoleParent) {
    std::vector<std::string> faults;
    for (const PlanningTask& region : divide(drawn_task(97)).result) {
        std::ranges::copy(check_plan(region, make_plan(region).result), std::back_inserter(faults));
    }
    EXPECT_THAT(faults, testing::Each(testing::HasSubstr("has not exactly one parent")));
    expect_known_issue(faults, {.right = IsEmpty(), .at_worst = testing::SizeIs(testing::Le(2U))});
}

TEST(Scheduler, LeavesOutNoDeviceThatHasAGoodLinkToANodeWithRoom) {
    for_drawn_tasks([](const PlanningTask& task, std::uint64_t /*seed*/) {
        const Plan plan = make_plan(task).result;
        EXPECT_THAT(check_plan(task, plan), IsEmpty());
        std::map<Address, std::size_t> in_tree;
        for (const NodePlan& node : plan) {
            if (!std::ranges::binary_search(task.devices, node.node)) continue;
            const Link& up = node.links.front();
            // A device at the greatest depth can have no children.
            in_tree[node.node] += up.hops < most_route_hops ? 1 : task.hardware.neighbours;
            if (!up.gateway) ++in_tree[up.neighbour];
        }
        for (const auto& [device, node] : good_links(task)) {
            const bool has_room = is_planned(plan, node) && in_tree[node] < task.hardware.neighbours;
            EXPECT_TRUE(!has_room || is_planned(plan, device)) << number(device) << " hears " << number(node);
        }
    });
}

TEST(Scheduler, DividingPutsEachGatewayAndEachDeviceWithAWayInOneRegion) {
    for_drawn_tasks([](const PlanningTask& task, std::uint64_t /*seed*/) {
        std::multiset<Address> placed;
        for (const PlanningTask& region : divide(task).result) {
            EXPECT_FALSE(region.gateways.empty());
            EXPECT_TRUE(std::ranges::is_sorted(region.devices));
            placed.insert(region.devices.begin(), region.devices.end());
            for (const PlannedGateway& gateway : region.gateways) placed.insert(gateway.address);
        }
        for (const Address node : placed) EXPECT_EQ(placed.count(node), 1);
        for (const PlannedGateway& gateway : task.gateways) EXPECT_TRUE(placed.contains(gateway.address));
        for (const auto& [device, node] : good_links(task)) EXPECT_EQ(placed.contains(device), placed.contains(node));
    });
}

/// Its appointments stay, unless it has another parent or all of its children have left it.
void expect_kept_appointments(const Plan& running, const Plan& patched) {
    for (const NodePlan& before : running) {
        const auto after = std::ranges::lower_bound(patched, before.node, {}, &NodePlan::node);
        ASSERT_TRUE(after != patched.end() && after->node == before.node);
        if (before.links.empty() || before.links[0].use != Link::Use::parent ||
            before.links[0].neighbour != after->links[0].neighbour ||
            (after->incoming.empty() && !before.incoming.empty()))
            continue;
        for (const Appointment& old : before.links[0].appointments) {
            EXPECT_TRUE(std::ranges::any_of(after->links[0].appointments, [&](const Appointment& kept) {
                return kept.start == old.start && kept.length == old.length && kept.channels == old.channels;
            }));
        }
    }
}

TEST(Scheduler, APatchForNoChangeChangesNoPart) {
    for_drawn_tasks([](const PlanningTask& task, std::uint64_t /*seed*/) {
        // A whole plan may take a one-way link that a patch would leave.
        const Plan running = mend_plan(task, make_plan(task).result).result;
        EXPECT_TRUE(std::ranges::equal(running, mend_plan(task, running).result, has_same_slots));
    });
}

TEST(Scheduler, APatchGoesRoundTheBusiestRelayAndStaysSound) {
    int children = 0;
    int left_by_patches = 0;
    int left_by_whole_plans = 0;
    for_drawn_tasks([&](PlanningTask task, std::uint64_t /*seed*/) {
        const Plan running = make_plan(task).result;
        const auto children_of = [](const Plan& plan, Address relay) {
            return static_cast<int>(std::ranges::count_if(plan, [&](const NodePlan& node) {
                return !node.links.empty() && node.links[0].use == Link::Use::parent &&
                       node.links[0].neighbour == relay;
            }));
        };
        if (task.devices.empty()) return;
        const Address dead = std::ranges::max(task.devices, {}, [&](Address one) { return children_of(running, one); });
        for (RadioSurvey& radio : task.survey) {
            for (HeardLink& link : radio.heard) link.delivery *= radio.at.node == dead || link.from == dead ? 0.05F : 1;
        }
        const Plan patched = mend_plan(task, running).result;
        EXPECT_THAT(check_plan(task, patched), IsEmpty());
        expect_kept_appointments(running, patched);
        children += children_of(running, dead);
        left_by_patches += children_of(patched, dead);
        left_by_whole_plans += children_of(make_plan(task).result, dead);
    });
    EXPECT_LT(left_by_patches, left_by_whole_plans + children / 10);
}

TEST(Scheduler, APatchFitsNewcomersInAndStaysSound) {
    int in_a_whole_plan = 0;
    int added = 0;
    for_drawn_tasks([&](const PlanningTask& task, std::uint64_t seed) {
        Random random(seed, 1);
        std::vector<Address> late;
        std::ranges::copy_if(task.devices, std::back_inserter(late), [&](Address) { return random.chance(0.15); });
        PlanningTask early = task;
        std::erase_if(early.devices, [&](Address device) { return std::ranges::binary_search(late, device); });
        std::erase_if(early.flows, [&](const FlowSpec& flow) { return std::ranges::binary_search(late, flow.device); });

        const Plan running = make_plan(early).result;
        const Plan extended = mend_plan(task, running).result;
        EXPECT_THAT(check_plan(task, extended), IsEmpty());
        expect_kept_appointments(running, extended);

        if (task.hardware.neighbours < 32) return;
        const Plan whole = make_plan(task).result;
        for (const Address device : late) {
            in_a_whole_plan += is_planned(whole, device) ? 1 : 0;
            added += is_planned(extended, device) ? 1 : 0;
        }
    });
    EXPECT_GT(added, in_a_whole_plan * 0.95);
}

}  // namespace
}  // namespace punctual::mesh

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "punctual/core/random.hpp"
#include "punctual/mesh/frame/parcel.hpp"
#include "scheduler/drawn_task.hpp"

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

template <class Item>
bool holds_all(const std::vector<Item>& more, const std::vector<Item>& fewer) {
    return std::ranges::all_of(fewer, [&](const Item& item) { return std::ranges::count(more, item) > 0; });
}

void expect_only_added(const NodePlan& before, const NodePlan& after) {
    EXPECT_EQ(after.incoming, before.incoming);
    EXPECT_TRUE(holds_all(after.windows, before.windows));
    EXPECT_TRUE(holds_all(after.routes, before.routes));
    ASSERT_GE(after.links.size(), before.links.size());
    for (std::size_t place = 0; place < before.links.size(); ++place) {
        Link link = after.links[place];
        EXPECT_TRUE(holds_all(link.windows, before.links[place].windows));
        link.windows = before.links[place].windows;
        EXPECT_EQ(link, before.links[place]);
    }
}

TEST(Scheduler, ExtendingOnlyAddsAndStaysSound) {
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
        const Plan extended = extend_plan(task, running, late).result;
        EXPECT_THAT(check_plan(task, extended), IsEmpty());
        for (const NodePlan& before : running)
            expect_only_added(before, *std::ranges::lower_bound(extended, before.node, {}, &NodePlan::node));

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

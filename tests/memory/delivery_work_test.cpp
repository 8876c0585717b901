// A gateway lists its deliveries on the loop that serves its radios. Each way that is walked takes an allocation, so
// these tests count allocations for work (journal/bounded-turns.md).
#include <gtest/gtest.h>

#include "manage/unused_host.hpp"
#include "memory/heap.hpp"
#include "punctual/mesh/manage/delivery_list.hpp"

namespace punctual::mesh {
namespace {

/// One cell, in which no device holds its part. Every tenth is a child of the gateway, and heads a chain of ten.
class DeliveryWork : public testing::TestWithParam<std::uint16_t> {
protected:
    static constexpr Address gateway{0};
    static constexpr Edition edition = 10'000;

    void SetUp() override {
        Region region{.members = {{{gateway}}}, .planned = edition};
        PlanUpdate update;
        for (std::uint16_t place = 1; place <= GetParam(); ++place) {
            region.members.devices.push_back(Address{place});
            const Address before{static_cast<std::uint16_t>(place - 1)};
            update.parts.push_back({Address{place}, edition, place % 10 == 1 ? gateway : before});
        }
        update.layout = {.version = edition, .regions = {region}};
        view.deployment.merge(update);
        view.ready = {{gateway}};
    }

    struct Work {
        std::size_t slices = 0;
        std::size_t most_allocations = 0;  ///< In one slice.
    };
    Work revise() {
        Work work;
        for (bool is_done = false; !is_done; ++work.slices) {
            const std::size_t before = heap_allocations();
            is_done = list.revise(Instant{20s});
            work.most_allocations = std::max(work.most_allocations, heap_allocations() - before);
        }
        return work;
    }
    void set_held(Address device, bool holds) {
        view.holdings[device] = holds ? Holding{device, {}, {{edition, {}}}} : Holding{device};
        list.on_holding(device);
    }
    [[nodiscard]] std::size_t listed() const {
        std::size_t count = 0;
        for (const auto& [neighbour, queues] : list.by_neighbour()) count += queues[DeliveryList::in_force].size();
        return count;
    }

    UnusedHost host;
    PlantView view{.self = gateway, .host = host};
    DeliveryList list{view};
};

TEST_P(DeliveryWork, ASliceIsNoLongerInALargerPlant) {
    EXPECT_LT(revise().most_allocations, 200);
    EXPECT_EQ(listed(), GetParam());
    EXPECT_EQ(list.by_neighbour().size(), GetParam() / 10);
}

TEST_P(DeliveryWork, ADeviceThatAsksCostsOnlyItsOwnWay) {
    const Address device{15};
    set_held(device, true);
    revise();
    ASSERT_FALSE(list.find(device, DeliveryList::in_force));

    set_held(device, false);
    const Work work = revise();
    EXPECT_EQ(work.slices, 1);
    EXPECT_LT(work.most_allocations, 12);
    const DeliveryList::Entry entry = list.find(device, DeliveryList::in_force).value();
    EXPECT_EQ(entry.neighbour, Address{11});
    EXPECT_EQ(entry.delivery.depth, 5);
    EXPECT_FALSE(entry.delivery.is_leaf);
}

TEST_P(DeliveryWork, PlansThatChangeAmidARevisionAreListedWhole) {
    ASSERT_FALSE(list.revise(Instant{20s}));
    PlanUpdate patch{view.deployment.layout(), {{Address{2}, edition + 1, gateway, {.patches = edition}}}};
    view.deployment.merge(patch);
    list.on_plans();
    revise();
    EXPECT_EQ(listed(), GetParam());
    EXPECT_EQ(list.find(Address{3}, DeliveryList::in_force).value().neighbour, Address{2});
    EXPECT_EQ(list.find(Address{2}, DeliveryList::in_force).value().delivery.version, edition + 1);
}

INSTANTIATE_TEST_SUITE_P(Devices, DeliveryWork, testing::Values(200, 5000));

}  // namespace
}  // namespace punctual::mesh

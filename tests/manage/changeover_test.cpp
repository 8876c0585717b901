#include "punctual/mesh/manage/changeover.hpp"

#include <gtest/gtest.h>

#include "punctual/mesh/manage/link_faults.hpp"
#include "punctual/mesh/manage/round.hpp"

namespace punctual::mesh {
namespace {

class IdleHost final : public RootCarrierHost {
    void on_message(Instant /*now*/, const Message& /*message*/) override {}
    void on_route_down(Instant /*now*/, FlowId /*flow*/, const std::optional<PathReport>& /*path*/,
                       Duration /*cost*/) override {}
    const FlowSpec* find_flow(FlowId /*flow*/) override { return nullptr; }
    NodeKeys& keys() override { throw std::logic_error("no keys"); }
    void send_to_peer(Address /*gateway*/, ByteView /*bytes*/) override {}
    void compute(Job /*job*/, std::function<void(Instant)> /*done*/) override {}
};

/// A gateway and its children run one plan, and the next is issued at 10 s.
class NextPlan : public testing::Test {
protected:
    static constexpr Address gateway{0};
    static constexpr int devices = 20;
    static constexpr Edition running = 1'000;
    static constexpr Edition next = 10'000;
    static constexpr PlanVersion patched = 11'000;

    NextPlan() {
        view.ready = {{gateway}};
        Region region{.members = {view.ready}, .name = {running}, .planned = running, .flows_digest = digest({})};
        for (int device = 1; device <= devices; ++device)
            region.members.devices.push_back(static_cast<Address>(device));
        PlanUpdate update{{.version = next, .regions = {region}}};
        region.planned = next;
        update.layout.changes.push_back({.edition = next, .replaces = {region.name}, .regions = {region}});
        for (const Address device : region.members.devices) {
            for (const Edition edition : {running, next}) update.parts.push_back({device, edition, gateway});
            confirm(device, running);
        }
        view.deployment.merge(update);
    }

    void confirm(Address device, PlanVersion version) { view.holdings[device].merge({device, {}, {{version, {}}}}); }
    void patch(Address device) {
        view.deployment.merge({view.deployment.layout(), {{device, patched, gateway, {.patches = running}}}});
    }
    void lose(Duration at, Address reporter, Address neighbour) {
        const DeviceReport report{
            .purpose = DeviceReport::Purpose::news, .held = running, .losses = {{neighbour, true}}};
        ASSERT_TRUE(faults.on_report(Instant{at}, reporter, report));
    }
    std::optional<Layout> review(Duration at) {
        return changeover.review(Instant{at}, false,
                                 [&](const Part& part) { return faults.spoils(Instant{at}, part); });
    }

    IdleHost host;
    PlantView view{.self = gateway, .host = host};
    LinkFaults faults{view};
    Changeover changeover{view};
};

TEST_F(NextPlan, HasNotStalledWhilePatchesAreBeingDelivered) {
    for (int device = 1; device <= devices; ++device) patch(static_cast<Address>(device));
    for (int device = 1; device <= devices; ++device) {
        confirm(static_cast<Address>(device), patched);
        ASSERT_FALSE(review(11s + device * 1s)) << device;
    }
    const std::optional<Layout> stalled = review(1min);
    ASSERT_TRUE(stalled);
    EXPECT_EQ(stalled->regions.front().planned, next);
}

TEST_F(NextPlan, OutlivesAPatchForALinkThatItDoesNotUse) {
    lose(11s, Address{1}, Address{2});
    patch(Address{1});
    EXPECT_FALSE(review(12s));
}

TEST_F(NextPlan, IsDroppedIfItReliesOnALinkThatHasBeenLostSince) {
    lose(11s, Address{1}, gateway);
    patch(Address{1});
    const std::optional<Layout> layout = review(12s);
    ASSERT_TRUE(layout);
    EXPECT_TRUE(layout->changes.empty());
    EXPECT_EQ(layout->regions.front().planned, running);
}

TEST_F(NextPlan, AvoidsARelayThatOneNeighbourHasLostAndThatIgnoresItsPatch) {
    lose(11s, Address{1}, Address{2});
    patch(Address{2});
    std::vector<RadioReport> survey{{.node = Address{3}, .links = {{Address{2}, 0, LinkReport::full_delivery}}}};
    faults.discount(Instant{15s}, survey, [](Address, Address) { return false; });
    EXPECT_LE(survey.front().links.front().delivery, 1);
}

}  // namespace
}  // namespace punctual::mesh

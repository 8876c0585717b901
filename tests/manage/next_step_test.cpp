#include "punctual/mesh/manage/next_step.hpp"

#include <gtest/gtest.h>

#include "manage/unused_host.hpp"
#include "punctual/mesh/manage/repairs.hpp"

namespace punctual::mesh::next_step_test {
namespace {

constexpr Address gateway{0};
constexpr Address relay{1};
constexpr Address child{2};
constexpr Address sibling{3};
constexpr Edition edition = 10'000;

/// One region, whose plan was ordered at 10 s. The relay has three children, and the gateway has all other devices.
class NextStep : public testing::Test {
protected:
    void plan(std::uint16_t devices) {
        Region planned{.members = {{{gateway}}}, .planned = edition, .ordered_at = NetworkTime{10s}};
        PlanUpdate update;
        for (std::uint16_t place = 1; place <= devices; ++place) {
            const Address device{place};
            planned.members.devices.push_back(device);
            update.parts.push_back({device, edition, place >= 2 && place <= 4 ? relay : gateway});
            view.holdings[device] = {device, {}, {{edition, {}}}};
        }
        update.layout = {.version = edition, .regions = {planned}};
        view.deployment.merge(update);
        view.ready = {{gateway}};
        region = planned;
    }
    void tell(Duration at, Address node, const DeviceReport& report) {
        view.health.on_report(Instant{at}, node, view.deployment.find(node)->parent, report,
                              [](Address /*neighbour*/) { return false; });
    }
    void lose(Duration at, Address node, Address neighbour) {
        tell(at, node, {.purpose = DeviceReport::Purpose::news, .losses = {{neighbour, true}}});
    }
    void mend(Duration at, Address node) { tell(at, node, {.purpose = DeviceReport::Purpose::news}); }
    void hear(Duration at, std::initializer_list<Address> devices) {
        for (const Address device : devices) view.health.on_message(Instant{at}, device);
    }
    [[nodiscard]] Step step(Duration at, Duration patched_at = 0s) const {
        return next_step(Instant{at}, view, region, Instant{patched_at});
    }

    UnusedHost host;
    PlantView view{.self = gateway, .host = host};
    Region region;
};

TEST_F(NextStep, IsNothingWhileNothingChanges) {
    plan(10);
    EXPECT_EQ(step(1h), Step());
}

TEST_F(NextStep, InASmallRegionIsAPatchAtOnceAndAWholePlanIfTheLossLasts) {
    plan(10);
    lose(20s, child, relay);
    EXPECT_EQ(step(20s), Step{.patch = true});
    EXPECT_EQ(step(24s, 20s), Step());
    EXPECT_EQ(step(33s, 26s), Step{.whole_plan = true});
}

TEST_F(NextStep, StaysAWholePlanUntilOneThatWasOrderedLaterIsInForce) {
    plan(10);
    view.health.on_changed_links(Instant{20s}, child);
    EXPECT_TRUE(step(23s).whole_plan);
    EXPECT_TRUE(step(1h).whole_plan);
    region.ordered_at = NetworkTime{23s};
    EXPECT_EQ(step(1h), Step());
}

TEST_F(NextStep, InALargeRegionWaitsOutAFadeButNotADeath) {
    plan(100);
    lose(20s, child, relay);
    EXPECT_EQ(step(21s), Step());
    EXPECT_TRUE(step(23s).patch);
    lose(21s, sibling, relay);
    EXPECT_TRUE(step(21s).patch);
}

TEST_F(NextStep, IsNothingForAFadeThatNoPlanHasGoneRound) {
    plan(100);
    lose(20s, child, relay);
    mend(21s, child);
    EXPECT_EQ(step(6min), Step());
}

TEST_F(NextStep, IsNothingWhileDevicesRestartOrManyLinksBreak) {
    plan(100);
    lose(20s, child, relay);
    view.health.on_restart(Instant{22s}, sibling);
    EXPECT_EQ(step(23s), Step());
    for (std::uint16_t device = 10; device < 20; ++device)
        lose(24s, Address{device}, static_cast<Address>(device + 10));
    EXPECT_EQ(step(30s), Step());
    EXPECT_TRUE(step(45s).patch);
}

TEST_F(NextStep, TakesARelayForDeadOnlyUntilItReports) {
    plan(10);
    lose(20s, child, relay);
    EXPECT_EQ(view.dead_since(relay), never);
    lose(21s, sibling, relay);
    EXPECT_EQ(view.dead_since(relay), Instant{21s});
    tell(22s, relay, {});
    EXPECT_EQ(view.dead_since(relay), never);
}

TEST_F(NextStep, TakesARelayForDeadOnceAChildHasLostItAndItsHeartbeatIsMissing) {
    plan(100);
    hear(19s, {relay});
    EXPECT_EQ(view.dead_since(relay), never);
    lose(20s, child, relay);
    EXPECT_EQ(step(20s), Step());
    EXPECT_TRUE(step(21s).patch);
    lose(21s, sibling, relay);
    hear(22s, {relay});
    EXPECT_GT(view.dead_since(relay), Instant{23s});
}

TEST_F(NextStep, IsAPatchHoweverManyRelaysDieTogether) {
    plan(100);
    for (std::uint16_t device = 10; device < 20; ++device) {
        hear(18s, {static_cast<Address>(device + 10)});
        lose(20s, Address{device}, static_cast<Address>(device + 10));
    }
    hear(18s, {relay});
    lose(20s, child, relay);
    EXPECT_TRUE(step(20s).patch);
}

TEST_F(NextStep, WhileAirIsShortLeavesADeadRelaysChildrenToRescueLinksThatWork) {
    plan(100);
    view.loads[gateway].is_full = true;
    hear(18s, {relay});
    lose(20s, child, relay);
    hear(29s, {child, sibling, Address{4}});
    EXPECT_EQ(step(30s), Step());
    hear(31s, {child, sibling});
    EXPECT_TRUE(step(32s).patch);
    hear(33s, {child, sibling, Address{4}});
    EXPECT_EQ(step(33s), Step());
    view.loads[gateway].is_full = false;
    EXPECT_TRUE(step(33s).patch);
}

TEST_F(NextStep, IsNothingForWhatAGatewaysOutageHasBroken) {
    plan(10);
    view.lists.gateways = {gateway};
    const NoiseReport noise = to_report(ByChannel<float>(), view.hardware);
    for (const Address node : {relay, child}) view.survey.add({node, 0, noise}, true);
    Repairs repairs(view);
    const auto lose_with_noise = [&](Duration at, Address node, Address neighbour, Duration ready_since) {
        const DeviceReport news{
            .purpose = DeviceReport::Purpose::news, .held = edition, .noise = noise, .losses = {{neighbour, true}}};
        repairs.on_report(Instant{at}, node, news, Instant{ready_since});
    };
    view.ready.clear();
    lose_with_noise(30s, child, relay, 20s);
    view.ready = {{gateway}};
    lose_with_noise(41s, relay, gateway, 40s);
    EXPECT_EQ(step(42s), Step());
    lose_with_noise(44s, relay, gateway, 40s);
    EXPECT_TRUE(step(44s).patch);
}

TEST_F(NextStep, HoldsALinkOutForLongerAfterEachRelapse) {
    plan(10);
    std::vector<Duration> holds;
    for (const Duration at : {20s, 60s, 100s}) {
        lose(at, child, relay);
        mend(at + 1s, child);
        holds.push_back(view.health.links().begin()->second.trusted_at - Instant{at + 1s});
    }
    EXPECT_EQ(holds, (std::vector<Duration>{0s, 10s, 20s}));
}

}  // namespace
}  // namespace punctual::mesh::next_step_test

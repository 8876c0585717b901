#include <gmock/gmock.h>

#include "stories/story.hpp"

namespace punctual {
namespace {

/// Nodes whose boot counter goes back.
class LostCounters : public Story {
protected:
    /// They restart at 20 and 30 s. At 60 s they are off for a second, and come back with this count.
    void lose_counters(const DeviceIndexes& nodes, std::uint64_t count) {
        for (const Duration at : {20s, 30s}) happens(at, 100ms, event::PowerOff{nodes});
        happens(60s, 1s, event::PowerOff{nodes, event::PowerOff::Disk::empty});
        sim::Simulation& simulation = begin(150s);
        run_until(60500ms);
        for (const std::size_t node : nodes) simulation.station(node).boot_counter().write(count);
    }
};

/// The parameter is the count in the folder that it starts from: a new one, or a backup.
class ReplacedGateway : public LostCounters, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(ReplacedGateway, CarriesItsCellAgainWithinThirtySeconds) {
    gateway(0, 0);
    gateway(9, 0);
    gateway(0, 9);
    const std::vector<FlowId> flows{flow(1, 0, reading), flow(2, 0, reading), flow(0, 1, command)};
    lose_counters({0}, GetParam());
    end();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 70s, 145s), 0.99);
}

INSTANTIATE_TEST_SUITE_P(FromAFolder, ReplacedGateway, testing::Values(0, 1, 2));

TEST_F(LostCounters, ThePlantWorksAgainWhenEveryGatewayHasLostItsOwn) {
    two_gateways();
    const std::vector<FlowId> flows{flow(1, 0, reading), flow(2, 0, reading), flow(0, 1, command)};
    lose_counters({0, 1}, 0);
    run_until(145s);
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 90s, 140s), 0.99);
}

class ReplacedDevice : public LostCounters, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(ReplacedDevice, IsNamedWithACountThatMendsIt) {
    two_gateways();
    const std::vector<FlowId> flows{flow(1, 0, reading), flow(0, 1, command)};
    const FlowId bystander = flow(-1, 0, reading);
    const DeviceIndexes devices{device_of(flows[0]), device_of(flows[1])};
    happens(90s, 1s, event::PowerOff{devices});
    lose_counters(devices, GetParam());
    run_until(89s);
    std::vector<std::uint64_t> counts;
    for (const FlowId flow : flows) {
        const FlowStatus marked = status(flow);
        ASSERT_EQ(marked.cause, Cause::boot_counter);
        EXPECT_EQ(marked.blame, static_cast<Address>(device_of(flow)));
        EXPECT_THAT(marked.reason, testing::HasSubstr(std::to_string(device_of(flow)) + ".boot to "));
        counts.push_back(std::stoull(marked.reason.substr(marked.reason.find(".boot to ") + 9)));
    }
    run_until(90500ms);
    for (const std::size_t i : {0, 1}) run().simulation().station(devices[i]).boot_counter().write(counts[i]);
    run_until(145s);
    for (const FlowId flow : flows) {
        EXPECT_GE(arrived(flow, 100s, 140s), 0.99);
        EXPECT_TRUE(held(flow, 140s, 144s));
    }
    EXPECT_TRUE(held(bystander, 15s, 144s));
}

INSTANTIATE_TEST_SUITE_P(WithACountOf, ReplacedDevice, testing::Values(0, 2));

TEST_F(LostCounters, ARepeaterIsUsedAgain) {
    two_gateways();
    const std::size_t relay = repeater(1, 0);
    const std::vector<FlowId> flows{flow(2, 0, reading), flow(2, 0, command)};
    lose_counters({relay}, 0);
    end();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, 90s, 145s), 0.99);
}

TEST_F(LostCounters, ARepeaterOffersAValveAgainThatHasHadNoCommandSince) {
    two_gateways();
    const std::size_t relay = repeater(1, 0);
    const FlowId valve = flow(2, 0, {.direction = Direction::down, .period = 3600s, .deadline = 1s, .q = 0.9});
    happens(20s, 1s, event::PowerOff{{relay}});
    happens(60s, 1s, event::PowerOff{{relay}, event::PowerOff::Disk::empty});
    sim::Simulation& simulation = begin(503s);
    run_until(60500ms);
    simulation.station(relay).boot_counter().write(0);
    end();
    EXPECT_TRUE(held(valve, 150s, 500s));
}

}  // namespace
}  // namespace punctual

#include <gmock/gmock.h>

#include "carrier/probe_stack.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::mesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Address first{0};
constexpr Address second{1};
constexpr Address third{2};
constexpr Address sensor{3};
constexpr Address repeater{4};

struct CarrierPortsTest : testing::Test {
    CarrierPortsTest() {
        root_probes.clear();
        device_probes.clear();
        for (const double x : {0, 10, 20}) builder.add_device(Role::gateway, {x, 0});
        builder.add_flow(builder.add_device(Role::sensor, {5, 0}), {.period = 1s, .deadline = 1s, .q = 0.9});
        builder.add_device(Role::repeater, {5, 5});
    }

    void play(std::vector<Event> events = {}) {
        simulation.emplace(builder.plant, Scenario{.events = std::move(events)});
        run_until(5s);
    }
    void run_until(Duration time) { simulation->run_until(TrueTime{time}); }
    static RootCarrierHost& host(Address gateway) { return *root_probes.at(gateway).host; }

    /// The first gateway computes for this long, and then notes the time in `ended`.
    void compute(Duration charge) {
        host(first).compute([charge](const JobProgress& /*progress*/) { return charge; },
                            [this](Instant /*now*/) { ended.push_back(simulation->now().time_since_epoch()); });
    }

    sim::PlantBuilder builder;
    std::optional<sim::Simulation> simulation;
    std::vector<Duration> ended;
};

TEST_F(CarrierPortsTest, BytesReachOnlyTheirPeerWholeAndInOrder) {
    play();
    Random random(1);
    Buffer large(most_peer_bytes);
    for (std::uint8_t& byte : large) byte = static_cast<std::uint8_t>(random.below(256));
    const std::vector<Buffer> sent{{1}, large, {}, {2, 3}};
    for (const Buffer& bytes : sent) host(first).send_to_peer(second, bytes);
    for (const Address no_peer : {first, sensor, Address{99}}) host(first).send_to_peer(no_peer, sent[0]);
    run_until(6s);

    const auto& heard = root_probes[second].heard;
    ASSERT_EQ(heard.size(), sent.size());
    for (std::size_t i = 0; i < sent.size(); ++i) {
        EXPECT_EQ(heard[i].from, first);
        EXPECT_TRUE(heard[i].bytes == sent[i]) << i;
    }
    EXPECT_THAT(root_probes[first].heard, IsEmpty());
    EXPECT_THAT(root_probes[third].heard, IsEmpty());
}

TEST_F(CarrierPortsTest, ASmallMessageTakesOnlyTheTimeOfTheWire) {
    play();
    for (std::size_t sent = 1; sent <= 100; ++sent) {
        host(first).send_to_peer(second, Buffer{1});
        simulation->run_for(2ms);
        ASSERT_EQ(root_probes[second].heard.size(), sent);
    }
}

TEST_F(CarrierPortsTest, NewsOfALinkAlternatesAndNothingIsKeptWhileItIsDown) {
    play({{10s, 5s, event::PowerOff{{number(second)}}}});
    EXPECT_THAT(root_probes[first].link_news[second], ElementsAre(true));
    run_until(12s);
    host(first).send_to_peer(second, Buffer{1});
    // Halfway between two of the network's dials.
    run_until(20050ms);
    EXPECT_THAT(root_probes[first].link_news[second], ElementsAre(true, false, true));

    simulation->network().reset_links(simulation->gateway(number(second)).port());
    simulation->run_for(5ms);
    host(first).send_to_peer(second, Buffer{2});
    run_until(21s);
    host(first).send_to_peer(second, Buffer{3});
    run_until(22s);
    EXPECT_THAT(root_probes[first].link_news[second], ElementsAre(true, false, true, false, true));
    EXPECT_THAT(root_probes[first].link_news[third], ElementsAre(true));
    ASSERT_EQ(root_probes[second].heard.size(), 1);
    EXPECT_EQ(root_probes[second].heard[0].bytes, Buffer{3});
}

TEST_F(CarrierPortsTest, JobsEndOneAfterAnotherWhenTheirChargeHasPassed) {
    play();
    compute(2s);
    compute(0s);
    run_until(6s);
    compute(500ms);
    EXPECT_THAT(ended, IsEmpty());
    run_until(10s);
    compute(0s);
    EXPECT_THAT(ended, ElementsAre(7s, 7s, 7500ms));
    run_until(11s);
    EXPECT_EQ(ended.back(), 10s);
}

TEST_F(CarrierPortsTest, AJobGetsNoFurtherDuringAPause) {
    play({{6s, 10s, event::Pause{{number(first)}}}});
    compute(3s);
    compute(1s);
    run_until(30s);
    EXPECT_THAT(ended, ElementsAre(18s, 19s));
}

TEST_F(CarrierPortsTest, NoJobOutlivesALossOfPower) {
    play({{6s, 1s, event::PowerOff{{number(first)}}}});
    compute(3s);
    compute(1s);
    run_until(7500ms);
    compute(5s);
    run_until(30s);
    EXPECT_THAT(ended, ElementsAre(12500ms));
}

TEST_F(CarrierPortsTest, AGatewayHasTheOwnKeyOfEveryListedDevice) {
    Directory& directory = builder.plant.directory;
    directory.devices[number(sensor)].hardware = 2;
    directory.past.named_from = repeater;
    play();
    EXPECT_EQ(root_probes[first].directory.devices, directory.devices);
    EXPECT_EQ(host(first).keys().of(sensor).value().sealing, device_probes.at(sensor).device);
    EXPECT_EQ(host(first).keys().of(repeater).value().sealing, device_probes.at(repeater).device);
    EXPECT_NE(host(first).keys().of(sensor).value().sealing, host(first).keys().of(repeater).value().sealing);
    EXPECT_EQ(host(first).keys().of(Address{99}), std::nullopt);
}

}  // namespace
}  // namespace punctual::mesh

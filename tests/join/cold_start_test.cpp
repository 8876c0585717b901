#include <gtest/gtest.h>

#include <numeric>

#include "join/rig/rig.hpp"
#include "punctual/air/survey.hpp"
#include "support/seed_gates.hpp"

namespace punctual::mesh {
namespace {

Duration survey_time(Rig& rig, Duration limit = 10s) {
    return rig.run_until([&] { return rig.all_surveyed(); }, limit);
}

std::size_t unreached(const Rig& rig) {
    const std::vector<std::size_t> tree = rig.tree();
    std::size_t count = 0;
    for (std::size_t node = 0; node < rig.size(); ++node) count += !rig.is_gateway(node) && tree[node] == node ? 1 : 0;
    return count;
}

RadioSurvey survey_of(const Rig& rig, std::size_t node) {
    return rig.nodes[node]->joining.survey(rig.local(node)).front();
}

Event jammer(Position position, std::vector<Channel> channels) {
    return {.what = event::Interference{position, 0, std::move(channels), 1s}};
}

TEST(ColdStart, ATinyPlantIsSurveyedWithinTwoSeconds) {
    Rig rig(chain(8, 2));
    EXPECT_LT(survey_time(rig), 2s);
    EXPECT_TRUE(rig.shares_one_time());
    EXPECT_EQ(unreached(rig), 0);
    EXPECT_LT(rig.widest_clock_gap(rig.tree()), 50us);
}

TEST(ColdStart, TwoHundredDevicesAreSurveyedInAboutFiveSeconds) {
    Rig rig(grid(14, 3));
    EXPECT_LT(survey_time(rig), 5300ms);
    EXPECT_EQ(unreached(rig), 0);
    for (const auto& node : rig.nodes) EXPECT_GT(node->joining.report_spread(), 0s) << node->place << " came late";
}

TEST(ColdStart, GoesOnWithoutAListedGateway) {
    Rig rig(chain(4, 3));
    rig.power_off(0);
    EXPECT_LT(survey_time(rig), 3s);
    EXPECT_TRUE(rig.shares_one_time());
}

TEST(ColdStart, NeedsNoParticularChannel) {
    for (const Channel clear : {11, 18, 26}) {
        std::vector<Channel> jammed = Hardware().channels;
        std::erase_if(jammed, [&](Channel channel) { return std::abs(channel - clear) <= 1; });
        Rig rig(chain(3));
        rig.air.schedule(jammer({30, 15}, jammed));
        EXPECT_LT(survey_time(rig, 60s), 60s) << int{clear};
        EXPECT_EQ(unreached(rig), 0);
    }
}

TEST(ColdStart, WorksOnAnyHardware) {
    const std::vector<std::function<void(RadioSettings&)>> changes{
        [](RadioSettings& radio) { radio.hardware.channels = {20}; },
        [](RadioSettings& radio) {
            radio.hardware.channels = {26, 15}, radio.gateway_radios = 16;
        },
        [](RadioSettings& radio) { radio.gateway_radios = 1; },
        [](RadioSettings& radio) { radio.hardware.neighbours = 1, radio.hardware.queue_messages = 1; },
        [](RadioSettings& radio) { radio.hardware.neighbours = radio.hardware.queue_messages = 4; },
        [](RadioSettings& radio) { radio.hardware.bitrate_kbps = 10; },
        [](RadioSettings& radio) { radio.hardware.bitrate_kbps = 10, radio.hardware.clock_ppm = 1000; },
        [](RadioSettings& radio) { radio.hardware.bitrate_kbps = 4000; },
        [](RadioSettings& radio) { radio.hardware.clock_ppm = 0; },
        [](RadioSettings& radio) { radio.host_delay = 3ms; },
        [](RadioSettings& radio) { radio.host_delay = 100ms; },
        [](RadioSettings& radio) {
            radio.noise_dbm = -68, radio.hardware.sensitivity_dbm = -67, radio.hardware.tx_power_dbm = 30;
        }};
    for (std::size_t change = 0; change < changes.size(); ++change) {
        SCOPED_TRACE(change);
        Plant plant = grid(4, 2);
        changes[change](plant.radio);
        const Duration cycle = Timing(plant.radio.hardware).cycle();
        Rig rig(plant);
        const std::vector<std::size_t> tree = rig.settle();
        ASSERT_EQ(unreached(rig), 0);

        const std::size_t corner = 2 + 3;
        std::size_t gateway = 0;
        Parcel down = Rig::parcel_down(corner, tree, gateway);
        down.sealed = {1};
        rig.send(gateway, down);
        rig.run_for(150 * cycle + 2s);
        rig.send(corner, {.device = Address{corner}, .sealed = {2}});
        rig.run_for(1000 * cycle);
        EXPECT_GE(rig.arrivals.size(), 2);
        EXPECT_TRUE(rig.shares_one_time());
        EXPECT_LT(rig.widest_clock_gap(tree), Timing(plant.radio.hardware).guard);
    }
}

TEST(Survey, TellsEachChannelsSignalWithoutFlatteringWeakLinks) {
    Plant plant = grid(10);
    plant.radio.shadowing_db = 5;
    Rig rig(plant);
    rig.settle();
    std::map<std::pair<std::size_t, std::size_t>, HeardLink> measured;
    for (std::size_t device = 1; device < rig.size(); ++device) {
        for (const HeardLink& link : survey_of(rig, device).heard) measured[{number(link.from), device}] = link;
    }
    std::vector<double> errors;
    std::vector<double> weak_errors;
    survey_links(plant, -130, [&](const SurveyedLink& truth) {
        const auto link = measured.find({truth.from.device, truth.to.device});
        if (link == measured.end() || truth.from.device == 0) return;
        const float estimate = link->second.signal_dbm[truth.channel];
        (estimate < -94 ? weak_errors : errors).push_back(estimate - truth.rssi_dbm);
    });
    ASSERT_GT(weak_errors.size(), 1000);
    // The link's mean alone would be off by the 3 dB between its channels.
    EXPECT_LT(std::sqrt(std::inner_product(errors.begin(), errors.end(), errors.begin(), 0.0) / errors.size()), 2.6);
    EXPECT_LT(std::abs(std::reduce(weak_errors.begin(), weak_errors.end()) / weak_errors.size()), 1);
}

TEST(Survey, MeasuresForeignNoiseAndNotTheMeshsOwn) {
    Rig rig(grid(6));
    rig.air.schedule(jammer({0, 0}, {11, 12, 13}));
    rig.settle();
    const RadioSurvey survey = survey_of(rig, 1);
    for (const Channel channel : {11, 12, 13}) EXPECT_GT(survey.noise_dbm[channel], -80);
    for (Channel channel = 15; channel <= 26; ++channel) EXPECT_LT(survey.noise_dbm[channel], -96) << int{channel};
}

TEST(Survey, CountsTheDeliveryOfAStrongLinkThatLosesFrames) {
    Rig rig(plant_of({{0, 0}}, {{5, 0}, {0, 5}, {5, 5}}));
    rig.air.schedule({.what = event::Loss{.drop = 0.6, .devices = {3}}});
    rig.settle();
    const RadioSurvey lossy = survey_of(rig, 3);
    ASSERT_FALSE(lossy.heard.empty());
    expect_on_most_seeds(static_cast<double>(lossy.heard.size()), wrong_on_1_in_100,
                         {.right = 3, .at_worst = testing::AnyOf(1, 2)});
    expect_on_most_seeds(std::ranges::max(lossy.heard, {}, &HeardLink::delivery).delivery, wrong_on_1_in_100,
                         {.right = testing::Lt(0.85), .at_worst = testing::Le(1), .mean = testing::Lt(0.6)});
    float least_of_the_others = 1;
    for (const HeardLink& link : survey_of(rig, 1).heard) {
        if (link.from != Address{3}) least_of_the_others = std::min(least_of_the_others, link.delivery);
    }
    expect_on_most_seeds(least_of_the_others, wrong_on_1_in_100,
                         {.right = testing::Gt(0.9), .at_worst = testing::Gt(0.5)});
}

TEST(LateStart, ARestartedDeviceCanAskWithinHalfASecond) {
    Rig rig(grid(5));
    rig.settle();
    rig.run_for(20s);
    for (const auto& node : rig.nodes) node->runner.booked = 12ms;
    rig.power_off(20);
    rig.power_on(20);
    EXPECT_LE(survey_time(rig), 500ms);
    EXPECT_TRUE(rig.shares_one_time());
    EXPECT_EQ(rig.nodes[20]->joining.report_spread(), 0s);
    EXPECT_GE(survey_of(rig, 20).heard.size(), 2);
}

TEST(LateStart, MostOfAPlantRestartsTogether) {
    Rig rig(grid(18, 2));
    rig.settle();
    rig.run_for(2s);
    for (std::size_t device = 2; device < 282; ++device) {
        rig.power_off(device);
        rig.power_on(device);
    }
    EXPECT_LT(survey_time(rig), 5s);
    EXPECT_EQ(unreached(rig), 0);
}

TEST(LateStart, ABranchThatHasWaitedLongJoinsWhenItsFirstRelayDoes) {
    Rig rig(chain(12));
    for (const std::size_t relay : {2, 3, 4, 5, 6, 7}) rig.power_off(relay);
    rig.run_for(5min);
    ASSERT_FALSE(rig.epoch(8));
    for (const std::size_t relay : {2, 3, 4, 5, 6, 7}) rig.power_on(relay);
    EXPECT_LT(survey_time(rig, 60s), 4s);
}

TEST(LateStart, AGatewaySurveysItsNeighbours) {
    Rig rig(grid(6, 2));
    rig.power_off(1);
    rig.settle();
    rig.run_for(20s);
    rig.power_on(1);
    expect_on_most_seeds(to_seconds(survey_time(rig)), wrong_on_1_in_100,
                         {.right = testing::Lt(2), .at_worst = testing::Lt(2.5)});
    EXPECT_TRUE(rig.shares_one_time());
    std::size_t fewest_heard = rig.size();
    for (const RadioSurvey& radio : rig.nodes[1]->joining.survey(rig.local(1)))
        fewest_heard = std::min(fewest_heard, radio.heard.size());
    expect_on_most_seeds(static_cast<double>(fewest_heard), wrong_on_3_in_100,
                         {.right = testing::Ge(10), .at_worst = testing::Ge(7), .mean = testing::Ge(10.7)});
}

TEST(Idle, ADeviceSleeps) {
    Rig rig(grid(8));
    rig.settle();
    rig.run_for(20s);
    const std::uint64_t wakeups = rig.device_wakeups;
    const AirCounters before = rig.air.counters();
    rig.run_for(60s);
    EXPECT_LT(rig.device_wakeups - wakeups, 3 * 60 * 64);
    EXPECT_LT((rig.air.counters() - before).control_airtime, 64 * 30ms);
}

}  // namespace
}  // namespace punctual::mesh

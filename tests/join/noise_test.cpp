#include <gtest/gtest.h>

#include "join/rig/rig.hpp"

namespace punctual::mesh {
namespace {

/// Channels 11 to 16 are jammed during the survey.
class PassingNoise : public testing::Test {
protected:
    PassingNoise() {
        rig.air.schedule({.lasts = 5s, .what = event::Interference{{0, 0}, 0, {11, 12, 13, 14, 15, 16}, 1s}});
    }

    [[nodiscard]] int nodes_that_hear_noise_on(Channel channel) const {
        int count = 0;
        for (std::size_t node = 0; node < rig.size(); ++node)
            count += rig.nodes[node]->joining.survey(rig.local(node)).front().noise_dbm[channel] > -90 ? 1 : 0;
        return count;
    }

    Rig rig{plant_of({{5, 0}}, {{0, 5}, {5, 5}, {-5, 5}, {-5, 0}, {-5, -5}, {0, -5}, {5, -5}})};
};

TEST_F(PassingNoise, IsForgottenWithinHalfAMinute) {
    rig.settle();
    ASSERT_EQ(nodes_that_hear_noise_on(11), rig.size());
    rig.run_for(30s);
    EXPECT_EQ(nodes_that_hear_noise_on(11), 0);
}

TEST_F(PassingNoise, IsForgottenOnAChannelWhereFramesTakeATenthOfTheTime) {
    rig.air.schedule({.what = event::Interference{{0, 0}, 0, {11}, 2ms, 18ms}});
    rig.settle();
    rig.run_for(30s);
    EXPECT_LE(nodes_that_hear_noise_on(11), 2);
}

/// Enough nodes for the survey's longest rounds, which leave the fewest samples of noise.
Plant crowd() {
    std::vector<Position> devices;
    for (int row = 0; row < 18; ++row) {
        for (int column = 0; column < 18; ++column) devices.push_back({3.0 * column, 3.0 * row});
    }
    return plant_of({{25, 25}}, devices);
}

/// The share of all nodes' reports on these channels that tell of noise.
double noisy_share(const Rig& rig, const std::vector<Channel>& channels) {
    double count = 0;
    for (std::size_t node = 0; node < rig.size(); ++node) {
        const RadioSurvey survey = rig.nodes[node]->joining.survey(rig.local(node)).front();
        for (const Channel channel : channels) count += survey.noise_dbm[channel] > -90 ? 1 : 0;
    }
    return count / static_cast<double>(rig.size() * channels.size());
}

// Such Wi-Fi spoils half of all full frames.
TEST(SurveyOfNoise, FindsWifiThatIsOnForUnderAFifthOfTheTime) {
    const std::vector<std::vector<Channel>> networks{{11, 12, 13, 14}, {16, 17, 18, 19}, {21, 22, 23, 24}};
    Rig rig(crowd());
    for (const auto& channels : networks)
        rig.air.schedule({.what = event::Interference{{25, 25}, 20, channels, 2ms, 9ms}});
    rig.run_until([&] { return rig.all_surveyed(); }, 20s);
    double found = 0;
    for (const auto& channels : networks) found += noisy_share(rig, channels) / 3;
    EXPECT_GT(found, 0.6);
    EXPECT_LT(noisy_share(rig, {26}), 0.01);
}

// A small plant's rounds are short, so many of its silences pass while nodes still call and announce.
TEST(SurveyOfNoise, TakesNoJoiningNodesFramesForNoise) {
    int false_reports = 0;
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        Rig rig(plant_of({{0, 0}, {3, 0}}, {{0, 10}, {10, 10}, {10, 0}}), seed);
        rig.run_until([&] { return rig.all_surveyed(); }, 20s);
        false_reports += noisy_share(rig, rig.plant.radio.hardware.channels) > 0 ? 1 : 0;
    }
    EXPECT_LE(false_reports, 2);
}

TEST(SurveyOfNoise, LeavesRareBurstsOutWhereNoChannelIsFreeOfThem) {
    Plant plant = crowd();
    plant.radio.hardware.channels = {15};
    Rig rig(plant);
    rig.air.schedule({.what = event::Interference{{25, 25}, 20, {15}, 100us, 2500us}});
    rig.run_until([&] { return rig.all_surveyed(); }, 20s);
    EXPECT_LT(noisy_share(rig, {15}), 0.3);
}

}  // namespace
}  // namespace punctual::mesh

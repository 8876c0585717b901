#include <map>

#include "air/bench.hpp"
#include "air/statistics.hpp"
#include "punctual/air/decibels.hpp"
#include "punctual/air/links.hpp"
#include "punctual/air/normal.hpp"
#include "punctual/air/survey.hpp"
#include "punctual/core/random.hpp"

namespace punctual {
namespace {

using Survey = std::map<std::tuple<std::string, std::string, Channel>, double>;

/// Between first radios, by name.
Survey survey(const Plant& plant) {
    Survey links;
    survey_links(plant, -200, [&](const SurveyedLink& link) {
        const auto& devices = plant.directory.devices;
        links.try_emplace({devices[link.from.device].name, devices[link.to.device].name, link.channel}, link.rssi_dbm);
    });
    return links;
}

/// What the other terms add to the 40 dB of a huddle: on channels 11 and 12, and back on 11.
struct Terms {
    Samples there, next_channel, back;

    explicit Terms(const Plant& plant) {
        const Survey links = survey(plant);
        for (const auto& [key, dbm] : links) {
            const auto& [from, to, channel] = key;
            if (channel != 11) continue;
            there.push_back(dbm + 40);
            next_channel.push_back(links.at({from, to, 12}) + 40);
            back.push_back(links.at({to, from, 11}) + 40);
        }
    }
};

Plant two_channel_huddle(std::size_t devices) {
    Plant plant = huddle(devices);
    plant.radio.hardware.channels = {11, 12};
    return plant;
}

TEST(Propagation, DistanceLoses40DbAndThen35ADecade) {
    const Survey links = survey(steady_plant({{5e6, 0}, {5e6 + 0.5, 0}, {5e6 + 6, 8}, {5e6, 100}, {5e6, -200}}));
    EXPECT_NEAR(links.at({"D0", "D1", 11}), -40, 0.001);
    EXPECT_NEAR(links.at({"D0", "D2", 11}), -75, 0.001);
    EXPECT_NEAR(links.at({"D3", "D0", 26}), -110, 0.001);
    EXPECT_FALSE(links.contains({"D0", "D4", 11}));  // More than 20 dB under the noise.
}

TEST(Propagation, ShadowingIsFixedForEachPairOfDevices) {
    Plant plant = two_channel_huddle(150);
    plant.radio.shadowing_db = 5;
    const Terms terms(plant);
    EXPECT_NEAR(mean(terms.there), 0, 0.15);
    EXPECT_NEAR(deviation(terms.there), 5, 0.1);
    EXPECT_EQ(terms.there, terms.back);
    EXPECT_EQ(terms.there, terms.next_channel);
}

TEST(Propagation, MultipathIsFixedForEachPairOfRadiosAndChannel) {
    Plant plant = two_channel_huddle(150);
    plant.radio.channel_spread_db = 3;
    const Terms terms(plant);
    EXPECT_NEAR(deviation(terms.there), 3, 0.06);
    EXPECT_EQ(terms.there, terms.back);
    EXPECT_NEAR(correlation(terms.there, terms.next_channel), 0, 0.03);
}

TEST(Propagation, AGatewaysRadiosShareShadowingButNotMultipath) {
    Plant plant = two_channel_huddle(300);
    plant.directory.devices[0].role = Role::gateway;
    plant.radio.shadowing_db = 4;
    plant.radio.channel_spread_db = 3;
    std::array<Samples, 8> by_radio;
    survey_links(plant, -200, [&](const SurveyedLink& link) {
        if (link.from.device == 0) by_radio.at(link.from.radio).push_back(link.rssi_dbm);
    });
    EXPECT_NEAR(correlation(by_radio[0], by_radio[7]), 16.0 / 25, 0.08);
}

TEST(Propagation, ReceiverQualityMakesLinksAsymmetric) {
    Plant plant = two_channel_huddle(300);
    plant.radio.receiver_spread_db = 1;
    const Terms terms(plant);
    EXPECT_NEAR(deviation(terms.there), 1, 0.12);
    EXPECT_NEAR(correlation(terms.there, terms.back), 0, 0.02);
    const Survey links = survey(plant);
    EXPECT_EQ(links.at({"D1", "D0", 11}), links.at({"D2", "D0", 12}));
}

TEST(Propagation, FixedTermsDependOnlyOnTheSiteSeedAndTheNames) {
    const Plant plant = plant_at({{0, 0}, {10, 0}, {0, 10}});
    Plant other = plant_at({{5, 5}, {0, 10}, {10, 0}, {0, 0}});
    other.directory.devices[0].name = "new";
    other.directory.devices[1].name = "D2";
    other.directory.devices[2].name = "D1";
    other.directory.devices[3].name = "D0";
    EXPECT_THAT(survey(other), testing::IsSupersetOf(survey(plant)));
    other.radio.site_seed = 1;
    EXPECT_NE(survey(other).at({"D0", "D1", 11}), survey(plant).at({"D0", "D1", 11}));

    Plant unfading = plant;
    unfading.radio.fading_db = 0;
    for (const std::uint64_t seed : {1, 2}) {
        Bench bench(unfading, {.seed = seed});
        bench.complete(frame(0, address_of(1), -40));
        EXPECT_EQ(bench.hosts[1].frames.at(0).event.rssi_dbm, std::round(survey(plant).at({"D0", "D1", 11})));
    }
}

/// The fading of 20,000 links, read at each of `times`; every other reading is in the opposite direction.
std::vector<Samples> fading_at(const std::vector<Duration>& times, std::uint64_t seed = 1) {
    Plant plant = huddle(101);
    plant.radio.fading_db = 3;
    const Layout layout(plant);
    const auto links = make_links(plant, layout, seed);
    std::vector<Samples> readings;
    for (const Duration time : times) {
        const bool back = readings.size() % 2 == 1;
        Samples& samples = readings.emplace_back();
        for (RadioId one = 0; one < layout.radios(); ++one) {
            for (RadioId other = 0; other < one; ++other) {
                for (Channel channel = 11; channel < 15; ++channel) {
                    Probe probe{back ? Link{other, one, channel} : Link{one, other, channel}, -200};
                    links->answer({&probe, 1}, TrueTime(time));
                    samples.push_back(probe.gain_db + 40);
                }
            }
        }
    }
    return readings;
}

TEST(Propagation, FadingIsNormalAndItsCorrelationFallsExponentially) {
    const std::vector<Duration> times{7s, 7s, 7020ms, 7200ms, 8s, 9s, 11s, 15s, 100s};
    const std::vector<Samples> readings = fading_at(times);
    EXPECT_EQ(readings[0], readings[1]);
    for (std::size_t i = 0; i < times.size(); ++i) {
        const double expected = std::exp(-to_seconds(times[i] - times[0]) / 2);
        EXPECT_NEAR(mean(readings[i]), 0, 0.08);
        EXPECT_NEAR(deviation(readings[i]), 3, 0.06);
        EXPECT_NEAR(correlation(readings[0], readings[i]), expected, 0.001 + 0.025 * (1 - expected * expected)) << i;
        const auto deep = std::ranges::count_if(readings[i], [](double db) { return db < -6; });
        EXPECT_NEAR(static_cast<double>(deep) / static_cast<double>(readings[i].size()), 0.02275, 0.004);
    }
}

TEST(Propagation, FadingHasTheSameLawAtEveryTime) {
    // Fading is built around points 16 s apart, which must not show.
    for (const Duration time : {15'900ms, 16'000ms, 23'950ms, 100'000'000ms}) {
        const std::vector<Samples> readings = fading_at({time, time + 200ms, time + 2s});
        EXPECT_NEAR(deviation(readings[0]), 3, 0.06);
        EXPECT_NEAR(correlation(readings[0], readings[1]), std::exp(-0.1), 0.005);
        EXPECT_NEAR(correlation(readings[0], readings[2]), std::exp(-1), 0.025);
    }
}

TEST(Propagation, FadingDiffersByLinkAndByTheRunsSeed) {
    const Samples links = fading_at({1s}).front();
    EXPECT_NEAR(correlation({links.begin(), links.end() - 1}, {links.begin() + 1, links.end()}), 0, 0.025);
    EXPECT_NEAR(correlation(links, fading_at({1s}, 2).front()), 0, 0.025);
    EXPECT_EQ(links, fading_at({1s}).front());
}

TEST(Propagation, FadingLiftsALinkOverTheLockLevelAsOftenAsItShould) {
    Plant plant = huddle(2);
    plant.radio.fading_db = 3;
    Bench bench(plant);
    for (int i = 0; i < 10'000; ++i) {
        bench.complete(frame(0, address_of(1), -97 - 6));
        bench.run_for(15s);
    }
    EXPECT_NEAR(static_cast<double>(bench.heard(1).size()), 227, 45);
}

TEST(Propagation, NoDistantPairThatShadowingMakesAudibleIsMissed) {
    Random random(1);
    std::vector<Position> positions(500);
    for (Position& position : positions) position = {4000 * random.uniform(), 300 * random.uniform()};
    const Plant plant = plant_at(positions);
    const Layout layout(plant);
    const auto links = make_links(plant, layout, 1);
    std::size_t audible = 0;
    for (RadioId from = 0; from < layout.radios(); ++from) {
        for (RadioId to = 0; to < layout.radios(); ++to) {
            for (const Channel channel : plant.radio.hardware.channels) {
                if (from != to && links->mean_gain_db({from, to, channel}, -118) != silence_db) ++audible;
            }
        }
    }
    EXPECT_EQ(survey(plant).size(), audible);
}

TEST(Propagation, TheNormalTableFollowsTheExactQuantiles) {
    const NormalTable& normal = NormalTable::shared();
    for (std::uint64_t bits = 0; bits < std::uint64_t{1} << 32; bits += 65521) {
        const double value = normal(static_cast<std::uint32_t>(bits));
        ASSERT_NEAR(value, NormalTable::exact(static_cast<std::uint32_t>(bits)), 0.07);
        ASSERT_NEAR(std::erfc(-value / std::sqrt(2)) / 2, static_cast<double>(bits) * 0x1p-32, 1.0 / 4090);
    }
}

}  // namespace
}  // namespace punctual

#include <fstream>

#include "air/bench.hpp"
#include "air/statistics.hpp"
#include "punctual/air/link_histories.hpp"
#include "punctual/air/survey.hpp"
#include "punctual/plant/limits.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::string_view k7_head = "{\"node_count\": 4}\ndatetime,src,dst,channel,mean_rssi,pdr,tx_count\n";

class Traces : public testing::Test {
protected:
    std::filesystem::path write(std::string_view text) {
        std::filesystem::path file = folder_.path() / "trace";
        std::ofstream(file) << text;
        return file;
    }

    /// Devices 0, 1, ... with no positions.
    static Plant on_trace(const std::filesystem::path& file, std::size_t devices = 4) {
        Plant plant = huddle(devices);
        for (std::size_t device = 0; device < devices; ++device) {
            plant.directory.devices[device].name = std::to_string(device);
            plant.positions[device].reset();
        }
        plant.radio.links = file;
        return plant;
    }
    Plant with_rows(std::string_view rows) { return on_trace(write(fmt::format("{}{}", k7_head, rows))); }

    static std::string mistakes_of(const Plant& plant) {
        try {
            check_traces(plant);
        } catch (const BadInput& error) {
            return error.what();
        }
        return "";
    }

    /// Takes 10 s.
    static double delivered(Bench& bench, Transmission transmission, float power_dbm = 0) {
        constexpr int frames = 4000;
        transmission.power_dbm = power_dbm;
        const std::uint64_t before = bench.tries(TryFate::succeeded);
        for (int i = 0; i < frames; ++i) bench.complete(transmission);
        return static_cast<double>(bench.tries(TryFate::succeeded) - before) / frames;
    }

    /// From `sender` to each of the four nodes, in percent.
    std::vector<int> ratios(std::string_view text, std::size_t sender, Duration time = 0s, Channel channel = 11) {
        const SeriesByEnds series = sort_into_series(read_k7(write(text)));
        LinkHistories histories = link_histories(series, {0, 1, 2, 3}).value();
        std::vector<int> percents;
        for (std::size_t receiver = 0; receiver < 4; ++receiver) {
            const auto state = histories[{sender, receiver}].at(channel, time).value_or(LinkHistory::State{});
            percents.push_back(static_cast<int>(std::lround(100 * state.delivery_ratio)));
        }
        return percents;
    }

    /// traces/README.md has their sources.
    static std::filesystem::path public_trace(std::string_view name) {
        return std::filesystem::path(PUNCTUAL_SOURCE_DIR) / "tests/air/traces" / name;
    }

private:
    ScratchFolder folder_;
};

TEST_F(Traces, ALinksDeliveryRatioFollowsTheTraceWhateverItsStrength) {
    Bench bench(
        with_rows("2020-01-01T00:00:00.0,0,1,11,-50,0.3,100\n"
                  "2020-01-01T00:00:00.0,0,2,11,-101,0.8,100\n"
                  "2020-01-01T00:00:00.0,0,3,12,-50,1,100\n"));
    EXPECT_NEAR(delivered(bench, frame(0, address_of(1))), 0.3, 0.025);
    EXPECT_FLOAT_EQ(bench.hosts[1].frames.at(0).event.rssi_dbm, -50);
    EXPECT_NEAR(delivered(bench, frame(0, address_of(2))), 0.8, 0.025);
    EXPECT_EQ(delivered(bench, frame(0, address_of(3))), 0);
    EXPECT_EQ(delivered(bench, frame(1, address_of(0))), 0);
}

TEST_F(Traces, StrengthDecidesCollisions) {
    Bench bench(with_rows("2020-01-01 00:00:00,1,0,,-60,1\n2020-01-01 00:00:00,2,0,,-80,1\n"));
    for (const std::size_t first : {1, 2}) {
        bench.send_at(bench.now() + 1ms, frame(first, address_of(0), -40));
        bench.send_at(bench.now() + 1100us, frame(3 - first, address_of(0), -40));
        bench.run_for(10ms);
    }
    EXPECT_THAT(bench.heard(0), ElementsAre(1));
    EXPECT_EQ(bench.tries(TryFate::bit_errors), 1);
}

TEST_F(Traces, ABurstWithNoRowDeliversNothing) {
    // Node 1 misses the second burst, whose rows have two timestamps. Nobody hears the fourth.
    Bench bench(
        with_rows("2020-01-01T00:00:00.0,0,1,11,-60,1,100\n2020-01-01T00:00:00.0,0,2,11,-60,1,100\n"
                  "2020-01-01T00:10:00.0,0,2,11,-60,1,100\n2020-01-01T00:10:11.0,0,3,11,-60,1,100\n"
                  "2020-01-01T00:20:00.0,0,1,11,-60,1,100\n"
                  "2020-01-01T00:40:00.0,0,1,11,-60,1,100\n"));
    Samples first;
    Samples second;
    for (int burst = 0; burst < 6; ++burst) {
        bench.run_to(burst * 10min + 1min);
        first.push_back(delivered(bench, frame(0, address_of(1))));
        second.push_back(delivered(bench, frame(0, address_of(2))));
    }
    EXPECT_THAT(first, ElementsAre(1, 0, 1, 0, 1, 1));
    EXPECT_THAT(second, ElementsAre(1, 1, 0, 0, 0, 0));
}

TEST_F(Traces, AReportHoldsUntilItsLinksNextAndBothWaysUnlessTheOtherEndReports) {
    const auto reports = [](std::string_view head, std::string_view channel) {
        return fmt::format(
            "{0}2020-01-01T00:00:00Z,0,1,{1},-60,0.9\n2020-01-01T00:15:00Z,0,2,{1},-60,0.8\n"
            "2020-01-01T01:30:00+01:00,0,1,{1},-60,0.7\n2020-01-01T00:45:00Z,2,0,{1},-60,0.6\n"
            "2020-01-01T00:45:00Z,0,3,{1},-60,0.5\n2020-01-01T00:45:00Z,3,0,{1},,0\n",
            head, channel);
    };
    const std::string smart_mesh = R"({"type": "SOL_TYPE_DUST_NOTIF_HRNEIGHBORS", )" + std::string(k7_head.substr(1));
    for (const std::string& text : {reports(k7_head, ""), reports(k7_head, "11-25"), reports(smart_mesh, "11")}) {
        EXPECT_THAT(ratios(text, 0), ElementsAre(0, 90, 80, 50));
        EXPECT_THAT(ratios(text, 0, 29min), ElementsAre(0, 90, 80, 50));
        EXPECT_THAT(ratios(text, 0, 24h), ElementsAre(0, 70, 80, 50));
        EXPECT_THAT(ratios(text, 1, 31min), ElementsAre(70, 0, 0, 0));
        EXPECT_THAT(ratios(text, 2), ElementsAre(60, 0, 0, 0));
        EXPECT_THAT(ratios(text, 3), ElementsAre(0, 0, 0, 0));
    }
    EXPECT_THAT(ratios(reports(k7_head, "11-25"), 0, 0s, 26), ElementsAre(0, 0, 0, 0));
    EXPECT_THAT(ratios(reports(k7_head, "11"), 1), ElementsAre(0, 0, 0, 0));
}

TEST_F(Traces, AnEmptyEndMeansAllNeighbours) {
    const std::string named = fmt::format(
        "{}2020-01-01 00:00:00,0,1,11,-60,0.9\n2020-01-01 00:00:00,2,0,11,-60,0.8\n"
        "2020-01-01 00:00:00,3,2,11,-60,0.7\n",
        k7_head);
    EXPECT_THAT(ratios(named + "2020-01-01 00:00:00,0,,11,-60,0.5", 0), ElementsAre(0, 90, 50, 0));
    EXPECT_THAT(ratios(named + "2020-01-01 00:10:00,0,,11,-60,0.5", 0, 10min), ElementsAre(0, 50, 50, 0));
    EXPECT_THAT(ratios(named + "2020-01-01 00:10:00,,0,11,-60,0.5", 2, 10min), ElementsAre(50, 0, 0, 0));
    EXPECT_THAT(ratios(named + "2020-01-01 00:10:00,,,11,-60,0.5", 2, 10min), ElementsAre(50, 0, 0, 50));
    // No row names a neighbour.
    const std::string head(k7_head);
    EXPECT_THAT(ratios(head + "2020-01-01 00:00:00,,,11,-60,0.7", 2), ElementsAre(70, 70, 0, 70));
    EXPECT_THAT(ratios(head + "2020-01-01 00:00:00,1,,,-60,0.7", 1), ElementsAre(70, 0, 70, 70));
    EXPECT_THAT(ratios(head + "2020-01-01 00:00:00,1,,,-60,0.7", 2), ElementsAre(0, 70, 0, 0));
}

TEST_F(Traces, InWhichNoFrameCouldBeAcknowledgedAreRefused) {
    const std::string one_way = "2020-01-01 00:00:00,0,1,11,-60,1\n";
    EXPECT_THAT(mistakes_of(with_rows(one_way)), HasSubstr("no link between the plant's devices works both ways"));
    EXPECT_EQ(mistakes_of(with_rows(one_way + "2020-01-01 00:00:00,1,0,11,-60,1\n")), "");
}

TEST_F(Traces, PastTheLimitsAreRefused) {
    const std::string commas(limits::row_bytes + 1, ',');
    EXPECT_THAT(mistakes_of(with_rows(commas)), HasSubstr("trace:3: the row is longer than the limit of 1 MiB"));
    EXPECT_THAT(mistakes_of(on_trace(write(commas))), HasSubstr("trace:1: is longer than the limit of 1 MiB"));
    const auto everyone =
        write("{\"node_count\": 1001}\ndatetime,src,dst,channel,mean_rssi,pdr\n2020-01-01 00:00:00,,,,,1");
    EXPECT_THAT(mistakes_of(on_trace(everyone, 1001)), HasSubstr("more than the limit of 1000000 links"));
}

TEST_F(Traces, LessPowerLosesAsMuchAsTheTracesWeakerLinks) {
    Bench bench(with_rows("2020-01-01T00:00:00,0,1,11,-70,1,100\n2020-01-01T00:00:00,2,3,11,-88,0.2,100\n"));
    EXPECT_NEAR(delivered(bench, frame(0, address_of(1)), -18), 0.2, 0.025);
    EXPECT_EQ(delivered(bench, frame(0, address_of(1)), -28), 0);
}

TEST_F(Traces, ColumnsMayBeEmptyReorderedOrSavedOnWindows) {
    Bench bench(on_trace(write("\xef\xbb\xbf{}\r\nPDR,src,dst,channel,mean_rssi,datetime\r\n\r\n"
                               "1,0,1,,,2020-01-01 00:00:00\r\n,1,,11,,2020-01-01 00:00:00\r\n"),
                         2));
    bench.radio(1).listen(26);
    EXPECT_EQ(delivered(bench, on_channel(26, frame(0, address_of(1)))), 1);
}

TEST_F(Traces, EveryMistakeIsNamedWithItsLine) {
    EXPECT_THAT(mistakes_of(with_rows("2020-01-01T00:00:00,0,1,27,-60,1,100\nnoon,0,1,11,-60,95,100\n"
                                      "2020-01-01T00:00:00,0,1,11-x,loud,1,100\n")),
                AllOf(HasSubstr("trace:3: channel is 27"), HasSubstr("trace:4: datetime is \"noon\""),
                      HasSubstr("trace:4: pdr is 95"), HasSubstr("trace:5: channel is \"x\""),
                      HasSubstr("trace:5: mean_rssi is \"loud\"")));
    EXPECT_THAT(mistakes_of(with_rows("")), HasSubstr("has no measurements"));
    EXPECT_THAT(mistakes_of(on_trace(write("datetime,src\n"))), HasSubstr("trace:1: is not the JSON object"));
    EXPECT_THAT(mistakes_of(on_trace(write("{}\ndatetime,src\n"))), HasSubstr("trace:2: has no column \"pdr\""));
    Plant larger = with_rows("2020-01-01T00:00:00,0,1,11,-60,1,100\n");
    larger.directory.devices[2].name = "PT-2";
    EXPECT_THAT(mistakes_of(larger), HasSubstr("has no node \"PT-2\""));
}

TEST_F(Traces, InterferenceNeedsPositions) {
    Bench bench(with_rows("2020-01-01T00:00:00,0,1,11,-60,1,100\n"));
    EXPECT_THROW(bench.air.schedule({.what = event::Interference{.channels = {11}}}), BadInput);
}

TEST_F(Traces, GrenobleHasItsKnownLinksOnceMissingRowsCountAsZero) {
    const std::filesystem::path file = public_trace("grenoble.k7.gz");
    const SeriesByEnds series = sort_into_series(read_k7(file));
    std::set<std::size_t> nodes;
    while (nodes.size() < 50) nodes.insert(nodes.size());
    const LinkHistories histories = link_histories(series, nodes).value();
    EXPECT_EQ(histories.size(), 477);
    Samples ratios;
    for (const auto& [ends, history] : histories) {
        for (const LinkSeries& turns : series.at({ends.first, std::nullopt})) {
            for (const LinkSeries::Step& turn : turns.steps) {
                if (const auto state = history.at(turns.channels.first, turn.from))
                    ratios.push_back(state->delivery_ratio);
            }
        }
    }
    // 6,261 links and channels in 19 sweeps, of which the file has 108,659 rows, whose ratios add up to 95,072.75.
    EXPECT_EQ(ratios.size(), 6261 * 19);
    EXPECT_EQ(std::ranges::count(ratios, 0), 6261 * 19 - 108'659);
    EXPECT_NEAR(mean(ratios) * 6261 * 19, 95'072.75, 0.01);
}

TEST_F(Traces, ANoiseTraceReplacesTheFloorOneReadingAMillisecond) {
    Plant plant = huddle(2);
    plant.radio.noise_trace = write("-101\n-101\n-101\n-70 \n\n\n");
    Bench bench(plant);
    Samples readings;
    for (int i = 0; i < 8; ++i) {
        readings.push_back(std::round(bench.energy_dbm(0, 11)));
        bench.run_for(680us);
    }
    EXPECT_EQ(std::ranges::count(readings, -70), 2);
    EXPECT_EQ(std::ranges::count(readings, -101), 6);

    // A frame arrives if all its 1,184 us lie in the 3 quiet ms of every 4.
    for (int i = 0; i < 4000; ++i) {
        bench.send_at(bench.now() + 1ms, frame(0, address_of(1), -90));
        bench.run_for(4001us);
    }
    EXPECT_NEAR(static_cast<double>(bench.tries(TryFate::succeeded)), 3000 - 1184, 10);
    EXPECT_EQ(bench.tries(TryFate::too_weak), 1000);
}

TEST_F(Traces, TheMistakesOfBothAreNamedAtOnce) {
    Plant plant = on_trace(write("quiet\n"));
    const std::string of_links = mistakes_of(plant);
    ASSERT_FALSE(of_links.empty());
    plant.radio.noise_trace = plant.radio.links;
    EXPECT_THAT(mistakes_of(plant), AllOf(HasSubstr(of_links), HasSubstr("the reading in dBm is \"quiet\"")));
}

TEST_F(Traces, ANoiseTracesMistakesAreNamed) {
    Plant plant = huddle(1);
    plant.radio.noise_trace = write("-90\n98\n-91,5\nquiet\n");
    EXPECT_THAT(mistakes_of(plant),
                AllOf(HasSubstr("trace:2: the reading in dBm is 98"), HasSubstr("trace:3: has a comma"),
                      HasSubstr("trace:4: the reading in dBm is \"quiet\"")));
    write("\n");
    EXPECT_THAT(mistakes_of(plant), HasSubstr("has no readings"));
}

TEST_F(Traces, TheMeyerLibrarysNoiseIsReplayedWithItsKnownShares) {
    Plant plant = huddle(1);
    plant.radio.noise_trace = public_trace("meyer-heavy.txt.gz");
    Bench bench(plant);
    Samples loud;
    for (int i = 0; i < 196'608; ++i) {
        loud.push_back(bench.energy_dbm(0, 11) > -89.5 ? 1 : 0);
        bench.run_for(680us);
    }
    EXPECT_NEAR(mean(loud), 0.57, 0.005);
}

}  // namespace
}  // namespace punctual

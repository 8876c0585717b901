#include "air/random_hosts.hpp"

namespace punctual {
namespace {

void keep_busy(RandomHosts& hosts) {
    for (int step = 0; step < 100'000; ++step) {
        hosts.act();
        hosts.bench.run_for(hosts.pause());
    }
    hosts.bench.run_for(1s);
}

TEST(RandomUse, EveryRequestGetsOneAnswerAndNoRadioHearsWhileItSends) {
    RandomHosts run({.seed = 1});
    keep_busy(run);
    for (std::size_t device = 0; device < RandomHosts::devices; ++device) {
        const Bench::Host& host = run.bench.hosts[device];
        EXPECT_EQ(host.results.size(), run.transmissions.at(device));
        EXPECT_EQ(host.energies.size(), run.measurements.at(device));
        EXPECT_GT(host.frames.size(), 10);

        std::vector<Instant> starts;
        for (const auto& told : host.results) {
            if (told.event.transmissions > 0) starts.push_back(told.event.started_at);
        }
        constexpr Duration drift = 1us;
        for (std::size_t i = 1; i < starts.size(); ++i) ASSERT_GE(starts[i] - starts[i - 1], 1184us + 640us - drift);
        for (const auto& told : host.frames) {
            for (const Instant start : starts) {
                ASSERT_GE(std::chrono::abs(told.event.started_at - start), 1184us + 192us - drift);
            }
        }
    }
}

TEST(RandomUse, TheSameSeedGivesTheSameRun) {
    const auto strengths = [](std::uint64_t seed) {
        RandomHosts run({.seed = seed});
        keep_busy(run);
        std::vector<std::pair<Duration, float>> all;
        for (const auto& told : run.bench.hosts[0].frames) all.emplace_back(told.at, told.event.rssi_dbm);
        return all;
    };
    EXPECT_EQ(strengths(3), strengths(3));
    EXPECT_NE(strengths(3), strengths(4));
}

}  // namespace
}  // namespace punctual

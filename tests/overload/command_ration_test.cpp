#include "punctual/mesh/forward/command_ration.hpp"

#include <gmock/gmock.h>

#include "punctual/core/instrument.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::Lt;
using testing::UnorderedElementsAre;

/// The share of its commands that each of three such valves gets through, once the ration has settled.
std::array<double, 3> shares(FlowSpec valve, Message command) {
    CommandRation ration;
    std::array<double, 3> passed{};
    for (Instant now{}; now < Instant{20s}; now += valve.period) {
        for (std::size_t index = 0; index < passed.size(); ++index) {
            command.flow = valve.id = static_cast<FlowId>(index);
            if (ration.admits(now, valve, command) && now >= Instant{10s}) ++passed.at(index);
        }
    }
    for (double& share : passed) share /= to_ms(10s) / to_ms(valve.period);
    return passed;
}

constexpr FlowSpec heavy{.period = 10ms, .payload_bytes = 64};

auto a_trickle() { return AllOf(Gt(0), Lt(0.05)); }

TEST(CommandRation, PassesAllThatIsPromised) { EXPECT_THAT(shares(heavy, {.kind = Kind::command}), Each(1)); }

TEST(CommandRation, TriesHeavyValvesOneAtATime) {
    EXPECT_THAT(shares(heavy, {.kind = Kind::command, .on_trial = true}),
                UnorderedElementsAre(1, a_trickle(), a_trickle()));
}

TEST(CommandRation, ThinsOnlyHeavyValvesThatHaveBeenGivenUp) {
    EXPECT_THAT(shares(heavy, {.kind = Kind::spare_command}), Each(a_trickle()));
    EXPECT_THAT(shares({.period = 10ms, .q = 0.9999}, {.kind = Kind::command, .on_trial = true}), Each(a_trickle()));
    EXPECT_THAT(shares({.period = 100ms}, {.kind = Kind::spare_command}), Each(1));
}

/// Twenty-five valves on trial, at ten commands a second, beside some that are admitted.
struct Trials {
    Trials(Duration waste, int admitted) {
        constexpr int on_trial = 25;
        CommandRation ration;
        std::vector<int> passed(on_trial + admitted);
        std::vector<Instant> last(passed.size());
        for (Instant now{}; now < Instant{20s}; now += valve.min_period) {
            for (int index = 0; index < on_trial + admitted; ++index) {
                valve.id = static_cast<FlowId>(index);
                Message command{.kind = Kind::command, .on_trial = index < on_trial, .flow = valve.id};
                if (!ration.admits(now, valve, command, waste)) continue;
                const Duration gap = now - std::exchange(last[index], now);
                if (now < Instant{10s}) continue;
                ++passed[index];
                gaps.push_back(gap);
            }
        }
        whole = std::count(passed.begin(), passed.begin() + on_trial, 100);
        promised_whole = std::count(passed.begin() + on_trial, passed.end(), 100);
    }

    FlowSpec valve{.period = 250ms, .min_period = 100ms, .deadline = 60ms, .payload_bytes = 4};
    std::ptrdiff_t whole = 0;  ///< Those on trial that get every command.
    std::ptrdiff_t promised_whole = 0;
    std::vector<Duration> gaps;
};

TEST(CommandRation, TriesAllValvesAtOnceWhileFewTriesFail) { EXPECT_EQ(Trials(50us, 0).whole, 25); }

TEST(CommandRation, TriesAFewWholeValvesWhileFailuresWasteTheBandAndKeepsTheRestFromFailingSafe) {
    const Trials trials(500us, 0);
    EXPECT_THAT(trials.whole, AllOf(Gt(5), Lt(10)));
    EXPECT_THAT(trials.gaps, Each(Lt(default_watchdog(trials.valve) / 2)));
}

TEST(CommandRation, TriesFewerButSomeBesideAdmittedValvesThatFillTheBand) {
    const Trials trials(500us, 40);
    EXPECT_THAT(trials.whole, AllOf(Gt(0), Lt(5)));
    EXPECT_EQ(trials.promised_whole, 40);
    EXPECT_EQ(Trials(50ms, 40).whole, 1);
}

TEST(CommandRation, PassesAllToValvesThatLackOnlySomeReceipts) {
    EXPECT_THAT(shares({.period = 100ms}, {.kind = Kind::spare_command, .whole_serial = true}), Each(1));
}

TEST(CommandRation, PassesAllToFastMarkedValvesIfNothingElseIsSent) {
    EXPECT_THAT(shares({.period = 50ms}, {.kind = Kind::spare_command}), Each(1));
}

TEST(CommandRation, KnownIssueThinsVeryFastMarkedValvesAlthoughNothingElseIsSent) {
    const double share = shares({.period = 10ms}, {.kind = Kind::spare_command}).front();
    expect_known_issue(share, {.right = 1.0, .at_worst = Gt(0.03)});
}

TEST(CommandRation, ThinsAFastMarkedValveBesideManyPromisedCommands) {
    CommandRation ration;
    const FlowSpec marked{.id = FlowId{1}, .period = 50ms};
    int passed = 0;
    for (Instant now{}; now < Instant{20s}; now += heavy.period) {
        Message promised{.kind = Kind::command};
        EXPECT_TRUE(ration.admits(now, heavy, promised));
        Message spare{.kind = Kind::spare_command};
        if (now.time_since_epoch() % marked.period == 0s && ration.admits(now, marked, spare)) ++passed;
    }
    EXPECT_LT(passed, 20s / marked.period * 3 / 4);
}

TEST(CommandRation, LetsValvesThatDoNotAnswerShareTheTrickle) {
    EXPECT_THAT(shares({.period = 100ms}, {.kind = Kind::spare_command, .unanswered = true}),
                Each(AllOf(Gt(0.2), Lt(0.6))));
}

}  // namespace
}  // namespace punctual::mesh

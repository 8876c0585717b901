#include "punctual/scenario/flow_script.hpp"

#include <gmock/gmock.h>

#include <bit>
#include <set>

#include "punctual/report/findings.hpp"
#include "punctual/report/recorder.hpp"
#include "record/row_lines.hpp"

namespace punctual {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

/// A sensor that sends once a second, on a perfect clock.
class Sensor : public testing::Test {
protected:
    void start(Duration at = 0s) {
        script.emplace(clock.local(TrueTime{at}), ApplicationSetting{directory, scenario, seed, clock, rows}, 0,
                       FlowScript::End::device);
        now = at;
    }
    /// Wakes it when it asks, and no sooner than `now`.
    void run_until(Duration end) {
        while (clock.when(script->next_wakeup()) < TrueTime{end}) {
            now = std::max(now, clock.when(script->next_wakeup()).time_since_epoch());
            const FlowScript::Cue cue = script->on_wakeup(clock.local(TrueTime{now}));
            if (cue.open || cue.close) changes.push_back(now);
            if (cue.message) sent.push_back(now);
        }
        now = end;
    }
    [[nodiscard]] long sent_in(Duration from, Duration until) const {
        return std::ranges::count_if(sent, [&](Duration time) { return from <= time && time < until; });
    }

    Directory directory{.devices = {{"PT", Address{0}}}, .flows = {{"PT.PV", "", {.period = 1s, .min_period = 50ms}}}};
    Scenario scenario;
    std::uint64_t seed = 1;
    DriftingClock clock{1, "PT", 0};
    RowLines rows;
    std::optional<FlowScript> script;
    Duration now{};
    std::vector<Duration> sent;
    std::vector<Duration> changes;
};

TEST_F(Sensor, KeepsItsMinPeriodAcrossARestart) {
    directory.flows[0].spec.min_period = 1s;
    scenario.events = {{10s, 10ms, event::PowerOff{{0}}}};
    for (seed = 1; seed <= 20; ++seed) {
        sent.clear();
        start();
        run_until(10s);
        const Duration last = sent.back();
        start(10010ms);
        run_until(13s);
        EXPECT_GE(sent.at(10) - last, 1s) << seed;
    }
}

TEST_F(Sensor, DoesNotWaitAtARestartWhileTheScenarioHasItOverItsRate) {
    directory.flows[0].spec.min_period = 1s;
    scenario.events = {{9s, 3s, event::Alarm{{0}, 50ms}}, {10s, 10ms, event::PowerOff{{0}}}};
    start(10010ms);
    run_until(13s);
    EXPECT_GE(sent_in(10s, 11s), 19);
}

TEST_F(Sensor, FollowsTheFastestAlarmFromItsFirstPeriodOn) {
    scenario.events = {{10s, 20s, event::Alarm{{0}, 100ms}}, {15s, 5s, event::Alarm{{0}, 1ms}}};
    start();
    run_until(120s);
    EXPECT_EQ(sent_in(0s, 10s), 10);
    EXPECT_EQ(sent_in(10s, 10100ms), 1);
    EXPECT_EQ(sent_in(15s, 20s), 5000);
    EXPECT_EQ(sent_in(20s, 30s), 100);
    EXPECT_EQ(sent_in(30s, 120s), 87);
    EXPECT_EQ(rows.lines.size(), sent.size());
}

TEST_F(Sensor, StartsAtAPhaseThatTheSeedChooses) {
    for (seed = 0; seed < 400; ++seed) {
        start();
        run_until(1s);
    }
    for (Duration from = 0s; from < 1s; from += 250ms) EXPECT_THAT(sent_in(from, from + 250ms), AllOf(Ge(70), Le(130)));
}

TEST_F(Sensor, KeepsItsOwnClocksPace) {
    clock = DriftingClock(1, "PT", 40);
    start();
    run_until(120s);
    EXPECT_NEAR(to_seconds(sent[100] - sent[0]), 100 / (1 + clock.drift_ppm() * 1e-6), 2e-6);
    EXPECT_NE(sent[100] - sent[0], 100s);
}

TEST_F(Sensor, SendsOnlyWhileOpen) {
    scenario.events = {{10s, 20s, event::Open{{0}}}, {30s, 5s, event::Open{{0}}}, {100s, {}, event::Open{{0}}}};
    start();
    run_until(120s);
    EXPECT_THAT(changes, ElementsAre(10s, 35s, 100s));
    EXPECT_EQ(sent_in(10s, 35s), 25);
    EXPECT_EQ(sent.size(), 25U + 17U);
}

TEST_F(Sensor, DoesNotMakeUpForAPause) {
    scenario.events = {{0s, {}, event::Alarm{{0}, 50ms}}, {20s, 200ms, event::Pause{{0}}}};
    start();
    run_until(10s);
    now = 15s;  // One that the scenario does not name.
    run_until(20s);
    now = 20200ms;
    run_until(21s);
    EXPECT_EQ(sent_in(10s, 16s), 20);
    EXPECT_EQ(sent_in(20s, 21s), 16);
}

TEST_F(Sensor, ALateWakeUpLosesNoMessageAndMakesNoBurst) {
    scenario.events = {{0s, {}, event::Alarm{{0}, 50ms}}};
    start();
    run_until(10s);
    now += 200ms;
    run_until(20s);
    EXPECT_EQ(sent.size(), 400U);
    EXPECT_EQ(std::ranges::adjacent_find(sent, [](Duration a, Duration b) { return b - a < 25ms; }), sent.end());
}

TEST(Payloads, FourBytesNeverRepeatAndLookRandom) {
    for (const Duration length : {Duration{2400s}, Duration{30 * 24h}}) {
        const Payloads payloads({.payload_bytes = 4}, 1, length);
        std::set<Payload> seen;
        long changed_bits = 0;
        constexpr int pairs = 100'000;
        for (int i = 0; i < pairs; ++i) {
            const TrueTime time{length / pairs * i};
            const Payload first = payloads.at(time);
            const Payload second = payloads.at(time + payloads.resolution());
            seen.insert({first, second});
            for (std::size_t at = 0; at < 4; ++at) changed_bits += std::popcount(unsigned{first[at]} ^ second[at]);
        }
        EXPECT_EQ(seen.size(), 2U * pairs);
        EXPECT_NEAR(static_cast<double>(changed_bits) / pairs, 16, 0.1);
    }
    EXPECT_EQ(Payloads({.payload_bytes = 63}, 1, 1s).at({}).size(), 63U);
}

TEST(Applications, OfferWhatEachOfThePilotsScenariosAsks) {
    const std::filesystem::path folder = PUNCTUAL_SOURCE_DIR "/plants/pilot";
    const Plant plant = load_plant(folder);
    for (const auto& file : std::filesystem::directory_iterator(folder / "scenarios")) {
        const Scenario scenario = load_scenario(file, plant);
        Recorder recorder(plant, scenario, std::nullopt);
        for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
            const DriftingClock clock(1, plant.directory.flows[i].name, 40);
            for (const auto end : {FlowScript::End::device, FlowScript::End::controller}) {
                FlowScript script(clock.local({}), {plant.directory, scenario, 1, clock, recorder}, i, end);
                while (script.next_wakeup() != never) script.on_wakeup(script.next_wakeup());
            }
        }
        const Report report = recorder.finish({});
        EXPECT_EQ(report.findings->breaches.of(report::Rule::bad_record).count, 0U) << file.path() << report.text;
    }
}

}  // namespace
}  // namespace punctual

#include "punctual/report/recorder.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "punctual/scenario/payloads.hpp"

namespace punctual {
namespace {

using nlohmann::json;

constexpr FlowId valve{7};
constexpr Address relay{3};

/// A valve that is commanded every 100 ms for 100 s, two hops out, and admitted from 1 s on.
class ValveReport : public testing::Test {
protected:
    ValveReport() {
        plant.directory.devices = {
            {"G1", Address{1}, Role::gateway}, {"G2", Address{2}, Role::gateway}, {"relay", relay, Role::repeater}};
        plant.directory.flows = {{"valve", "", {valve, Address{4}, Direction::down, 100ms, 100ms, 60ms, 0.99, 0}}};
        recorder.emplace(plant, scenario, std::nullopt);
        recorder->add(StatusRow{valve, TrueTime{1s}, "admitted"});
    }

    /// `delay_of` and `receipt_of` take a command's number. No delay means that it is lost.
    template <class Delay, class Receipt>
    json finish(Delay delay_of, Receipt receipt_of, int messages = 1000) {
        const Payloads payloads(plant.directory.flows[0].spec, 1, scenario.duration);
        for (int i = 0; i < messages; ++i) {
            const TrueTime sent{i * 100ms};
            const Payload payload = payloads.at(sent);
            recorder->add(MessageRow{Stage::sent, valve, sent, view(payload)});
            const std::optional<Duration> delay = delay_of(i);
            if (!delay) {
                recorder->on_drop(valve, DropReason::queue_full);
                continue;
            }
            recorder->add(MessageRow{Stage::delivered, valve, sent + *delay, view(payload)});
            if (receipt_of(i)) recorder->add(MessageRow{Stage::confirmed, valve, sent + 70ms, view(payload)});
            for (const Address disk : {Address{1}, Address{2}}) recorder->add(StoredRow{disk, valve, view(payload)});
        }
        report = recorder->finish({});
        return json::parse(report.json);
    }

    Plant plant;
    Scenario scenario{.duration = 103s, .score_from = 50s, .score_until = 100s};
    std::optional<Recorder> recorder;
    Report report;
};

TEST_F(ValveReport, JudgesALongRunInLittleMemory) {
    constexpr int messages = 400'000;
    const auto peak_mib = [] {
        rusage usage{};
        getrusage(RUSAGE_SELF, &usage);
        return usage.ru_maxrss / 1024;
    };
    scenario = {.duration = messages * 100ms + 3s, .score_from = 50s, .score_until = messages * 100ms};
    const auto before = peak_mib();
    const json summary = finish([](int i) { return std::optional<Duration>{10ms + i % 1000 * 1us}; },
                                [](int /*i*/) { return true; }, messages);
    EXPECT_TRUE(report.promises_kept) << summary["breaches"];
    EXPECT_LT(peak_mib() - before, 40);
}

TEST_F(ValveReport, DividesMissesAndNamesWhatCostTheShare) {
    recorder->add(StatusRow{valve, TrueTime{90s}, "degraded", "relay is silent", "device_silent", relay});
    const auto lost = [](int i) { return i == 20 || (i >= 600 && i < 603) || i >= 950; };
    const json summary = finish([&](int i) { return lost(i) ? std::nullopt : std::optional<Duration>{10ms}; },
                                [](int i) { return i != 700; });

    EXPECT_TRUE(report.promises_kept) << report.text;
    EXPECT_EQ(summary["messages"], json::parse(R"({"sent": 500, "promised_on_time": 396, "unpromised_on_time": 50,
        "unpromised_missed": 50, "promised_lost": 3, "promised_late_receipt": 1})"));
    EXPECT_EQ(summary["valves"]["triple_misses"], 1);
    EXPECT_EQ(summary["drops"]["queue_full"]["0"], 54);
    EXPECT_EQ(summary["scored_drops"]["queue_full"]["0"], 53);
    EXPECT_EQ(summary["marks"], json::parse(R"([{"state": "degraded", "cause": "device_silent", "marks": 1, "flows": 1,
        "messages": 100, "example": "valve: relay is silent"}])"));
    EXPECT_THAT(report.text, testing::HasSubstr("20.00% degraded device_silent"));
}

TEST_F(ValveReport, HoldsStatedBoundsAgainstTheMeasuredQuantile) {
    recorder->add(PathRow{valve, TrueTime{50s}, 59400us, 99ms, 2, relay});
    const json summary =
        finish([](int i) { return std::optional<Duration>{(i % 100 + 1) * 500us}; }, [](int) { return true; });

    EXPECT_EQ(summary["delay_ms"], json::parse(R"({"p50": 25, "p90": 45, "p99": 49.5, "p99.9": 50, "max": 50})"));
    EXPECT_EQ(summary["bounds"], json::parse(R"({"flows": 1, "flows_covered": 1, "held_flows_covered": 1,
        "messages_covered": 1, "median_ratio": 1.2, "chebyshev_median_ratio": 2})"));
    EXPECT_EQ(summary["commands_by_hops"][0]["hops"], 2);
}

TEST_F(ValveReport, ABoundThatTooFewMessagesMeetDoesNotCover) {
    recorder->add(PathRow{valve, TrueTime{50s}, 20ms});
    const json summary =
        finish([](int i) { return std::optional<Duration>{i % 50 == 0 ? 21ms : 20ms}; }, [](int) { return true; });

    EXPECT_EQ(summary["bounds"]["flows_covered"], 0);
    EXPECT_EQ(summary["bounds"]["messages_covered"], 0.98);
}

}  // namespace
}  // namespace punctual

// Only a report says whether a slow sensor's bound fits at its own q, so the sensor sends one when that changes.
#include <gmock/gmock.h>

#include "ends/rig.hpp"

namespace punctual::mesh::doubt_reports_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Verdict in_doubt = Verdict::busy_relay;

/// The sensor sends once a minute, and has just sent a routine report.
class SlowSensor : public testing::Test, protected Rig {
protected:
    SlowSensor() {
        flow.period = flow.min_period = 1min;
        open(flow);
        run_for(5s);
        grant(FlowState::admitted);
        run_for(30s);
        while (told_in(100ms).empty()) {
        }
    }

    void grant(FlowState state) { root->set_grant({flow.id, state}); }
    /// The strict verdicts of the reports that come in this time.
    std::vector<Verdict> told_in(Duration time) {
        gateway.proofs.clear();
        run_for(time);
        std::vector<Verdict> told;
        for (const Proof& proof : gateway.proofs) {
            if (proof.path) told.push_back(proof.path->strict_verdict);
        }
        return told;
    }

    FlowSpec flow = sensor_flow;
};

TEST_F(SlowSensor, TellsOfADoubtTwiceAndIsStillCarriedInEarnest) {
    way_up.strict_verdict = in_doubt;
    EXPECT_THAT(told_in(30s), ElementsAre(in_doubt, in_doubt));
    device->send(now, flow.id, numbered(1));
    run_for(1s);
    EXPECT_TRUE(gateway.arrivals.at(0).fits);
}

TEST_F(SlowSensor, TellsOfNoPassingDoubtEvenInAReport) {
    way_up.strict_verdict = in_doubt;
    flow.deadline += 1ms;
    open(flow);
    EXPECT_THAT(told_in(500ms), ElementsAre(Verdict::fits));
    way_up.strict_verdict = Verdict::fits;
    EXPECT_THAT(told_in(30s), IsEmpty());
}

TEST_F(SlowSensor, TellsOfADoubtAgainOnANewPath) {
    way_up.strict_verdict = in_doubt;
    run_for(10s);
    ++way_up.hops;
    EXPECT_THAT(told_in(30s), ElementsAre(in_doubt, in_doubt));
}

TEST_F(SlowSensor, RepeatsADoubtWithinAnyFirstTrialWhileItIsNotAdmitted) {
    way_up.strict_verdict = in_doubt;
    grant(FlowState::degraded);
    run_for(10s);
    for (int trial = 0; trial < 20; ++trial) EXPECT_THAT(told_in(3900ms), testing::Contains(in_doubt));
}

TEST_F(SlowSensor, RepeatsOnlyItsPathAndStillSendsItsRoutineReports) {
    way_up = {.bound = 300ms, .hops = 4, .via = Address{17}, .strict_verdict = in_doubt};
    grant(FlowState::degraded);
    run_for(10s);
    EXPECT_GE(told_in(2min).size(), 30);
    const auto whole =
        std::ranges::count_if(gateway.proofs, [](const Proof& proof) { return proof.sending.has_value(); });
    EXPECT_THAT(whole, testing::AllOf(testing::Ge(2), testing::Le(3)));
    for (const Proof& proof : gateway.proofs) {
        if (!proof.path) continue;
        EXPECT_EQ(std::tie(proof.path->hops, proof.path->via), std::tie(way_up.hops, way_up.via));
        EXPECT_GE(proof.path->bound, way_up.bound);
    }
}

TEST_F(SlowSensor, SendsARepeatJustAfterAReadingAndNotInItsFrame) {
    way_up.strict_verdict = in_doubt;
    grant(FlowState::degraded);
    run_for(10s);
    while (told_in(10ms).empty()) {
    }
    ASSERT_THAT(told_in(2600ms), IsEmpty());
    device->send(now, flow.id, numbered(1));
    EXPECT_THAT(told_in(90ms), IsEmpty());
    EXPECT_THAT(told_in(20ms), ElementsAre(in_doubt));
}

TEST_F(SlowSensor, TellsOfTheEndOfADoubtThoughOneReportIsLost) {
    way_up.strict_verdict = in_doubt;
    grant(FlowState::degraded);
    run_for(10s);
    way_up.strict_verdict = Verdict::fits;
    const std::vector<Verdict> told = told_in(12s);
    EXPECT_EQ(std::ranges::count(told, Verdict::fits), 2);
    EXPECT_THAT(told_in(20s), IsEmpty());
}

}  // namespace
}  // namespace punctual::mesh::doubt_reports_test

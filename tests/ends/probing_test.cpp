// A slow sensor tries a new path whose bound does not fit with probes.
#include <gmock/gmock.h>

#include "ends/rig.hpp"

namespace punctual::mesh::probing_test {
namespace {

PathReport path_by(int neighbour, Verdict strict_verdict = Verdict::path_too_slow) {
    return {.bound = 2ms, .hops = 5, .via = static_cast<Address>(neighbour), .strict_verdict = strict_verdict};
}

class PathProbes : public testing::Test, protected Rig {
protected:
    void begin(Duration period, const PathReport& first_path) {
        flow.period = flow.min_period = period;
        way_up = first_path;
        open(flow);
        send_for(5s);
    }
    void send_for(Duration time) {
        for (const Instant end = now + time; now < end; run_for(flow.period))
            device->send(now, flow.id, numbered(sent++));
    }
    /// The probes that reach the gateway while the sensor has this path.
    std::vector<PathProbe> probes_on(const PathReport& path, Duration time = 10s) {
        way_up = path;
        gateway.proofs.clear();
        send_for(time);
        std::vector<PathProbe> probes;
        for (const Proof& proof : gateway.proofs) {
            if (proof.probe) probes.push_back(*proof.probe);
        }
        return probes;
    }

    FlowSpec flow = sensor_flow;
    std::size_t sent = 0;
};

TEST_F(PathProbes, ANewPathInDoubtGetsEnoughForThreeProofsAndTheyAreNoReadings) {
    begin(1s, path_by(1, Verdict::fits));
    const std::vector<PathProbe> probes = probes_on(path_by(2));
    ASSERT_EQ(probes.size(), 60);
    for (std::size_t index = 0; index < probes.size(); ++index) {
        EXPECT_EQ(probes[index].number, index);
        EXPECT_EQ(probes[index].via, Address{2});
        EXPECT_EQ(probes[index].hops, 5);
        EXPECT_THAT(flow.deadline - probes[index].time_left, testing::AllOf(testing::Ge(2ms), testing::Le(5ms)));
    }
    ASSERT_EQ(gateway.arrivals.size(), sent);
    EXPECT_EQ(gateway.arrivals.back().serial - gateway.arrivals.front().serial, sent - 1);
}

TEST_F(PathProbes, AProofIsCompleteBeforeTheDoubtIsReported) {
    begin(1s, path_by(1, Verdict::fits));
    probes_on(path_by(2));
    const auto doubt = std::ranges::find_if(
        gateway.proofs, [](const Proof& proof) { return proof.path && proof.path->strict_verdict != Verdict::fits; });
    ASSERT_NE(doubt, gateway.proofs.end());
    EXPECT_GE(std::count_if(gateway.proofs.begin(), doubt, [](const Proof& proof) { return !!proof.probe; }), 20);
}

TEST_F(PathProbes, NoneGoOnAPathThatFitsOrIsOld) {
    begin(1s, path_by(1));
    EXPECT_TRUE(probes_on(path_by(1)).empty());
    EXPECT_TRUE(probes_on(path_by(2, Verdict::fits), 35s).empty());
    EXPECT_TRUE(probes_on(path_by(2)).empty());
    EXPECT_TRUE(probes_on(path_by(1)).empty());
}

TEST_F(PathProbes, TheyWaitWhileAirIsShort) {
    begin(1s, path_by(1));
    crowded = true;
    EXPECT_TRUE(probes_on(path_by(2)).empty());
    crowded = false;
    EXPECT_FALSE(probes_on(path_by(2)).empty());
}

TEST_F(PathProbes, AFastSensorSendsNone) {
    begin(100ms, path_by(1));
    EXPECT_TRUE(probes_on(path_by(2)).empty());
}

TEST_F(PathProbes, ASensorThatKeepsChangingItsPathSendsOneASecond) {
    begin(1s, path_by(1));
    for (int path = 2; path < 12; ++path) probes_on(path_by(path), 2s);
    std::size_t probes = 0;
    for (int path = 12; path < 42; ++path) probes += probes_on(path_by(path), 2s).size();
    EXPECT_NEAR(probes, 60, 3);
}

}  // namespace
}  // namespace punctual::mesh::probing_test

// A slow sensor whose bound does not fit at its own q is admitted only if its own readings prove that it meets <D, q>.
#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test::path_proof_test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr PathReport fitting{.bound = 100ms, .hops = 3, .via = level_device};
constexpr PathReport doubtful{.bound = 140ms, .hops = 3, .via = level_device, .strict_verdict = Verdict::busy_relay};
constexpr PathReport longer{.bound = 160ms, .hops = 4, .via = level_device, .strict_verdict = Verdict::path_too_slow};

/// By the sensor's period in seconds. At its q, a proof takes 20 readings.
struct PathProofs : testing::TestWithParam<int>, Bench {
    PathProofs() { spec.period = spec.min_period = GetParam() * 1s; }

    /// Runs for so many of the sensor's periods, with a report every second.
    void readings(int count, const PathReport& path, std::optional<Duration> delay = 10ms) {
        repeat(count * GetParam(), 1s, [&](int second) {
            prove(pressure, path);
            if (second % GetParam() == 0) sample(pressure, delay);
        });
    }
    void heartbeats(int seconds, const PathReport& path) {
        repeat(seconds, 1s, [&](int) { prove(pressure, path); });
    }
    /// Without a `time_left`, they are lost.
    void probes(int count, const PathReport& path, std::optional<Duration> time_left = 20ms) {
        repeat(count, 10ms, [&](int) {
            const PathProbe probe{next_probe++, path.hops, path.via, time_left.value_or(0us)};
            if (time_left) tell(wire::Evidence{.proofs = {{.flow = pressure, .sent_after = now, .probe = probe}}});
        });
    }
    Seat& restart(Seat& seat) {
        seat.running = false;
        for (FakeGateway& gateway : gateways) gateway.saw_stop.push_back(1);
        return add({pressure});
    }

    FlowSpec& spec = directory.flows[number(pressure)].spec;
    std::uint16_t next_probe = 0;
};
INSTANTIATE_TEST_SUITE_P(Periods, PathProofs, testing::Values(1, 60));

TEST_P(PathProofs, ASensorWaitsForItsProof) {
    const Seat& seat = add({pressure});
    readings(19, doubtful);
    EXPECT_NE(seat.state(pressure), FlowState::admitted);
    readings(2, doubtful);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, TheReasonSaysHowManyReadingsAProofTakes) {
    const Seat& seat = add({pressure});
    readings(5, doubtful);
    heartbeats(50, doubtful);
    EXPECT_EQ(seat.controller.status(pressure).cause, Cause::busy_relay);
    EXPECT_THAT(seat.controller.status(pressure).reason, HasSubstr("20 readings in a row"));
}

TEST_P(PathProofs, ASensorNeedsNoneOnceItsBoundFits) {
    const Seat& seat = add({pressure});
    readings(5, doubtful);
    readings(2, fitting);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, ASensorWithoutOneIsMarkedWhenItsBoundStopsFitting) {
    const Seat& seat = add({pressure});
    readings(10, fitting);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    heartbeats(1, doubtful);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_P(PathProofs, OneThatWasEarnedUnderAFittingBoundHoldsOnTheSamePath) {
    const Seat& seat = add({pressure});
    readings(25, fitting);
    readings(25, doubtful);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_THAT(seat.marks(pressure), IsEmpty());
}

TEST_P(PathProofs, AProofEndsWithItsPath) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    heartbeats(1, longer);
    ASSERT_EQ(seat.marks(pressure).size(), 1);
    EXPECT_EQ(seat.marks(pressure).front().cause, Cause::path_too_slow);
    readings(19, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    readings(2, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, ProbesProveANewPathBeforeItIsReported) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    probes(20, longer);
    readings(5, longer);
    EXPECT_THAT(seat.marks(pressure), IsEmpty());
}

TEST_P(PathProofs, AProofByProbesHasNoneThatIsLostOrLate) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    probes(10, longer);
    probes(1, longer, -1ms);
    probes(19, longer);
    probes(1, longer, std::nullopt);
    probes(9, longer);
    heartbeats(5, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    // The last that seemed lost had only been overtaken.
    next_probe = 30;
    probes(1, longer);
    heartbeats(5, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, ProbesDoNotBringBackAProofThatMissesHaveEnded) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    probes(39, longer);
    readings(3, longer, 200ms);
    probes(1, longer);
    heartbeats(20, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_P(PathProofs, ProbesOfAnotherPathAndCopiesProveNothing) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    probes(20, doubtful);
    repeat(2, 0s, [&](int) {
        next_probe = 0;
        probes(15, longer);
    });
    heartbeats(1, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_P(PathProofs, AProbeKeepsNoLease) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    probes(200, fitting);
    EXPECT_EQ(seat.controller.status(pressure).cause, Cause::device_silent);
}

TEST_P(PathProofs, ANewPathWhoseBoundFitsNeedsNone) {
    const Seat& seat = add({pressure});
    readings(100, doubtful);
    readings(5, {.bound = 110ms, .hops = 4, .via = level_device});
    EXPECT_THAT(seat.marks(pressure), IsEmpty());
}

TEST_P(PathProofs, ASensorThatComesBackFromADetourHasItsProofAgain) {
    const Seat& seat = add({pressure});
    readings(100, doubtful);
    readings(2, {.bound = 110ms, .hops = 4, .via = level_device});
    readings(5, doubtful);
    EXPECT_THAT(seat.marks(pressure), IsEmpty());
}

TEST_P(PathProofs, AReadingThatWasLostOnTheFormerPathCostsTheNewOneNothing) {
    const Seat& seat = add({pressure});
    readings(100, fitting);
    sample(pressure, std::nullopt);
    heartbeats(GetParam(), longer);
    readings(21, longer);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, MissesThatMarkTheSensorEndItsProof) {
    const Seat& seat = add({pressure});
    readings(100, doubtful);
    readings(3, doubtful, 200ms);
    readings(18, doubtful);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    readings(4, doubtful);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, AProofOutlastsAnOutageOfTheGateways) {
    const Seat& seat = add({pressure});
    readings(100, doubtful);
    for (FakeGateway& gateway : gateways) gateway.running = false;
    readings(4, doubtful);
    ASSERT_EQ(seat.state(pressure), FlowState::degraded);
    for (FakeGateway& gateway : gateways) gateway.running = true;
    readings(12, doubtful);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, ASuccessorInheritsAProof) {
    Seat& first = add({pressure});
    readings(25, fitting);
    const Seat& successor = restart(first);
    readings(8, doubtful);
    EXPECT_EQ(successor.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, ASuccessorInheritsNoneOfAnotherPath) {
    Seat& first = add({pressure});
    readings(100, fitting);
    const Seat& successor = restart(first);
    readings(15, longer);
    EXPECT_NE(successor.state(pressure), FlowState::admitted);
}

TEST_P(PathProofs, ASuccessorInheritsNoneOfALongerDeadline) {
    Seat& first = add({pressure});
    readings(25, fitting);
    spec.deadline = 80ms;
    const Seat& successor = restart(first);
    readings(15, doubtful);
    EXPECT_NE(successor.state(pressure), FlowState::admitted);
}

struct SensorThatSendsOnceAMinute : PathProofs {};
INSTANTIATE_TEST_SUITE_P(Periods, SensorThatSendsOnceAMinute, testing::Values(60));

TEST_P(SensorThatSendsOnceAMinute, DoesNotChatterWhileItsBoundHoversAtItsDeadline) {
    const Seat& seat = add({pressure});
    readings(1, fitting);
    sample(pressure);
    repeat(4, 0s, [&](int) {
        heartbeats(9, doubtful);
        heartbeats(5, fitting);
    });
    EXPECT_EQ(seat.marks(pressure).size(), 2);
}

TEST_P(SensorThatSendsOnceAMinute, GoesOnWithItsProofUnderASuccessor) {
    Seat& first = add({pressure});
    readings(15, doubtful);
    const Seat& successor = restart(first);
    readings(6, doubtful);
    EXPECT_EQ(successor.state(pressure), FlowState::admitted);
}

}  // namespace
}  // namespace punctual::controller_test::path_proof_test

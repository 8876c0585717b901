#include "punctual/mesh/old/admission/ration.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

Message message(Kind kind, std::uint8_t priority, std::uint16_t flow = 1, std::size_t bytes = 64) {
    return {.kind = kind, .priority = priority, .flow = FlowId{flow}, .payload = Payload(bytes)};
}

/// How many of ten seconds' messages at this pace are admitted.
int admitted(Ration& ration, const Message& each, Duration pace, Address branch = broadcast) {
    int count = 0;
    for (Instant now = start; now < start + 10s; now += pace) count += ration.admits(now, each, branch) ? 1 : 0;
    return count;
}

Ration strained(std::uint8_t priority) {
    Ration ration;
    for (Instant now = start - 10s; now <= start; now += 1s)
        ration.on_strain(now, message(Kind::reading, priority, 9), broadcast);
    return ration;
}

TEST(Ration, AppliesOnlyBesideAPromiseThatRanksHigher) {
    Ration ration;
    EXPECT_FALSE(ration.is_lesser(start, message(Kind::spare_reading, 3)));
    ration.on_promise(start, FlowId{1}, 2);
    EXPECT_FALSE(ration.is_lesser(start, message(Kind::spare_reading, 2))) << "that promise was its own";
    ration.on_promise(start, FlowId{9}, 2);
    ration.on_promise(start, FlowId{1}, 2);
    EXPECT_TRUE(ration.is_lesser(start, message(Kind::spare_reading, 0)));
    EXPECT_TRUE(ration.is_lesser(start, message(Kind::spare_command, 0)));
    EXPECT_TRUE(ration.is_lesser(start, message(Kind::command, 3)));
    EXPECT_FALSE(ration.is_lesser(start, message(Kind::command, 2)));
    EXPECT_FALSE(ration.is_lesser(start, message(Kind::proof, 3)));
    EXPECT_FALSE(ration.is_lesser(start + 60s, message(Kind::command, 3)));
}

TEST(Ration, ThinsAHeavyFlowAndLeavesOtherBranchesAndPrioritiesWhole) {
    Ration ration = strained(0);
    EXPECT_LT(admitted(ration, message(Kind::command, 3), 10ms), 200);
    EXPECT_EQ(admitted(ration, message(Kind::command, 2, 2), 100ms), 100);
    EXPECT_EQ(admitted(ration, message(Kind::command, 3, 3), 100ms, Address{7}), 100);
}

TEST(Ration, IsAmpleUntilAPromiseThatRanksHigherIsStrained) {
    Ration ration = strained(2);
    EXPECT_EQ(admitted(ration, message(Kind::command, 2), 20ms), 500);
    EXPECT_LT(admitted(ration, message(Kind::command, 3), 20ms), 200);
    EXPECT_LT(admitted(ration, message(Kind::spare_reading, 0), 10ms), 300);

    Ration calm;
    EXPECT_EQ(admitted(calm, message(Kind::command, 3), 20ms), 500);
    EXPECT_EQ(admitted(calm, message(Kind::spare_reading, 0), 10ms), 1000);
}

TEST(Ration, IsSmallForOnlyAMomentAfterOneSlowMessage) {
    Ration ration;
    ration.on_strain(start, message(Kind::reading, 0, 9), broadcast);
    const int count = admitted(ration, message(Kind::command, 3), 20ms);
    EXPECT_GT(count, 450);
    EXPECT_LT(count, 500);
}

TEST(Ration, IsLargerOnABranchWhosePromisesAreNotStrained) {
    Ration ration = strained(0);
    EXPECT_LT(admitted(ration, message(Kind::command, 3), 20ms), 200);
    EXPECT_EQ(admitted(ration, message(Kind::command, 3), 40ms, Address{7}), 250);
    EXPECT_GT(admitted(ration, message(Kind::command, 3), 20ms, Address{8}), 300);
}

TEST(Ration, TakesACommandThatIsHeldUpForStrainAndAReadingOnlyNearItsEnd) {
    const auto is_strained = [](Kind kind, Duration held, Duration left) {
        Message some = message(kind, 0);
        some.expires = start + left;
        return Ration::is_strained(start, some, start - held);
    };
    EXPECT_FALSE(is_strained(Kind::command, 10ms, 100ms));
    EXPECT_TRUE(is_strained(Kind::command, 40ms, 100ms));
    EXPECT_FALSE(is_strained(Kind::reading, 40ms, 100ms));
    EXPECT_TRUE(is_strained(Kind::reading, 0ms, 10ms));
    EXPECT_FALSE(is_strained(Kind::spare_reading, 0ms, 10ms));
}

/// Of ten seconds' commands of priority 3, beside one that is strained with so much time `left`.
int admitted_beside(Duration left, Duration pace, std::uint8_t priority = 2) {
    Ration ration;
    Message higher = message(Kind::command, priority, 9);
    const Message lesser = message(Kind::command, 3);
    int count = 0;
    for (Instant now = start; now < start + 10s; now += pace) {
        higher.expires = now + left;
        ration.on_strain(now, higher, broadcast);
        count += ration.admits(now, lesser, broadcast) ? 1 : 0;
    }
    return count;
}

TEST(Ration, LeavesModestCommandsWholeBesideAPromiseThatIsOnlyHeldUp) {
    EXPECT_EQ(admitted_beside(110ms, 40ms), 250);
    EXPECT_LT(admitted_beside(20ms, 40ms), 200) << "that promise is short of time";
    EXPECT_LT(admitted_beside(110ms, 10ms), 200) << "they ask for too much";
    EXPECT_LT(admitted_beside(110ms, 40ms, 0), 200) << "priority 0 need not be short of time";
}

TEST(Ration, AFastFlowDoesNotStarveASlowOne) {
    Ration ration;
    for (Instant now = start; now < start + 10s; now += 10ms) {
        ration.admits(now, message(Kind::spare_command, 0), broadcast);
        if ((now - start) % 250ms != 0ms) continue;
        EXPECT_TRUE(ration.admits(now, message(Kind::spare_command, 3, 2, 5), broadcast));
    }
}

TEST(Ration, KnownIssueFastRefusedSensorsStarveASlowOneOfTheirDevice) {
    Ration ration;
    int slow = 0;
    for (Instant now = start; now < start + 60s; now += 50ms) {
        for (const std::uint16_t flow : {1, 2}) ration.admits_given_up(now, message(Kind::spare_reading, 3, flow));
        if ((now - start) % 1s == 0ms)
            slow += ration.admits_given_up(now + 5ms, message(Kind::spare_reading, 2, 3, 5)) ? 1 : 0;
    }
    ASSERT_GT(slow, 0) << "there is room at first";
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(slow, 30), "slow");
}

TEST(Ration, KnownIssueSlowValvesStarveOneWhoseCommandsWait) {
    Ration ration = strained(0);
    int waited = 0;
    int others = 0;
    for (Instant now = start; now < start + 10s; now += 5ms) {
        // Ten valves, each of which gets a command every 250 ms.
        if (const Duration since = now - start; since % 25ms == 0ms) {
            const auto flow = static_cast<std::uint16_t>(10 + since / 25ms % 10);
            others += ration.admits(now, message(Kind::command, 3, flow), broadcast) ? 1 : 0;
        }
        if (now > start + 2s) waited += ration.admits_waiting(now, message(Kind::command, 3), broadcast) ? 1 : 0;
    }
    ASSERT_GT(others, 100);
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(waited, 0), "waited");
}

TEST(Ration, EndsTheTriesOfACommandThatCannotArrive) {
    Ration ration = strained(0);
    int tries = 0;
    for (Instant now = start; tries < 1000 && ration.admits_retry(now, message(Kind::command, 3), broadcast);
         now += 5ms)
        ++tries;
    EXPECT_GT(tries, 8);
    EXPECT_LT(tries, 30);
}

}  // namespace
}  // namespace punctual::mesh::old

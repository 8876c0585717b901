#include "punctual/mesh/ends/burst_note.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/core/random.hpp"

namespace punctual::mesh {
namespace {

constexpr FlowSpec slow{.period = 1s, .min_period = 50ms};

class Bursts : public testing::Test {
protected:
    Bursts() { restart(); }

    /// What the new life says of the earlier ones.
    std::optional<Serial> restart() {
        note.reset();
        blocks.emplace(flash);
        note.emplace(now, flash, *blocks);
        next = blocks->first() * serial_block;
        return note->to_tell(now);
    }

    void send(Duration gap, Duration time) {
        for (const Instant end = now + time; now < end;) note->on_reading(now += gap, slow, next++, gap);
    }

    Instant now = start;
    Flash flash;
    std::optional<Blocks> blocks;
    std::optional<BurstNote> note;
    Serial next = 0;
};

TEST_F(Bursts, ANewDeviceVouchesForNothingAndASteadyOneForAllItsLives) {
    EXPECT_EQ(note->to_tell(now), std::nullopt);
    const Serial first = next;
    send(1s, 30s);
    EXPECT_EQ(restart(), first);
    send(950ms, 30s);
    EXPECT_EQ(restart(), first);
}

TEST_F(Bursts, OneFastReadingIsRememberedThroughAnyNumberOfRestarts) {
    send(1s, 30s);
    send(900ms, 900ms);
    const Serial fast = next - 1;
    EXPECT_EQ(restart(), std::nullopt);
    EXPECT_GT(restart(), fast);
}

TEST_F(Bursts, WhatFollowsABurstIsVouchedForAgain) {
    send(50ms, 60s);
    const Serial first_steady = next;
    send(1s, 120s);
    EXPECT_EQ(restart(), first_steady);
}

TEST_F(Bursts, WhatFollowsALifesEarlySecondReadingIsVouchedForAtOnce) {
    for (const Duration later : {0s, 10s, 0s}) {
        send(1s, 1s);
        send(300ms, 300ms);
        const Serial third = next;
        send(1s, later);
        EXPECT_EQ(restart(), third);
    }
}

TEST_F(Bursts, OneThatBeginsWithALifeIsNotVouchedFor) {
    send(1s, 1s);
    send(50ms, 100ms);
    EXPECT_EQ(restart(), std::nullopt);
}

TEST_F(Bursts, FlowsWithEarlySecondReadingsShareOneWrite) {
    flash.writes = 0;
    for (int flow = 0; flow < 8; ++flow) note->on_reading(now, slow, next + 1, 300ms);
    EXPECT_EQ(flash.writes, 1);
}

// A controller's refund rests on this alone.
TEST_F(Bursts, NoEarlyReadingIsEverVouchedFor) {
    Random random(1);
    Serial last_early = 0;
    int vouched = 0;
    for (int life = 0; life < 5000; ++life) {
        std::vector<Serial> flows(1 + random.below(3), next);
        for (std::uint32_t left = random.below(12); left > 0; --left) {
            const Serial serial = flows[random.below(static_cast<std::uint32_t>(flows.size()))]++;
            const bool early = serial != next && random.chance(0.3);
            note->on_reading(now += random.between(0s, 60s), slow, serial, early ? 50ms : slow.period);
            if (early) last_early = std::max(last_early, serial);
        }
        if (const std::optional<Serial> told = restart()) {
            ASSERT_GT(*told, last_early);
            ++vouched;
        }
    }
    EXPECT_GT(vouched, 1000);
}

TEST_F(Bursts, ASlowFlowDoesNotVouchForAFastOneOfTheSameDevice) {
    const Serial first = next;
    send(50ms, 60s);
    const Serial first_steady = std::exchange(next, first);
    send(50ms, 1s);
    send(1s, 120s);
    EXPECT_EQ(restart(), first_steady);
}

TEST_F(Bursts, KnownIssueACalmFlowIsVouchedForInAnothersBurst) {
    constexpr FlowSpec calm{.id = FlowId{1}, .period = 60s, .min_period = 50ms};
    note->on_reading(now += 60s, calm, next, 60s);
    send(50ms, 10s);
    const std::optional<Serial> told = restart();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(told), "told");
}

TEST_F(Bursts, TheFlashIsWrittenLessThanOnceAMinuteHoweverOftenTheyCome) {
    flash.writes = 0;
    for (const Instant end = now + 600min; now < end;) {
        send(50ms, 1s);
        send(1s, 7s);
    }
    EXPECT_LE(flash.writes, 600);
    EXPECT_GE(flash.writes, 500);
}

TEST_F(Bursts, ItIsToldForSomeSecondsFromTheFirstReport) {
    restart();
    note->on_told(now + 1min);
    note->on_told(now + 65s);
    EXPECT_TRUE(note->to_tell(now + 65s));
    EXPECT_FALSE(note->to_tell(now + 72s));
}

}  // namespace
}  // namespace punctual::mesh

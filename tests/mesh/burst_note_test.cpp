#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "mesh/fakes.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/ends/sending_diary.hpp"
#include "punctual/mesh/frame/proof_body.hpp"

namespace punctual::mesh {
namespace {

using testing::ElementsAre;
using Gaps = SendingLog::Run;

constexpr FlowSpec slow{.period = 1s, .min_period = 50ms};

/// A device with three flows.
class Bursts : public testing::Test {
protected:
    Bursts() { restart(); }

    void restart() {
        diaries.clear();
        blocks.emplace(flash);
        note.emplace(now, flash, *blocks);
        for (int flow = 0; flow < 3; ++flow) diaries.emplace_back(now, slow, blocks->first() * serial_block, *note);
    }

    void send(Duration gap, Duration time, std::size_t flow = 0) {
        for (const Instant end = now + time; now < end;) {
            diaries[flow].on_reading(now += gap);
            diaries[flow].review(now);
        }
    }

    SendingLog log(std::size_t flow = 0) { return diaries[flow].tell(now); }
    /// Whether this life's reports show that the flow had no early reading since one that named this spell.
    bool vouches_for(std::uint32_t spell, std::size_t flow = 0) {
        return spell != 0 && log(flow).start.value().spell == spell;
    }

    Instant now = start;
    Flash flash;
    std::optional<Blocks> blocks;
    std::optional<BurstNote> note;
    std::deque<SendingDiary> diaries;
};

TEST_F(Bursts, ANewDeviceVouchesForNothingAndASteadyOneForAllItsLives) {
    EXPECT_EQ(log().start, std::nullopt);
    const std::uint32_t spell = log().spell;
    send(1s, 30s);
    restart();
    EXPECT_TRUE(vouches_for(spell));
    send(950ms, 30s);
    restart();
    EXPECT_TRUE(vouches_for(spell));
}

TEST_F(Bursts, OneFastReadingIsRememberedThroughAnyNumberOfRestarts) {
    const std::uint32_t spell = log().spell;
    send(1s, 30s);
    send(900ms, 900ms);
    for (int life = 0; life < 40; ++life) {
        restart();
        EXPECT_FALSE(vouches_for(spell));
        send(50ms, 100ms);
    }
}

TEST_F(Bursts, WhatFollowsABurstIsReportedAndVouchedForAgain) {
    log();
    send(50ms, 60s);
    EXPECT_EQ(log().spell, 0);
    send(1s, 6s);
    EXPECT_TRUE(diaries[0].review(now));
    const std::uint32_t spell = log().spell;
    EXPECT_FALSE(diaries[0].review(now));
    restart();
    EXPECT_TRUE(vouches_for(spell));
}

TEST_F(Bursts, ACalmFlowIsVouchedForInAnothersBurst) {
    const std::uint32_t spell = log(1).spell;
    for (int life = 0; life < 4; ++life) {
        send(60s, 120s, 1);
        send(50ms, 10s);
        restart();
        EXPECT_TRUE(vouches_for(spell, 1));
        EXPECT_EQ(log(0).start.value().spell, 0);
    }
}

TEST_F(Bursts, ANewPeriodEndsTheSpell) {
    const std::uint32_t spell = log().spell;
    diaries[0].change(now, {.period = 100ms, .min_period = 50ms});
    send(100ms, 10s);
    EXPECT_EQ(log().period, 100ms);
    restart();
    EXPECT_FALSE(vouches_for(spell));
}

TEST_F(Bursts, ANoteThatIsLostOrOfAnEarlierReleaseVouchesForNothing) {
    for (const std::uint64_t left : {Serial{0}, 7 * serial_block}) {
        const std::uint32_t spell = log().spell;
        flash.note = left;
        restart();
        EXPECT_EQ(log().start.value().spell, 0);
        EXPECT_NE(log().spell, spell);
    }
}

// A controller's refund rests on this alone.
TEST_F(Bursts, NoEarlyReadingIsEverVouchedFor) {
    Random random(1);
    std::array<std::set<std::uint32_t>, 3> named;
    std::array<std::set<std::uint32_t>, 3> broken;
    int vouched = 0;
    for (int life = 0; life < 5000; ++life) {
        for (std::uint32_t left = random.below(6); left > 0; --left) {
            const std::size_t flow = random.below(3);
            named.at(flow).insert(log(flow).spell);
            const bool early = random.chance(0.3);
            send(random.between(1s, 200s), 1us, flow);
            if (!early) continue;
            send(50ms, 1us, flow);
            broken.at(flow).merge(named.at(flow));
        }
        restart();
        for (std::size_t flow = 0; flow < 3; ++flow) {
            const std::uint32_t spell = log(flow).start.value().spell;
            ASSERT_TRUE(spell == 0 || !broken.at(flow).contains(spell));
            vouched += spell != 0 && named.at(flow).contains(spell) ? 1 : 0;
        }
    }
    EXPECT_GT(vouched, 1000);
}

TEST_F(Bursts, TheFlashIsWrittenLessThanOnceAMinuteHoweverOftenTheyCome) {
    flash.writes = 0;
    for (const Instant end = now + 600min; now < end;) {
        for (std::size_t flow = 0; flow < 3; ++flow) {
            send(50ms, 1s, flow);
            send(1s, 7s, flow);
        }
    }
    EXPECT_LE(flash.writes, 600);
    EXPECT_GE(flash.writes, 500);
}

TEST_F(Bursts, ALogHasTheLeastGapOfEachPace) {
    send(1s, 10s);
    send(990ms, 990ms);
    send(60ms, 600ms);
    send(50ms, 500ms);
    send(5s, 10s);
    EXPECT_THAT(log().runs, ElementsAre(Gaps{2, 5s}, Gaps{20, 50ms}, Gaps{10, 990ms}));
}

TEST_F(Bursts, ALogOfManyPacesStillCoversEveryReading) {
    send(1s, 1s);
    for (int alarm = 0; alarm < 10; ++alarm) {
        send(50ms, 100ms);
        send(1s, 3s);
    }
    EXPECT_THAT(log().runs, ElementsAre(Gaps{3, 1s}, Gaps{2, 50ms}, Gaps{3, 1s}, Gaps{2, 50ms}, Gaps{40, 50ms}));
}

TEST(SendingLogs, ComeBackWholeOrWithoutTheirOldestRuns) {
    const auto carried = [](const SendingLog& log) {
        const ProofBody sent{.report = ProofBody::Report{.next_serial = 9 * serial_block + 3, .sending = log}};
        return decode_proof(encode(sent)).value().report.value().sending.value();
    };
    SendingLog log{{{2, 5s}, {20, 50ms}}, 7ms, {{8 * serial_block, 1h, 0}}, 0, 0s};
    EXPECT_EQ(carried(log), log);
    log.period = 5s;
    for (const auto& [first, spell] : {std::pair(7U, 7U), {7U, 0U}, {0U, 7U}, {7U, UINT32_MAX}}) {
        log.start.value().spell = first;
        log.spell = spell;
        EXPECT_EQ(carried(log), log);
    }
    log.runs.assign(7, {UINT16_MAX, 100h});
    EXPECT_THAT(carried(log).runs, testing::AllOf(testing::SizeIs(4), testing::Each(log.runs[0])));
}

}  // namespace
}  // namespace punctual::mesh

#include "punctual/mesh/old/access/appointments.hpp"

#include "backbone/bench.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Channel parents_home = 12;
constexpr Channel wanted = 15;
constexpr double good_db = 15;

Neighbour some_parent() { return {.channel = parents_home, .band_margin_db = good_db}; }

class Appointed : public CalendarBench {
protected:
    void grant(Stretch stretch, ChannelSet taken = {}) {
        held.on_answer(now(), {.appointment = stretch, .taken = taken}, Request{.channel = wanted}, position);
    }
    Appointments::Turn aimed(bool can_wait = false) {
        Appointments::Turn turn = held.next(position, receives).value();
        position = turn.position;
        held.aim(now(), turn, can_wait);
        return turn;
    }
    /// Gives what its frame said.
    Upkeep keep(const Appointments::Turn& turn, bool answered) {
        Upkeep upkeep;
        held.fill(now(), turn, false, upkeep);
        held.on_try(now(), turn, upkeep, answered ? std::optional(good_db) : std::nullopt);
        if (answered) held.follow_order(turn.start, receives);
        return upkeep;
    }
    Upkeep keep(bool answered) { return keep(aimed(), answered); }
    [[nodiscard]] Instant now() const { return calendar.clock().instant(static_cast<double>(position)); }

    Ticks receives = 0;
    std::int64_t position = calendar.clock().next(0, start);
    const std::int64_t first = position;
    Appointments held{start, some_parent(), 14, ChannelSet().set(), random};
};

TEST_F(Appointed, AWishThatIsGrantedCoversTheLoadOrTheMostThatANodeMayHold) {
    for (const std::size_t bits : {1, 300, 900, 2500, 100'000}) {
        held.clear();
        while (held.wish(now(), bits)) {
            grant({start_of_slot(static_cast<int>(held.size())), longest_appointment});
            ASSERT_FALSE(held.wish(now(), bits)) << "the parent would give the same one again";
            for (std::size_t i = 0; i < held.size(); ++i) keep(true);
        }
        const std::size_t full = Appointments::bits_in(longest_appointment);
        EXPECT_GE(held.capacity_bits(), std::min(bits, Appointments::most * full));
        EXPECT_LT(held.capacity_bits(), bits + full);
    }
}

TEST_F(Appointed, TheFirstOnAWeakLinkIsAskedForOnTheBestChannelOfItsSurvey) {
    constexpr Channel best = 23;
    Neighbour parent{.channel = parents_home};
    for (std::size_t i = 0; i < 2 * channel_count; ++i) {
        const auto channel = static_cast<Channel>(first_channel + i % channel_count);
        parent.link.band().add(channel, channel == best ? 9 : 1);
    }
    Appointments weak{start, parent, 14, ChannelSet().set(), random};
    weak.on_contact(start, parents_home, 1);
    EXPECT_EQ(weak.wish(start, 1).value().channel, best);
}

TEST_F(Appointed, NoneComesOfARefusalOrOfAnAnswerToNoRequest) {
    grant({20, 0});
    held.on_answer(now(), {.appointment = {20, 10}}, std::nullopt, position);
    EXPECT_TRUE(held.empty());
    EXPECT_FALSE(held.next(position, 0));
}

TEST_F(Appointed, EachIsKeptOnceACycleInTheirOrder) {
    grant({40, 10});
    grant({5, 10});
    for (const int tick : {5, 40, 69, 104}) {
        keep(true);
        EXPECT_EQ(position - first, tick);
    }
}

TEST_F(Appointed, OneWhoseChannelIsTakenBeginsOnTheParentsOwn) {
    grant({5, 10}, ChannelSet().set(wanted - first_channel));
    EXPECT_EQ(aimed().aim.channel, parents_home);
}

TEST_F(Appointed, AnIdleOneIsKeptNowAndThenAndAgainAtOnceAfterAFailure) {
    grant({5, 10});
    EXPECT_EQ(held.next(position, 0, true).value().position, first + 5);
    for (int i = 0; i < 4; ++i) keep(true);
    const Duration gap = (held.next(position, 0, true).value().position - position) * calendar.clock().tick();
    EXPECT_GT(gap, 200ms);
    EXPECT_LT(gap, 700ms);
    keep(false);
    EXPECT_EQ(held.next(position, 0, true).value().position, position + ticks_per_cycle);
}

TEST_F(Appointed, RoomIsLeftForTheAcknowledgementThatWasAskedFor) {
    grant({5, 9});
    bool asked = false;
    for (int i = 0; i < 40; ++i) {
        const Appointments::Turn turn = aimed();
        const std::size_t late_bytes = turn.aim.berth == Berth::first ? 0 : spare_delay_bytes;
        EXPECT_EQ(turn.body_bytes, body_bytes_in(9, asked ? long_ack_bytes : bare_ack_bytes) - late_bytes);
        asked = keep(turn, true).ask != Upkeep::Ask::nothing;
    }
}

TEST_F(Appointed, OneThatIsNeverAnsweredIsGivenUpWithinASecond) {
    grant({5, 10});
    keep(true);
    for (int failures = 1; failures < 4; ++failures) {
        keep(false);
        EXPECT_EQ(held.failures(), failures);
    }
    while (!held.empty() && now() < start + 1s) keep(false);
    EXPECT_TRUE(held.empty());
}

TEST_F(Appointed, WhatIsNotNeededIsGivenBackInItsOwnFrame) {
    grant({5, 10});
    grant({40, 10});
    keep(true);
    keep(true);
    held.trim(Appointments::bits_in(longest_appointment));
    EXPECT_EQ(held.capacity_bits(), Appointments::bits_in(longest_appointment));
    EXPECT_EQ(held.size(), 2);
    const std::array ends{keep(true).ends, keep(true).ends};
    EXPECT_EQ(std::ranges::count(ends, true), 1);
    EXPECT_EQ(std::popcount(held.ticks()), longest_appointment);
}

TEST_F(Appointed, OneThatIsToMoveIsKeptWhereItWasUntilTheNodesOwnChildHasMadeWay) {
    grant({5, 10});
    receives = ticks_of({40, 10});
    held.on_order(5, {40, 10});
    EXPECT_EQ(held.departures(), Ticks{1} << 40);
    for (int i = 0; i < 3; ++i) {
        keep(true);
        EXPECT_EQ(position - first, 5 + i * ticks_per_cycle);
    }
    receives = 0;
    keep(true);
    const std::int64_t last = position;
    keep(true);
    EXPECT_EQ(position - last, 35);
    EXPECT_EQ(held.ticks(), ticks_of({40, 10}));
}

TEST_F(Appointed, OneThatIsRecalledEndsWithItsNextFrame) {
    grant({5, 10});
    held.on_order(5, {});
    EXPECT_TRUE(keep(true).ends);
    EXPECT_TRUE(held.empty());
}

TEST_F(Appointed, ANewOneIsNotKeptWhileAChildStillComesThen) {
    grant({5, 10});
    EXPECT_FALSE(held.next(position, ticks_of({12, 10})));
    EXPECT_TRUE(held.next(position, ticks_of({15, 10})));
}

// The parent is modelled: it listens on the first channel and on that cycle's spare, and follows each retune it hears.
class Tuned : public Appointed {
protected:
    void begin() {
        held.clear();
        grant({5, 10});
        parents = {wanted, parents_home, parents_home};
        for (int cycle = 0; cycle < 20; ++cycle) arrives(0, 1);
    }
    bool arrives(Channel jammed, double ack_chance) {
        const Appointments::Turn turn = aimed();
        EXPECT_TRUE(turn.aim.berth == Berth::first || turn.aim.berth == spare_berth(turn.position));
        const bool heard = turn.aim.channel == parents.at(number(turn.aim.berth)) && turn.aim.channel != jammed;
        const Upkeep sent = keep(turn, heard && random.chance(ack_chance));
        if (heard && sent.retune) parents.at(number(sent.retune->berth)) = sent.retune->channel;
        return heard;
    }

    std::array<Channel, 3> parents{};
};

TEST_F(Tuned, AJammedChannelCostsAFewFramesAndNeverThreeRunning) {
    for (int round = 0; round < 50; ++round) {
        begin();
        const Channel jammed = parents.front();
        int lost = 0;
        for (int cycle = 0, running = 0; cycle < 100; ++cycle) {
            running = arrives(jammed, 1) ? 0 : running + 1;
            lost += running > 0 ? 1 : 0;
            ASSERT_LT(running, 3) << round;
        }
        EXPECT_LE(lost, 4) << round;
        EXPECT_NE(parents.front(), jammed) << round;
    }
}

TEST(Tuning, LeavesAStrongChannelThatARivalSpoilsAndForgivesItLater) {
    constexpr Channel strong = 15;
    constexpr Channel weak = 20;
    Random random(1);
    ChannelRecord record(8, ChannelSet().set(strong - first_channel).set(weak - first_channel), {}, random);
    Tuning tuning(strong, weak);
    const auto aimed_at = [&](Instant now) {
        for (const Duration ago : {300ms, 200ms, 100ms, 0ms}) {
            record.on_success(now - ago, strong, 14);
            record.on_success(now - ago, weak, 4);
        }
        return tuning.aim(now, record, false, false).channel;
    };
    Instant now{1s};
    EXPECT_EQ(aimed_at(now), strong);
    for (int i = 0; i < 10; ++i) tuning.on_try(now += 33ms, {.channel = strong}, std::nullopt, record);
    EXPECT_EQ(aimed_at(now + 400ms), weak);
    EXPECT_EQ(aimed_at(now + 120s), strong);
}

TEST_F(Tuned, BothEndsLeaveAJammedChannelThoughAcknowledgementsAreLost) {
    for (int round = 0; round < 50; ++round) {
        begin();
        const Channel jammed = parents.front();
        int heard_lately = 0;
        for (int cycle = 20; cycle < 100; ++cycle) {
            ASSERT_FALSE(held.empty()) << round;
            const bool heard = arrives(jammed, cycle < 60 ? 0.8 : 1);
            heard_lately += cycle >= 80 && heard ? 1 : 0;
        }
        EXPECT_EQ(heard_lately, 20) << round;
    }
}

}  // namespace
}  // namespace punctual::mesh::old

#include "punctual/mesh/access/appointments.hpp"

#include "backbone/bench.hpp"

namespace punctual::mesh {
namespace {

constexpr Channel parents_home = 12;
constexpr Channel wanted = 15;
constexpr double good_db = 15;

Neighbour some_parent() { return {.channel = parents_home, .band_margin_db = good_db}; }

class Appointed : public CalendarBench {
protected:
    void grant(Stretch stretch, std::optional<std::uint8_t> replaces = {}, ChannelSet taken = {}) {
        held.on_answer(now(), {.appointment = stretch, .taken = taken},
                       Request{.length = stretch.length, .channel = wanted, .replaces = replaces}, position);
    }
    /// Keeps the next one, and gives what its frame said.
    Upkeep keep(bool answered) {
        const Appointments::Turn turn = held.next(position).value();
        position = turn.position;
        Upkeep upkeep;
        held.fill(now(), turn, false, upkeep);
        held.on_try(now(), turn, upkeep, answered ? std::optional(good_db) : std::nullopt);
        return upkeep;
    }
    [[nodiscard]] Instant now() const { return calendar.clock().instant(static_cast<double>(position)); }

    std::int64_t position = calendar.clock().next(0, start);
    const std::int64_t first = position;
    Appointments held{start, some_parent(), 14, ChannelSet().set(), random};
};

TEST_F(Appointed, AWishThatIsGrantedCoversTheLoadOrTheMostThatANodeMayHold) {
    for (const std::size_t bits : {1, 300, 900, 2500, 100'000}) {
        held.clear();
        while (const std::optional<Request> wish = held.wish(now(), bits, false)) {
            ASSERT_GE(wish->length, shortest_appointment);
            ASSERT_LE(wish->length, longest_appointment);
            const std::size_t before = held.capacity_bits();
            grant({wish->replaces.value_or(held.size() * 12), wish->length}, wish->replaces);
            ASSERT_GT(held.capacity_bits(), before);
        }
        const std::size_t full = Appointments::bits_in(longest_appointment);
        EXPECT_GE(held.capacity_bits(), std::min(bits, Appointments::most * full));
        EXPECT_LT(held.capacity_bits(), bits + full);
    }
}

TEST_F(Appointed, NoneComesOfARefusalOrOfAnAnswerToNoRequest) {
    grant({20, 0});
    held.on_answer(now(), {.appointment = {20, 10}}, std::nullopt, position);
    EXPECT_TRUE(held.empty());
    EXPECT_FALSE(held.next(position));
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
    grant({5, 10}, {}, ChannelSet().set(wanted - first_channel));
    EXPECT_EQ(held.next(position).value().channel, parents_home);
}

TEST_F(Appointed, AnIdleOneIsKeptNowAndThenAndAgainAtOnceAfterAFailure) {
    grant({5, 10});
    EXPECT_EQ(held.next(position, true).value().position, first + 5);
    for (int i = 0; i < 4; ++i) keep(true);
    const Duration gap = (held.next(position, true).value().position - position) * calendar.clock().tick();
    EXPECT_GT(gap, 200ms);
    EXPECT_LT(gap, 700ms);
    keep(false);
    EXPECT_EQ(held.next(position, true).value().position, position + ticks_per_cycle);
}

TEST_F(Appointed, RoomIsLeftForTheAcknowledgementThatWasAskedFor) {
    grant({5, 9});
    for (int i = 0; i < 40; ++i) {
        const bool asked = keep(true).ask != Upkeep::Ask::nothing;
        EXPECT_EQ(held.next(position).value().body_bytes, body_bytes_in(9, asked ? long_ack_bytes : bare_ack_bytes));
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
    held.trim(Appointments::bits_in(longest_appointment));
    EXPECT_EQ(held.capacity_bits(), Appointments::bits_in(longest_appointment));
    EXPECT_EQ(held.size(), 2);
    const std::array lengths{keep(true).length, keep(true).length};
    EXPECT_EQ(std::ranges::count(lengths, 0), 1);
    EXPECT_EQ(std::popcount(held.ticks()), longest_appointment);
}

TEST_F(Appointed, AMoveKeepsTheOldOneUntilTheNewOneHasHadItsTurn) {
    grant({5, 10});
    grant({40, 10}, 5);
    EXPECT_EQ(held.next(position, true).value().start, 40);
    for (int i = 0; i < 3; ++i) keep(true);
    EXPECT_EQ(held.ticks(), ticks_of({40, 10}));
}

// The parent is modelled: it listens on one channel for each kind of cycle, and follows each retune that it hears.
TEST_F(Appointed, BothEndsLeaveAJammedChannelThoughAcknowledgementsAreLost) {
    for (int round = 0; round < 50; ++round) {
        held.clear();
        grant({5, 10});
        std::array parents{wanted, wanted};
        std::optional<Channel> jammed;
        int answered_lately = 0;
        for (int cycle = 0; cycle < 100; ++cycle) {
            ASSERT_FALSE(held.empty()) << round;
            const Appointments::Turn turn = held.next(position).value();
            if (cycle == 20 && parents[0] != parents[1]) jammed = turn.channel;
            const bool heard =
                turn.channel == parents.at(is_odd_cycle(turn.position) ? 1 : 0) && turn.channel != jammed;
            const Upkeep sent = keep(heard && (cycle < 20 || cycle >= 60 || random.chance(0.8)));
            if (heard && sent.retune) parents.at(sent.retune->odd ? 1 : 0) = sent.retune->channel;
            answered_lately += cycle >= 80 && heard ? 1 : 0;
        }
        EXPECT_EQ(answered_lately, 20) << round;
    }
}

}  // namespace
}  // namespace punctual::mesh

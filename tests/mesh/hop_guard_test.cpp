#include "punctual/mesh/link/hop_guard.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"

namespace punctual::mesh::hop_guard_test {
namespace {

constexpr Address child_address{7};
constexpr Address parent_address{9};
constexpr Key key{1};
constexpr Key next_key{2};
constexpr std::array<std::uint8_t, 2> beacon{3, 4};

/// A guard on a crystal of its own. Times in these tests are true ones.
struct Node {
    Node(Address self, std::uint64_t seed, double drift_ppm = 0, double clock_ppm = 40)
        : address(self), rate(1 + drift_ppm * 1e-6), guard(self, HopGuard::draw_origin(seed), clock_ppm) {
        guard.use_keys(key, {});
        guard.set_receivers(std::array{parent_address});
    }
    [[nodiscard]] Instant at(Duration time) const { return Instant{scaled(time, rate)} + 1h * number(address); }

    Address address;
    double rate;
    HopGuard guard;
};

class HopGuards : public testing::Test {
protected:
    void hear_clock(Duration sent, Duration heard) {
        const ClockStatement statement = parent.guard.state_clock(beacon, parent.at(sent));
        ASSERT_TRUE(child.guard.take_clock(parent_address, beacon, view(statement), child.at(heard)));
    }
    Frame reading(Duration now, Duration life = 60ms) {
        DataFrame data;
        data.list.messages.push_back({.expires = child.at(now + life), .payload = {1, 2, 3, 4, 5}});
        Frame frame;
        child.guard.seal(child.at(now), parent_address, data, frame);
        return frame;
    }
    std::optional<HopGuard::Opened> open(const Frame& frame, Duration now) {
        return parent.guard.open({.frame = frame, .started_at = parent.at(now)}, opened);
    }

    Node child{child_address, 1};
    Node parent{parent_address, 2};
    DataFrame opened;
};

TEST_F(HopGuards, AMessageLosesLittleOfItsTimeOnAHopWithAFreshClock) {
    hear_clock(1s, 1s);
    ASSERT_TRUE(open(reading(3s), 3001ms));
    EXPECT_GE(opened.list.messages.at(0).expires, parent.at(3059ms));
    EXPECT_LE(opened.list.messages.at(0).expires, parent.at(3060ms));
}

TEST_F(HopGuards, NoDriftAndNoDelayOfAStatementOrFrameGainsAMessageTime) {
    Random random(5);
    int accepted = 0;
    for (std::uint64_t trial = 0; trial < 2000; ++trial) {
        const double ppm = trial % 2 == 0 ? 40 : 1000;
        child = Node(child_address, 2 * trial, random.chance(0.5) ? ppm : -ppm, ppm);
        parent = Node(parent_address, 2 * trial + 1, random.chance(0.5) ? ppm : -ppm, ppm);
        const Duration heard = 1s + (random.chance(0.5) ? 0ms : random.between(0ms, 300ms));
        hear_clock(1s, heard);
        const Duration sent = heard + random.between(0s, 40s);
        // As its source does, for the clocks that count it down.
        const Frame frame = reading(sent, scaled(60ms, 1 - 2e-6 * ppm));
        if (!open(frame, sent + (random.chance(0.5) ? 0ms : random.between(0ms, 700ms)))) continue;
        ++accepted;
        ASSERT_LE(opened.list.messages.at(0).expires, parent.at(sent + 60ms)) << trial;
    }
    EXPECT_GT(accepted, 1400);
}

TEST_F(HopGuards, FramesAreAcceptedForAsLongAsTheClockIsSaidToBeKnown) {
    child = Node(child_address, 1, -1000, 1000);
    parent = Node(parent_address, 2, 1000, 1000);
    hear_clock(0s, 0s);
    Duration now = 0s;
    for (; child.guard.clock_doubt(child.at(now), parent_address); now += 1s) {
        const std::optional<HopGuard::Opened> result = open(reading(now), now);
        ASSERT_TRUE(result);
        EXPECT_LE(result->lag, child.guard.clock_doubt(child.at(now), parent_address));
    }
    EXPECT_GT(now, 60s);
}

TEST_F(HopGuards, ARecordedFrameIsRefusedLaterAndAfterARestart) {
    hear_clock(1s, 1s);
    const Frame first = reading(2s);
    ASSERT_TRUE(open(first, 2s));
    child.guard.on_acknowledged(parent_address);
    const Frame second = reading(2010ms);
    ASSERT_TRUE(open(second, 2010ms));
    child.guard.on_acknowledged(parent_address);
    ASSERT_TRUE(open(reading(2020ms), 2020ms));
    EXPECT_FALSE(open(second, 2030ms));
    for (Duration now = 2600ms; now < 10s; now += 1ms) ASSERT_FALSE(open(first, now));
    parent = Node(parent_address, 3);
    EXPECT_FALSE(open(first, 2s));
}

TEST_F(HopGuards, AChangeOfAnyBitOrAddressIsRefused) {
    hear_clock(1s, 1s);
    const Frame frame = reading(2s);
    for (std::size_t bit = 0; bit < byte_bits * frame.body.size(); ++bit) {
        Frame changed = frame;
        changed.body[bit / byte_bits] ^= 1 << bit % byte_bits;
        EXPECT_FALSE(open(changed, 2s)) << bit;
    }
    EXPECT_FALSE(open({Address{8}, frame.destination, frame.sequence, frame.body}, 2s));
    EXPECT_FALSE(open({frame.source, frame.destination, static_cast<std::uint8_t>(~frame.sequence), frame.body}, 2s));
    EXPECT_TRUE(open(frame, 2s));
    parent = Node(Address{10}, 2);
    EXPECT_FALSE(parent.guard.open({.frame = frame, .started_at = Node(parent_address, 2).at(2s)}, opened));
}

TEST_F(HopGuards, TheReceiverCountsFramesThatWereAcknowledgedAndNeverAccepted) {
    hear_clock(1s, 1s);
    int lost = 0;
    for (int count = 0; count < 600; ++count) {
        const Duration now = 2s + count * 33ms;
        const Frame frame = reading(now);
        const bool damaged = count % 7 == 3 || count % 7 == 4;
        const bool ack_lost = count % 7 == 1;
        if (!damaged) {
            EXPECT_EQ(open(frame, now).value().lost_before, std::exchange(lost, 0)) << count;
        }
        lost += damaged ? 1 : 0;
        if (!ack_lost) child.guard.on_acknowledged(parent_address);
    }
}

TEST_F(HopGuards, TwoSendersDoNotShareTwoSequencesInARow) {
    const auto step_of = [&](Address sender) {
        child = Node(sender, 1);
        hear_clock(1s, 1s);
        const Frame first = reading(1s);
        child.guard.on_acknowledged(parent_address);
        return static_cast<std::uint8_t>(reading(1s).sequence - first.sequence);
    };
    EXPECT_NE(step_of(Address{7}), step_of(Address{8}));
}

TEST_F(HopGuards, ASenderThatRestartsShowsNoLoss) {
    for (std::uint64_t life = 0; life < 20; ++life) {
        child = Node(child_address, 100 + life);
        const Duration now = 1s + life * 100ms;
        hear_clock(now, now);
        EXPECT_EQ(open(reading(now), now).value().lost_before, 0);
        child.guard.on_acknowledged(parent_address);
    }
}

TEST_F(HopGuards, AFrameThatOnlyAsksForTheClockNeedsNoneAndMayCarryParcels) {
    EXPECT_FALSE(child.guard.clock_doubt(child.at(1s), parent_address));
    const Parcel parcel{.direction = Direction::down, .device = Address{3}, .route = {Address{4}}, .sealed = {9, 8}};
    const DataFrame data{.next_channel = 2, .asks_clock = true, .parcels = {parcel, {.hops = 3}}};
    Frame frame;
    child.guard.seal(child.at(1s), parent_address, data, frame);
    EXPECT_EQ(frame.body.size(), bytes_for(encoded_bits(data)));
    ASSERT_TRUE(open(frame, 1s));
    EXPECT_TRUE(opened.only_asks_clock());
    EXPECT_EQ(opened.next_channel, 2);
    EXPECT_EQ(opened.parcels, data.parcels);
}

TEST_F(HopGuards, AKeyThatHasBeenReplacedMakesNoFrameStatementOrAcknowledgement) {
    hear_clock(1s, 1s);
    parent.guard.use_keys(next_key, key);
    EXPECT_TRUE(open(reading(2s), 2s));
    parent.guard.use_keys(next_key, {});
    EXPECT_FALSE(open(reading(2010ms), 2010ms));

    const Node revoked(parent_address, 2);
    child.guard.use_keys(next_key, {});
    const ClockStatement statement = revoked.guard.state_clock(beacon, revoked.at(3s));
    EXPECT_FALSE(child.guard.take_clock(parent_address, beacon, view(statement), child.at(3s)));
    EXPECT_FALSE(child.guard.open_ack(child.at(3s), parent_address, revoked.guard.seal_ack(revoked.at(3s), {1})));
}

TEST_F(HopGuards, AnAcknowledgementIsGoodForItsLifeAndShowsAFrozenOrRestartedHost) {
    hear_clock(1s, 1s);
    const AckNews news{1, 2, 3};
    for (Duration loaded = 2s; loaded < 3s; loaded += 50ms) {
        const AckBody ack = parent.guard.seal_ack(parent.at(loaded), news);
        EXPECT_EQ(child.guard.open_ack(child.at(loaded), parent_address, ack), news);
        EXPECT_EQ(child.guard.open_ack(child.at(loaded + HopGuard::ack_life), parent_address, ack), news);
        EXPECT_FALSE(child.guard.open_ack(child.at(loaded + 2 * HopGuard::ack_life + 1ms), parent_address, ack));
    }
    const Node restarted(parent_address, 3);
    EXPECT_FALSE(child.guard.open_ack(child.at(4s), parent_address, restarted.guard.seal_ack(restarted.at(4s), news)));
}

TEST_F(HopGuards, RandomBodiesAreRefusedAndThoseThatDecodeEncodeToNoMore) {
    Random random(6);
    int decoded = 0;
    for (int trial = 0; trial < 50'000; ++trial) {
        Frame frame{.source = child_address};
        frame.body.resize(random.below(max_body_bytes + 1));
        for (std::uint8_t& byte : frame.body) byte = static_cast<std::uint8_t>(random.bits());
        ASSERT_FALSE(open(frame, 1s));
        HopHeader header;
        if (!decode(view(frame.body), {}, header, opened)) continue;
        ++decoded;
        opened.list = {};
        ASSERT_LE(bytes_for(encoded_bits(opened)), frame.body.size() + tag_bytes);
    }
    EXPECT_GT(decoded, 50);
}

}  // namespace
}  // namespace punctual::mesh::hop_guard_test

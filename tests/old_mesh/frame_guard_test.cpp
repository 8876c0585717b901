#include "punctual/mesh/old/link/frame_guard.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

/// One life of a node.
struct Life {
    Life(Instant now, Address self, Flash& flash) : blocks(flash), guard(now, self, keys_of(self), blocks) {}

    Blocks blocks;
    FrameGuard guard;
};

class Guard : public testing::Test {
protected:
    /// A frame with one reading, built now and on the air after `wait`.
    Reception send(Duration wait = 0us) {
        Packet packet{.short_counter = short_counter};
        packet.messages = {{.expires = now + life, .payload = numbered(1)}};
        Transmission transmission{.frame = {.destination = gateway_address}};
        sender->guard.seal(now, packet, &known, transmission);
        nonce = transmission.seal.value().nonce;
        apply_seal(transmission.frame, key, *transmission.seal, now + wait);
        return {.frame = transmission.frame, .started_at = now + wait};
    }

    /// When the reading expires, if the frame is accepted this much later.
    std::optional<Instant> hear(Reception reception, Duration delay = 0us) {
        reception.started_at += delay;
        Packet packet;
        opened = receiver->guard.open(reception.started_at, reception, packet);
        return opened ? std::optional(packet.messages.at(0).expires) : std::nullopt;
    }

    Instant now = start + 10s;
    Duration life = 3s;
    bool short_counter = false;
    CcmKey key{keys_of(device_address).frame};
    Flash sender_flash;
    Flash receiver_flash;
    std::optional<Life> sender{std::in_place, start, device_address, sender_flash};
    std::optional<Life> receiver{std::in_place, start, gateway_address, receiver_flash};
    Lifetime known = receiver->guard.lifetime();
    Nonce nonce{};
    std::optional<FrameGuard::Opened> opened;
};

TEST_F(Guard, AHopNeverAddsToAMessagesLifeAndTakesLittleOff) {
    Random random(1);
    for (int round = 0; round < 5000; ++round) {
        now += random.between(40ms, 1s);
        life = random.between(1ms, 60ms);
        const Instant expires = hear(send(random.between(0us, longest_stamp - 4ms))).value();
        ASSERT_LE(expires, now + life);
        ASSERT_GT(expires, now + life - 500us);
    }
}

TEST_F(Guard, AFrameIsAcceptedOnce) {
    const Reception frame = send();
    EXPECT_TRUE(hear(frame));
    for (Duration delay = 1ms; delay < 20s; delay += 7ms) ASSERT_FALSE(hear(frame, delay)) << delay.count();
}

TEST_F(Guard, AShortCounterIsFollowedOverLostFramesAndAcceptedOnce) {
    ASSERT_TRUE(hear(send()));
    short_counter = true;
    std::vector<Reception> heard;
    for (int lost = 0; lost < 255; ++lost) {
        for (int i = 0; i < lost; ++i) send();
        ASSERT_TRUE(hear(heard.emplace_back(send()))) << lost;
        for (const Reception& old : heard) ASSERT_FALSE(hear(old)) << lost;
    }
}

TEST_F(Guard, AShortCounterThatCannotBeFollowedIsRefusedUntilAWholeOneComes) {
    for (const int lost : {0, 256}) {
        short_counter = true;
        for (int i = 0; i < lost; ++i) send();
        EXPECT_FALSE(hear(send()));
        short_counter = false;
        EXPECT_TRUE(hear(send()));
    }
}

TEST_F(Guard, ACounterIsShortenedOnlySoonAfterAFrameWasTaken) {
    EXPECT_FALSE(sender->guard.follows_closely(now, {}));
    Packet packet;
    ASSERT_TRUE(decode(send().frame, now, packet));
    const FrameGuard::Taken taken{packet.counter, now};
    EXPECT_TRUE(sender->guard.follows_closely(now + 1s, taken));
    EXPECT_FALSE(sender->guard.follows_closely(now + 2s, taken));
    for (int i = 0; i < 128; ++i) send();
    EXPECT_FALSE(sender->guard.follows_closely(now, taken));
}

TEST_F(Guard, AResumedLifeTakesNewFramesAndNoOldOne) {
    const Reception frame = send();
    EXPECT_TRUE(hear(frame));
    const std::vector<FrameGuard::Sender> senders = receiver->guard.recent_senders();
    receiver.emplace(now + 5ms, gateway_address, receiver_flash).guard.resume(known, senders);
    EXPECT_FALSE(hear(frame, 10ms));
    now += 20ms;
    EXPECT_TRUE(hear(send()));
}

TEST_F(Guard, AJammedFrameThatIsSentAgainGainsNothingHoweverTheClocksHaveDrifted) {
    for (const double drift : {-80e-6, 0.0, 80e-6}) {
        for (Duration delay{}; delay < 3s; delay += 1100us) {
            now += 10'001ms;
            known = {known.epoch, start + scaled(100s, drift), now - 100s, 80e-6};
            const std::optional<Instant> expires = hear(send(), delay);
            ASSERT_LE(expires.value_or(now), now + life);
            ASSERT_TRUE(expires || delay > 1s);
        }
    }
}

// journal/bug-K12a-held-frames.md
TEST_F(Guard, KnownIssueAJammedFrameGainsTheTimeByWhichAHostDatedAHelloTooEarly) {
    known.began = start - 2ms;
    life = 60ms;
    const Instant expires = hear(send(), 2ms).value();
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(expires, now + life), "expires");
}

TEST_F(Guard, ASenderWhoseIdeaOfTheClockIsOffIsNoticedAndGainsNothing) {
    for (const Duration drift : {-25ms, -1ms, 0ms, 1ms, 25ms}) {
        known.began = start + drift;
        life = 60ms;
        EXPECT_LE(hear(send()).value(), now + life);
        EXPECT_LE(abs(opened->clock_error - abs(drift)), 2 * stamp_unit);
    }
}

TEST_F(Guard, AFrameWithAnyBitChangedIsRefusedAndDoesNotShutOutTheTrueOne) {
    const Reception good = send();
    for (std::size_t bit = 0; bit < 8 * good.frame.body.size(); ++bit) {
        Reception bad = good;
        bad.frame.body[bit / 8] ^= 1 << bit % 8;
        ASSERT_FALSE(hear(bad)) << bit;
    }
    EXPECT_TRUE(hear(good));
}

TEST_F(Guard, AFrameOfAnotherPlantOrForAnEarlierLifeIsRefused) {
    const Reception before_restart = send();
    receiver.emplace(start, gateway_address, receiver_flash);
    EXPECT_FALSE(hear(before_restart));
    known = receiver->guard.lifetime();
    EXPECT_TRUE(hear(send()));
    key = CcmKey(Key{});
    EXPECT_FALSE(hear(send()));
}

TEST_F(Guard, ABroadcastMayCarryOnlyHints) {
    for (const bool offers : {false, true}) {
        Packet packet{.hello = Hello{.epoch = sender->guard.lifetime().epoch, .uptime = 10s}};
        if (offers) packet.offers.emplace_back();
        Transmission transmission{.frame = {.destination = broadcast}};
        sender->guard.seal(now, packet, nullptr, transmission);
        apply_seal(transmission.frame, key, transmission.seal.value(), now);
        EXPECT_NE(receiver->guard.open(now, {.frame = transmission.frame, .started_at = now}, packet).has_value(),
                  offers);
    }
}

TEST_F(Guard, NoncesDoNotRepeatAcrossRestartsEvenIfTimeStandsStill) {
    std::set<Nonce> used;
    for (const int frames : {1, 70'000, 0, 3}) {
        sender.emplace(start, device_address, sender_flash);
        for (int i = 0; i < frames; ++i) {
            ASSERT_TRUE(hear(send()));
            ASSERT_TRUE(used.insert(nonce).second);
        }
    }
}

TEST_F(Guard, AnAcknowledgementsStateCountsOnlyWhileItIsFreshAndWhole) {
    const Advert advert{.rank = 17, .hops = max_hops, .state = {1, 2, 3}};
    const AckBody ack = receiver->guard.make_ack(now, {advert});
    const auto open = [&](Duration later, const AckBody& body, Address from = gateway_address) {
        return sender->guard.open_ack(now + later, from, known, body);
    };
    EXPECT_EQ(open(0s, ack), Ack{advert});
    EXPECT_EQ(open(1s, ack), Ack{advert});
    for (Duration later = 2s; later < 20s; later += 1s) EXPECT_FALSE(open(later, ack));
    for (std::size_t bit = 0; bit < 8 * ack.size(); ++bit) {
        AckBody bad = ack;
        bad[bit / 8] ^= 1 << bit % 8;
        EXPECT_FALSE(open(0s, bad)) << bit;
    }
    EXPECT_FALSE(open(0s, {}));
    EXPECT_FALSE(open(0s, ack, Address{77}));
    ++known.epoch;
    EXPECT_FALSE(open(0s, ack));
}

TEST(Blocks, AStartBeginsAboveEveryBlockThatWasEnteredAndOnlyNewOnesCostAWrite) {
    Flash flash;
    Blocks first_life(flash);
    for (const std::uint64_t block : {1, 9, 9, 4}) first_life.enter(block);
    EXPECT_EQ(flash.writes, 2);
    EXPECT_EQ(Blocks(flash).first(), 10);
    EXPECT_EQ(Blocks(flash).first(), 11);
}

}  // namespace
}  // namespace punctual::mesh::old

#include <gtest/gtest.h>

#include <set>

#include "mesh/fakes.hpp"
#include "old_mesh/random_packet.hpp"
#include "punctual/mesh/old/frame/ack.hpp"

namespace punctual::mesh::old {
namespace {

FrameBody body_of(const Upkeep& upkeep) {
    FrameBody body;
    BitWriter out(body);
    put_upkeep(out, upkeep);
    out.finish();
    return body;
}

Ack through_the_air(const Ack& ack) {
    std::int64_t second = 0;
    const Ack got = decode_ack(view(encode(ack, 4 * 99 + 3)), second).value();
    EXPECT_EQ(second, 3);
    return got;
}

TEST(Acks, CarryAGrantForOneChild) {
    const Ack ack{.grant = ChildGrant{Address{0xabcd}, {FlowId{0x1234}, FlowState::refused, true}}};
    EXPECT_EQ(through_the_air(ack), ack);
}

TEST(LogCodes, ComeBackAsThemselvesAndStopAtTheirEnds) {
    for (std::uint32_t code = 0; code <= DemandCode::largest; ++code) {
        ASSERT_EQ(DemandCode::encode(DemandCode::decode(code)), code);
        ASSERT_EQ(PriceCode::encode(PriceCode::decode(code)), code);
    }
    EXPECT_EQ(DemandCode::decode(DemandCode::encode(-1)), 0);
    EXPECT_EQ(DemandCode::encode(1e30), DemandCode::largest);
}

TEST(LogCodes, KeepADemandToThreeInAHundred) {
    for (int step = 0; step < 800; ++step) {
        const double load = 0.2 * std::pow(1.01, step);
        ASSERT_NEAR(DemandCode::decode(DemandCode::encode(load)) / load, 1, 0.03) << load;
    }
}

TEST(Upkeeps, ComeBackAsTheyWent) {
    Random random(1);
    for (int round = 0; round < 2000; ++round) {
        const Upkeep sent = random_upkeep(random);
        const FrameBody body = body_of(sent);
        BitReader in(view(body));
        ASSERT_EQ(take_upkeep(in), sent);
        ASSERT_TRUE(in.ok() && in.at_end());
    }
}

TEST(Upkeeps, WithAnUnknownQuestionAreRefused) {
    const FrameBody body = body_of({.ask = static_cast<Upkeep::Ask>(3)});
    BitReader in(view(body));
    EXPECT_FALSE(take_upkeep(in));
}

TEST(Upkeeps, ThatAreCutShortSpoilTheirFrame) {
    const Packet packet{.upkeep = Upkeep{.demand = Demand{}, .request = Request{.free = ~Ticks{0}}}};
    Frame frame;
    encode(packet, start, frame);
    Packet got;
    ASSERT_TRUE(decode(frame, start, got));
    EXPECT_EQ(got.upkeep, packet.upkeep);
    while (!frame.body.empty()) {
        frame.body.pop_back();
        EXPECT_FALSE(decode(frame, start, got)) << frame.body.size();
    }
}

TEST(Tickets, DifferBetweenASendersFramesAndBetweenSenders) {
    std::set<std::uint16_t> of_frames;
    std::set<std::uint16_t> of_senders;
    for (int i = 0; i < 256; ++i) of_frames.insert(ticket_of(device_address, static_cast<std::uint8_t>(i)));
    for (int i = 0; i < 1 << ticket_bits; ++i) of_senders.insert(ticket_of(static_cast<Address>(i), 7));
    EXPECT_EQ(of_frames.size(), 256);
    EXPECT_EQ(of_senders.size(), 1 << ticket_bits);
}

TEST(Acks, BringBackAPulse) {
    const Ack ack{.advert = {.rank = 9, .hops = max_hops, .state = {1, 2, 3}, .pulse = {0x12345, 200}}};
    EXPECT_EQ(through_the_air(ack), ack);
}

TEST(Acks, BringBackAnAnswerExactlyButForItsWait) {
    Random random(1);
    for (int round = 0; round < 1000; ++round) {
        Ack sent{.advert = random_advert(random),
                 .answer = Answer{.ticket = static_cast<std::uint16_t>(random.below(1 << ticket_bits)),
                                  .cycle = random_byte(random),
                                  .phase = static_cast<Phase>(random.below(1 << phase_bits)),
                                  .appointment = {random_bits(random, tick_bits), random_bits(random, length_bits)},
                                  .taken = random.bits(),
                                  .wait = random_bits(random, tick_bits)}};
        const Ack got = through_the_air(sent);
        ASSERT_NEAR(got.answer.value().wait, sent.answer->wait, 2);
        sent.answer->wait = got.answer->wait;
        ASSERT_EQ(got, sent);
    }
}

TEST(Acks, BringBackAnOrderThatOnlyItsChildTakesAndOnlyForThatAppointment) {
    const Answer got = through_the_air({.answer = order_to_move(device_address, 0, {21, 10})}).answer.value();
    EXPECT_TRUE(is_order(got, device_address, 0));
    EXPECT_EQ(got.appointment, (Stretch{21, 10}));
    EXPECT_FALSE(is_order(got, device_address, 11));
    EXPECT_FALSE(is_order(got, Address{999}, 0));
    EXPECT_FALSE(is_order({.ticket = got.ticket}, device_address, 0));
}

TEST(Acks, NeverCallABusyTickFree) {
    Random random(1);
    for (int round = 0; round < 1000; ++round) {
        const Ticks busy = random.bits() & random.bits();
        const Ticks told = through_the_air({.prospect = Prospect{.busy = busy}}).prospect.value().busy;
        ASSERT_EQ(busy & ~told, 0);
        ASSERT_EQ(told & ~(busy | busy << 1 | busy >> 1), 0);
    }
}

TEST(Acks, BringBackAProspectsFiguresClosely) {
    const Prospect sent{
        .cycle = 7, .departures = 2, .heavy_price = 120, .utilisation = 0.63F, .reserve = 0.2F, .deviation_ms = 9};
    const Prospect got = through_the_air({.prospect = sent}).prospect.value();
    EXPECT_EQ(std::tie(got.cycle, got.departures), std::tie(sent.cycle, sent.departures));
    EXPECT_NEAR(got.heavy_price, sent.heavy_price, 2);
    EXPECT_NEAR(got.utilisation, sent.utilisation, 0.02);
    EXPECT_NEAR(got.reserve, sent.reserve, 0.02);
    EXPECT_NEAR(got.deviation_ms, sent.deviation_ms, 1.2);
}

TEST(Acks, TellOfAnOverloadAsSuchHoweverLargeItIs) {
    const Prospect got =
        through_the_air({.prospect = Prospect{.heavy_price = 1e9, .utilisation = 40}}).prospect.value();
    EXPECT_GT(got.utilisation, 1);
    EXPECT_EQ(got.heavy_price, PriceCode::decode(PriceCode::largest));
}

TEST(Acks, OfALengthThatNoFormHasAreRefused) {
    const std::set sizes{encode(Ack{}, 0).size(), encode(Ack{.prospect = Prospect{}}, 0).size(),
                         encode(Ack{.answer = Answer{}}, 0).size(), encode(Ack{.objection = Objection{}}, 0).size()};
    for (std::size_t size = 0; size <= max_ack_body_bytes; ++size) {
        std::int64_t second = 0;
        EXPECT_EQ(decode_ack(view(AckBody(size)), second).has_value(), sizes.contains(size)) << size;
    }
}

}  // namespace
}  // namespace punctual::mesh::old

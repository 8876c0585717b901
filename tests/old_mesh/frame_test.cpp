#include <gmock/gmock.h>

#include "mesh/fakes.hpp"
#include "old_mesh/random_packet.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "punctual/mesh/frame/proof_body.hpp"
#include "punctual/mesh/frame/short_time.hpp"
#include "punctual/mesh/old/frame/packing.hpp"

namespace punctual::mesh::old {
namespace {

template <class Time>
class ShortTimes : public testing::Test {};
using Widths = testing::Types<TimeLeft, ByteTime>;
TYPED_TEST_SUITE(ShortTimes, Widths, );

TYPED_TEST(ShortTimes, EveryCodeIsLongerThanTheLastAndComesBackAsItself) {
    for (std::uint32_t code = 1; code <= TypeParam::largest; ++code) {
        ASSERT_GT(TypeParam::decode(code), TypeParam::decode(code - 1));
        ASSERT_EQ(TypeParam::floor(TypeParam::decode(code)), code);
        ASSERT_EQ(TypeParam::ceil(TypeParam::decode(code)), code);
    }
}

TYPED_TEST(ShortTimes, RoundTheWayTheySayAndByNoMoreThanAStep) {
    for (Duration time{}; time <= TypeParam::decode(TypeParam::largest); time += 37us) {
        const Duration below = TypeParam::decode(TypeParam::floor(time));
        ASSERT_LE(below, time);
        ASSERT_LE(time - below, TypeParam::step_at(time));
        ASSERT_GE(TypeParam::decode(TypeParam::ceil(time)), time);
    }
}

TYPED_TEST(ShortTimes, StopAtTheirEnds) {
    EXPECT_EQ(TypeParam::floor(Duration::min()), 0);
    EXPECT_EQ(TypeParam::ceil(Duration::max()), TypeParam::largest);
}

Frame frame_of(const Packet& packet) {
    Frame frame;
    encode(packet, start, frame);
    return frame;
}

/// Each is a value and its width.
using Fields = std::initializer_list<std::pair<std::uint64_t, std::size_t>>;

/// Lowest bit first, and without the product's writer, so that a change to that shows.
FrameBody body_of(Fields header, Fields messages) {
    FrameBody body;
    std::size_t at = 0;
    for (const Fields fields : {header, messages}) {
        for (const auto& [value, width] : fields) {
            for (std::size_t bit = 0; bit < width; ++bit, ++at) {
                body.resize(at / 8 + 1);
                body.back() |= static_cast<std::uint8_t>((value >> bit & 1) << at % 8);
            }
        }
    }
    body.resize(body.size() + seal_bytes);
    return body;
}

TEST(Packets, AReadingHasTheDocumentedLayout) {
    Packet packet{.counter = 0x04030201, .clock = 0x2a5, .advert = {.rank = 9}, .only_way = true, .home = 14};
    packet.messages = {{.kind = Kind::vital_reading,
                        .priority = 2,
                        .q_class = 1,
                        .flow = FlowId{0x1234},
                        .tag = 0xddccbbaa,
                        .serial = 3 * serial_block + 7,
                        .expires = start + 100ms,
                        .payload = {1, 2, 3, 4, 5}}};
    const Frame frame = frame_of(packet);
    EXPECT_EQ(frame.sequence, 1);
    EXPECT_EQ(frame.body,
              body_of({{0, 5}, {1, 1}, {1, 2}, {0xa5, 9}, {0x040302, 24}, {9, 8}, {1, 1}, {0, 1}, {3, 4}, {0, 1}},
                      {{0, 1},
                       {2, 2},
                       {1, 2},
                       {0, 1},
                       {0, 1},
                       {0, 1},
                       {1, 3},
                       {1, 1},
                       {0x1234, 16},
                       {7, 14},
                       {328, 10},
                       {0x0504030201, 40},
                       {0xddccbbaa, 32}}));
}

TEST(Packets, MergedReadingsHaveTheDocumentedLayout) {
    Packet packet{.counter = 1, .short_counter = true};
    packet.last_hop = true;
    for (const int flow : {40, 45}) {
        packet.messages.push_back({.priority = 2,
                                   .q_class = 1,
                                   .life = Life::to_128_ms,
                                   .brief = true,
                                   .merged = true,
                                   .flow = static_cast<FlowId>(flow),
                                   .tag = static_cast<Tag>(flow),
                                   .serial = 23,
                                   .expires = start + 99'900us,
                                   .payload = {1, 2, 3, 4, 5}});
    }
    EXPECT_EQ(frame_of(packet).body, body_of({{16, 5}, {2, 12}, {no_rank, 8}, {0, 7}}, {{1, 1},
                                                                                        {1, 1},
                                                                                        {40 ^ 45, 32},
                                                                                        {1, 2},
                                                                                        {0, 1},
                                                                                        {1, 1},
                                                                                        {1, 1},
                                                                                        {0, 1},
                                                                                        {40, 12},
                                                                                        {7, 4},
                                                                                        {199, 8},
                                                                                        {0x0504030201, 40},
                                                                                        {2, 4},
                                                                                        {1, 1},
                                                                                        {5, 3},
                                                                                        {7, 4},
                                                                                        {199, 8},
                                                                                        {0x0504030201, 40}}));
}

void expect_same(const Message& got, Message sent, bool last_hop) {
    if (last_hop) sent.priority = sent.q_class = 0;
    if (sent.merged) sent.tag = 0;
    const auto fields = [](const Message& m) {
        return std::tie(m.kind, m.priority, m.q_class, m.whole_serial, m.bundled, m.urgent, m.brief, m.weak_hop, m.flow,
                        m.tag, m.payload, m.life, m.merged);
    };
    EXPECT_EQ(fields(got), fields(sent));
    EXPECT_EQ(got.serial, sent.whole_serial ? sent.serial : sent.serial % sent.serial_span());
    EXPECT_LE(got.expires, sent.expires);
    EXPECT_LE(sent.expires - got.expires,
              sent.brief && sent.life != Life::any ? brief_time_unit : TimeLeft::step_at(sent.expires - start));
}

TEST(Packets, ComeBackAsTheyWentWithNoMoreTimeLeft) {
    Random random(1);
    Packet got;
    for (int round = 0; round < 5000 && !HasFailure(); ++round) {
        const Packet sent = random_packet(random, start);
        const Frame frame = frame_of(sent);
        EXPECT_EQ(frame.body.size(), bytes_for(encoded_bits(sent)));
        ASSERT_TRUE(decode(frame, start, got));
        const auto fields = [](const Packet& p) {
            const Hello hello = p.hello.value_or(Hello{});
            return std::tuple(p.short_counter, p.short_counter ? p.counter % 256 : p.counter, p.clock, p.advert.rank,
                              p.has_advert ? p.advert : Advert{}, p.solicits, p.returned, p.only_way, p.asks_again,
                              p.peers, hello.channels, hello.root_channels, hello.epoch, hello.uptime,
                              hello.way_out.gateway, hello.way_out.rank, hello.way_out.via);
        };
        EXPECT_EQ(fields(got), fields(sent));
        EXPECT_TRUE(std::ranges::equal(got.offers, sent.offers, [](const RouteOffer& a, const RouteOffer& b) {
            return a.flow == b.flow && a.advert == b.advert && a.slack == b.slack && a.level_steps == b.level_steps &&
                   a.last == b.last;
        }));
        ASSERT_EQ(got.messages.size(), sent.messages.size());
        Tag merged_tag = 0;
        for (std::size_t i = 0; i < sent.messages.size(); ++i) {
            expect_same(got.messages[i], sent.messages[i], sent.last_hop);
            merged_tag ^= sent.messages[i].merged ? sent.messages[i].tag : 0;
        }
        EXPECT_EQ(got.merged_tag, merged_tag);
    }
}

TEST(Packets, EightUsualReadingsFitAFrameThoughTheirPrioritiesDiffer) {
    Packet packet{.short_counter = true};
    for (std::uint8_t i = 0; i < 8; ++i) {
        packet.messages.push_back({.priority = static_cast<std::uint8_t>(i % 2),
                                   .brief = true,
                                   .flow = static_cast<FlowId>(500 * i),
                                   .payload = numbered(i)});
    }
    EXPECT_LE(encoded_bits(packet), max_body_bits);
}

TEST(Packets, NineReadingsOfAnAlarmFitAFrameInWhateverOrderTheyCome) {
    Packet packet{.short_counter = true};
    for (const int flow : {950, 3, 410, 222, 640, 800, 77, 3, 515}) {
        EXPECT_TRUE(add_message(packet,
                                {.life = Life::to_128_ms,
                                 .brief = true,
                                 .flow = static_cast<FlowId>(flow),
                                 .serial = packet.messages.size(),
                                 .payload = numbered(1)},
                                max_body_bits));
    }
    EXPECT_EQ(packet.messages[0].serial, 1);
    EXPECT_EQ(packet.messages[1].serial, 7);
    EXPECT_FALSE(add_message(packet, Message(packet.messages[0]), max_body_bits));
    EXPECT_EQ(packet.messages.size(), 9);
}

TEST(Packets, TheLargestCommandAndTheFullestOfferFitAFrame) {
    Packet command{.has_advert = true};
    command.messages = {
        {.kind = Kind::command, .whole_serial = true, .weak_hop = Address{1}, .payload = Payload(max_payload_bytes)}};
    EXPECT_LE(encoded_bits(command), max_body_bits);
    Packet offer{.advert = {.pulse = {1, 1}}, .has_advert = true, .hello = Hello{.suspicion = {1, 1}, .gone = {1, 1}}};
    offer.offers.resize(most_offers);
    offer.peers.resize(most_peers);
    EXPECT_LE(encoded_bits(offer), max_body_bits);
}

TEST(Packets, OfAnotherVersionCutShortOrWithBothHelloAndMessagesAreRefused) {
    Packet packet{{.messages = {{.payload = numbered(1)}}}};
    Packet got;
    for (const std::uint8_t flip : {0x40, 0x80, 0xc0}) {
        Frame other_version = frame_of(packet);
        other_version.body[0] ^= flip;
        EXPECT_FALSE(decode(other_version, start, got));
    }
    for (Frame cut = frame_of(packet); !cut.body.empty();) {
        cut.body.pop_back();
        EXPECT_EQ(decode(cut, start, got), cut.body.size() == bytes_for(encoded_bits(Packet{})));
    }
    packet.hello = Hello{};
    EXPECT_FALSE(decode(frame_of(packet), start, got));
}

TEST(Messages, QIsRoundedUpToAClass) {
    FlowSpec flow = sensor_flow;
    for (const double q : {0.5, 0.9, 0.91, 0.95, 0.99, 0.999, 0.9999}) {
        flow.q = q;
        const Message message = make_message(Kind::reading, flow, 1, numbered(1), start, MessageKey(Key{}));
        EXPECT_GE(q_classes.at(message.q_class), std::min(q, q_classes.back()));
        EXPECT_TRUE(message.q_class == 0 || q_classes.at(message.q_class - 1) < q);
    }
}

TEST(Proofs, AReportComesBackWithBoundsNoSmaller) {
    const PathReport sent{.verdict = Verdict::shed, .bound = 33'333us, .hops = 7, .via = Address{513}};
    const ProofBody got =
        decode_proof(encode(ProofBody{9, ProofBody::Report{sent, Serial{1} << 63, {}, {300, 7}}})).value();
    EXPECT_EQ(got.beat, 9);
    const auto& [path, next_serial, sending, boot, state, spare] = got.report.value();
    EXPECT_EQ(std::tie(boot.count, boot.life), std::tuple(300, 7));
    EXPECT_FALSE(sending);
    EXPECT_EQ(next_serial, Serial{1} << 63);
    EXPECT_EQ(std::tie(path.verdict, path.hops, path.via), std::tie(sent.verdict, sent.hops, sent.via));
    EXPECT_GE(path.bound, sent.bound);
    EXPECT_LT(path.bound, 35ms);
    EXPECT_FALSE(path.chebyshev_bound);
}

TEST(Proofs, OfAnyOtherLengthOrWithAnUnknownVerdictAreRefused) {
    const auto sizes_taken = [](Payload payload) {
        payload.resize(1);
        std::vector<std::size_t> sizes;
        for (std::size_t size = 1; size <= max_payload_bytes; ++size) {
            payload.resize(size);
            if (decode_proof(payload)) sizes.push_back(size);
        }
        return sizes;
    };
    Payload report = encode(ProofBody{.report = ProofBody::Report{}});
    EXPECT_FALSE(decode_proof({}));
    EXPECT_EQ(sizes_taken(encode(ProofBody{})), (std::vector<std::size_t>{1, 5, 9, 13, 17}));
    EXPECT_EQ(sizes_taken(encode(ProofBody{.short_gap = 0us})), std::vector<std::size_t>{2});
    EXPECT_EQ(sizes_taken(report), (std::vector{report.size(), report.size() + 1}));
    // An unknown verdict, and an unknown state.
    for (const std::uint8_t standing : {0x07, 0x28, 0xff}) {
        report[1] = standing;
        EXPECT_FALSE(decode_proof(report));
    }
    Payload heartbeat = encode(ProofBody{.siblings = {{.verdict = Verdict::shed}}});
    heartbeat.back() = 0xff;
    EXPECT_FALSE(decode_proof(heartbeat));
}

}  // namespace
}  // namespace punctual::mesh::old

#include "punctual/mesh/frame/message_list.hpp"

#include <gtest/gtest.h>

#include "punctual/core/random.hpp"
#include "punctual/mesh/forward/packing.hpp"

namespace punctual::mesh {
namespace {

Message draw_message(Random& random, bool last_hop) {
    Message message{.kind = random.chance(0.5) ? Kind::reading : static_cast<Kind>(random.below(8))};
    const bool is_proof = message.kind == Kind::proof;
    message.extra = is_proof && random.chance(0.3);
    if (!last_hop && (!is_proof || message.extra)) {
        message.priority = static_cast<std::uint8_t>(random.below(4));
        message.tenure = random.chance(0.5) ? Tenure::single : static_cast<Tenure>(random.below(17));
        if (!is_proof) message.q_class = static_cast<std::uint8_t>(random.chance(0.7) ? 1 : random.below(4));
    }
    if (is_proof && !last_hop && random.chance(0.5)) message.priority = lowest_priority;
    if (message.is_reading()) message.life = random.chance(0.5) ? Life::to_128_ms : static_cast<Life>(random.below(3));
    if (is_proof && !last_hop && random.chance(0.5)) message.life = Life::to_256_ms;
    message.whole_serial = message.goes_down() && random.chance(0.2);
    message.long_lived = message.goes_down() && random.chance(0.5);
    message.bundled = message.kind == Kind::receipt && random.chance(0.5);
    message.urgent = !last_hop && random.chance(0.1);
    message.brief = message.is_reading() && message.kind != Kind::late_reading && random.chance(0.8);
    message.probe = message.kind == Kind::reading && !message.brief && random.chance(0.3);
    message.merged = last_hop && message.may_merge() && random.chance(0.7);
    if (random.chance(0.1)) message.weak_hop = static_cast<Address>(random.below(1 << 16));
    message.flow = static_cast<FlowId>(random.below(1U << (1 + random.below(16))));
    message.tag = static_cast<Tag>(random.bits());
    message.serial = message.whole_serial ? random.bits() : random.bits() % message.serial_span();
    message.expires = Instant(random.between({}, 127ms));
    message.payload.resize(1 + random.below(random.chance(0.9) ? 6 : max_payload_bytes));
    for (std::uint8_t& byte : message.payload) byte = static_cast<std::uint8_t>(random.below(is_proof ? 8 : 256));
    return message;
}

auto exact_fields(const Message& m) {
    return std::tuple(m.kind, m.priority, m.tenure, m.q_class, m.life, m.long_lived, m.whole_serial, m.bundled,
                      m.urgent, m.extra, m.brief, m.probe, m.merged, m.weak_hop, m.flow, m.merged ? 0 : m.tag, m.serial,
                      m.payload);
}

TEST(MessageLists, ComeBackAsSentAndGainNoTime) {
    Random random(1);
    for (int trial = 0; trial < 5000; ++trial) {
        DataFrame data{.list = {.last_hop = random.chance(0.5)}};
        Packer packer(data, random.below(max_body_bytes + 1));
        while (packer.may_hold(byte_bits * max_body_bytes)) packer.add(draw_message(random, data.list.last_hop));
        FrameBody body;
        BitWriter out(body);
        put_messages(out, data.list, {});
        out.finish();

        BitReader in(view(body));
        MessageList got;
        ASSERT_TRUE(take_messages(in, {}, got));
        ASSERT_EQ(got.messages.size(), data.list.messages.size());
        for (std::size_t place = 0; place < got.messages.size(); ++place) {
            const Message& sent = data.list.messages[place];
            ASSERT_EQ(exact_fields(got.messages[place]), exact_fields(sent));
            ASSERT_LE(got.messages[place].expires, sent.expires);
            ASSERT_GT(got.messages[place].expires, sent.expires - (sent.kind == Kind::proof ? 6ms : brief_time_unit));
            got.merged_tag ^= sent.merged ? sent.tag : 0;
        }
        ASSERT_EQ(got.merged_tag, 0U);
    }
}

TEST(MessageLists, AFrameToAGatewayHoldsElevenReadingsOfMixedSizes) {
    DataFrame data{.list = {.last_hop = true}};
    Packer packer(data, max_body_bytes);
    for (std::uint16_t count = 0; count < 11; ++count) {
        Message reading{
            .life = Life::to_128_ms, .brief = true, .merged = true, .flow = static_cast<FlowId>(200 * count)};
        reading.payload.resize(std::array{4, 9, 5, 6}.at(count % 4));
        EXPECT_TRUE(packer.add(reading)) << count;
    }
}

TEST(MessageLists, AClippedProofOfLifeIsBriefOnlyWhileItsTagIsMerged) {
    for (const Kind kind : {Kind::proof, Kind::vital_reading}) {
        for (const bool merged : {true, false}) {
            MessageList list{.last_hop = true};
            list.messages.push_back(
                {.kind = kind, .merged = merged, .clipped = true, .serial = 5 * serial_page + 3, .payload = {1}});
            FrameBody body;
            BitWriter out(body);
            put_messages(out, list, {});
            out.finish();
            BitReader in(view(body));
            ASSERT_TRUE(take_messages(in, {}, list));
            const Message& got = list.messages.at(0);
            EXPECT_EQ(got.brief, merged);
            EXPECT_EQ(got.serial, merged ? 3 : 5 * serial_page + 3);
            EXPECT_EQ(got.has_deadline(), kind != Kind::proof);
        }
    }
}

TEST(MessageLists, AShortMessageGetsTheRoomThatABacklogOfLongOnesLeaves) {
    const auto reading = [](int flow, std::size_t payload_bytes) {
        Message message{.flow = static_cast<FlowId>(flow)};
        message.payload.resize(payload_bytes);
        return message;
    };
    DataFrame data;
    Packer packer(data, max_body_bytes);
    for (int flow = 0; flow < 30; ++flow) EXPECT_EQ(packer.add(reading(flow, max_payload_bytes)), flow == 0);
    EXPECT_FALSE(packer.may_hold(encoded_bits(reading(30, max_payload_bytes))));
    EXPECT_TRUE(packer.may_hold(encoded_bits(reading(30, 5))));
    EXPECT_TRUE(packer.add(reading(30, 5)));
}

}  // namespace
}  // namespace punctual::mesh


#include <gmock/gmock.h>

#include "punctual/mesh/ends/sink.hpp"
#include "punctual/mesh/forward/merging.hpp"
#include "punctual/mesh/forward/packing.hpp"

// Its `start` would be shadowed in the headers above.
#include "mesh/fakes.hpp"

namespace punctual::mesh::merged_tags_test {
namespace {

constexpr Address relay{9};
constexpr Duration period = 50ms;
constexpr std::size_t flow_count = 13;

/// A relay that carries one reading of each of 13 flows in every period, and its gateway.
class MergedTags : public testing::Test {
protected:
    MergedTags() {
        for (std::size_t i = 0; i < flow_count; ++i) {
            FlowSpec& flow = flows.emplace_back(sensor_flow);
            flow.id = static_cast<FlowId>(7 + 70 * i);
            flow.deadline = 120ms;
            flow.min_period = period;
            flow.priority = static_cast<std::uint8_t>(1 + i % 2);
        }
        sink.set_directory(directory_of(flows));
    }

    [[nodiscard]] Message reading(std::size_t flow) const {
        Message message =
            make_message(Kind::reading, flows[flow], serials[flow], numbered(serials[flow]), now + 90ms, key);
        message.brief = true;
        message.serial %= serial_page;
        return message;
    }

    /// Over the air. Returns how many readings the gateway handed on.
    std::size_t deliver(const DataFrame& sent) {
        FrameBody body;
        HopHeader header;
        encode(header, sent, now, body);
        DataFrame data;
        EXPECT_TRUE(decode(view(body), now, header, data));
        MessageList& got = data.list;
        log.arrivals.clear();
        const std::optional<Objection> told = objections.load(now, 0, relay);
        objections.part_tags(now, 0, relay, got);
        for (const Message& message : got.messages) sink.on_message(now, message);
        objections.look_for_blame(now, relay, got);
        for (const Arrival& arrival : log.arrivals) EXPECT_EQ(arrival.payload, numbered(arrival.serial));
        for (const Message& message : sent.list.messages) merging.on_taken(now, gateway_address, message);
        if (told && !std::exchange(loses_ack, false)) merging.on_objection(now, *told);
        return log.arrivals.size();
    }

    /// Sends the next reading of each flow, in as many frames as that takes. Returns how many were handed on.
    std::size_t round() {
        now += period;
        frames = 0;
        std::size_t taken = 0;
        for (std::size_t flow = 0; flow < flow_count; ++frames) {
            DataFrame frame{.list = {.last_hop = true}};
            Packer packer(frame, max_body_bytes);
            for (; flow < flow_count; ++flow) {
                ++serials[flow];
                Message message = reading(flow);
                if (altered == flow) message.payload[0] ^= 1;
                message.merged = merging.allows(now, gateway_address, message);
                if (packer.add(message)) continue;
                --serials[flow];
                break;
            }
            packer.part_tags_if_room();
            taken += deliver(frame);
        }
        return taken;
    }

    /// How many readings are lost in this time, besides those that are altered.
    std::size_t spoilt_in(Duration time) {
        std::size_t spoilt = 0;
        for (const Instant end = now + time; now < end;) spoilt += flow_count - (altered ? 1 : 0) - round();
        return spoilt;
    }

    [[nodiscard]] DataFrame merged(std::initializer_list<Message> messages) const {
        DataFrame frame{.list = {.messages = messages, .last_hop = true}};
        for (Message& message : frame.list.messages) message.merged = true;
        return frame;
    }

    Instant now = start;
    std::vector<FlowSpec> flows;
    std::array<Serial, flow_count> serials{};
    std::optional<std::size_t> altered;
    bool loses_ack = false;
    int frames = 0;
    MessageKey key{keys_of(device_address).device};
    Merging merging;
    GatewayLog log;
    Drops drops;
    Sink sink{plant_key, log, drops};
    Objections objections{sink, drops};
};

TEST_F(MergedTags, LetThirteenReadingsShareAFrameOnceTheGatewayHasHadOneOfEachFlow) {
    EXPECT_EQ(round(), flow_count);
    EXPECT_EQ(frames, 2);
    for (int i = 0; i < 100; ++i) {
        ASSERT_EQ(round(), flow_count);
        ASSERT_EQ(frames, 1);
    }
    EXPECT_EQ(log.arrivals.back().serial, 101);
}

TEST_F(MergedTags, AreNotUsedWhereThereIsRoomForSingleOnes) {
    DataFrame frame = merged({reading(0), reading(1)});
    Packer(frame, bytes_for(encoded_bits(frame))).part_tags_if_room();
    EXPECT_TRUE(std::ranges::all_of(frame.list.messages, &Message::merged));
    Packer(frame, max_body_bytes).part_tags_if_room();
    EXPECT_TRUE(std::ranges::none_of(frame.list.messages, &Message::merged));
}

TEST_F(MergedTags, FitNoFrameInWhichAReadingWasChanged) {
    std::vector<Message> changed(4, reading(1));
    changed[0].payload[4] ^= 1;
    changed[1].serial = 1;
    changed[2].flow = flows[2].id;
    changed[3].flow = FlowId{60'000};
    for (const Message& message : changed) EXPECT_EQ(deliver(merged({reading(0), message})), 0);
    EXPECT_EQ(deliver(merged({reading(0), reading(1)})), 2);
}

TEST_F(MergedTags, CoverHeartbeatsToo) {
    const Message heartbeat = make_message(Kind::proof, flows[1], 40, encode(ProofBody{}), now + notice_life, key);
    Message changed = heartbeat;
    changed.payload[0] ^= 1;
    EXPECT_EQ(deliver(merged({reading(0), changed})), 0);
    EXPECT_TRUE(log.proofs.empty());
    EXPECT_EQ(deliver(merged({reading(0), heartbeat})), 1);
    EXPECT_EQ(log.proofs.at(0).next_serial, 40);
}

TEST_F(MergedTags, AreNotTriedForReadingsOnTheStrengthOfAHeartbeat) {
    const Message heartbeat = make_message(Kind::proof, flows[0], 40, encode(ProofBody{}), now + notice_life, key);
    merging.on_taken(now, gateway_address, heartbeat);
    EXPECT_TRUE(merging.allows(now, gateway_address, heartbeat));
    EXPECT_FALSE(
        merging.allows(now, gateway_address, make_message(Kind::reading, flows[0], 40, numbered(1), now, key)));
}

TEST_F(MergedTags, DoNotLetTwoCopiesOfAForgeryCancel) {
    Message forged = reading(1);
    forged.payload[0] ^= 1;
    Message whole = forged;
    whole.brief = false;
    EXPECT_EQ(deliver(merged({reading(0), forged, forged})), 0);
    EXPECT_EQ(deliver(merged({reading(0), forged, whole})), 0);
}

TEST_F(MergedTags, LeaveOutASecondCopyOfATrueReading) {
    DataFrame frame = merged({reading(0), reading(1)});
    ASSERT_TRUE(Packer(frame, max_body_bytes).add(Message(frame.list.messages[1])));
    EXPECT_EQ(deliver(frame), 3);
}

TEST_F(MergedTags, GetOneGuessAtASerial) {
    const Serial latest = 1000;
    int fitting = 0;
    for (serials[0] = latest - 200; serials[0] < latest + 200; ++serials[0]) {
        sink.learn_serial(flows[0].id, latest);
        fitting += serials[0] % serial_page == 5 && sink.expected_tag(reading(0)) == reading(0).tag ? 1 : 0;
    }
    EXPECT_EQ(fitting, 1);
}

TEST_F(MergedTags, GetNoGuessForAFlowWhoseLastReadingWasRefused) {
    Message noise = reading(0);
    noise.tag ^= 1;
    sink.on_message(now, noise);
    EXPECT_FALSE(sink.expected_tag(reading(0)));
    sink.on_message(now, reading(0));
    EXPECT_EQ(sink.expected_tag(reading(0)), reading(0).tag);
}

TEST_F(MergedTags, AreNotTriedForAFlowThatHasSkippedOrPausedOrGoesToAnotherGateway) {
    spoilt_in(1s);
    serials[0] += 1;
    EXPECT_TRUE(merging.allows(now, gateway_address, reading(0)));
    EXPECT_FALSE(merging.allows(now, Address{77}, reading(0)));
    EXPECT_FALSE(merging.allows(now + 5s, gateway_address, reading(0)));
    for (Serial skipped = 1; skipped < serial_page; ++skipped) {
        serials[0] += skipped;
        EXPECT_EQ(spoilt_in(1s), 0) << skipped;
    }
}

TEST_F(MergedTags, SpoilFewFramesInAnHourOfOneBadFlow) {
    spoilt_in(1s);
    altered = 5;
    EXPECT_LE(spoilt_in(5s), 2 * flow_count);
    Message other = reading(4);
    ++other.serial;
    EXPECT_TRUE(merging.allows(now, gateway_address, other));
    // It is tried again after 10, 40, 160, 640 and 2,560 s.
    EXPECT_LE(spoilt_in(1h), 5 * 2 * flow_count);
}

TEST_F(MergedTags, AreObjectedToAgainIfTheAcknowledgementIsLost) {
    spoilt_in(1s);
    altered = 5;
    loses_ack = true;
    EXPECT_LE(spoilt_in(5s), 3 * flow_count);
}

TEST_F(MergedTags, SpoilLessAndLessIfARelayAltersAnyFlowNowAndThen) {
    std::size_t spoilt = 0;
    for (std::size_t second = 0; second < 600; ++second) {
        altered = second % flow_count;
        spoilt += spoilt_in(period);
        altered.reset();
        spoilt += spoilt_in(1s - period);
    }
    EXPECT_LT(spoilt, 600 * 20 * flow_count / 200);
}

}  // namespace
}  // namespace punctual::mesh::merged_tags_test

#include "punctual/mesh/ends/sink.hpp"

#include <gmock/gmock.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/serial_window.hpp"
#include "punctual/mesh/frame/proof_body.hpp"
#include "punctual/mesh/frame/receipts.hpp"

namespace punctual::mesh {
namespace {

class Sinks : public testing::Test {
protected:
    Sinks() { sink.set_directory(directory_of({sensor_flow, valve_flow})); }

    /// As it comes off the air, having set out at `start`.
    [[nodiscard]] Message sent(Kind kind, Serial serial, const Payload& payload = numbered(1)) const {
        Message message = make_message(kind, flow, serial, payload, start + life_of(kind, flow), key);
        message.serial %= serial_block;
        return message;
    }

    [[nodiscard]] Message brief(Serial serial) const {
        Message message = sent(Kind::reading, serial);
        message.brief = true;
        message.serial %= serial_page;
        return message;
    }

    /// The serial that it was handed on with.
    std::optional<Serial> take(const Message& message) {
        log.arrivals.clear();
        sink.on_message(start + 20ms, message);
        return log.arrivals.empty() ? std::nullopt : std::optional(log.arrivals[0].serial);
    }

    FlowSpec flow = sensor_flow;
    MessageKey key{keys_of(device_address).device};
    GatewayLog log;
    Drops drops;
    Sink sink{plant_key, log, drops};
};

TEST_F(Sinks, RestoreWholeSerialsAcrossBlocksAndTellOfEachNewOne) {
    for (const Serial serial : {2 * serial_block - 2, 2 * serial_block, 2 * serial_block - 1, 5 * serial_block + 3}) {
        EXPECT_EQ(take(sent(Kind::reading, serial)), serial);
    }
    EXPECT_THAT(log.serial_news, testing::ElementsAre(2 * serial_block - 2, 2 * serial_block, 5 * serial_block + 3));
}

TEST_F(Sinks, TellOfASensorsSerialsOftenEnoughForAnotherGatewayToTakeOver) {
    GatewayLog other_log;
    Sink other(plant_key, other_log, drops);
    other.set_directory(directory_of({flow}));
    for (Serial serial = 0; serial < 1000; ++serial) take(brief(serial));
    EXPECT_EQ(log.serial_news.size(), 1000 / serial_stride);
    other.learn_serial(flow.id, log.serial_news.back());
    other.on_message(start, brief(1080));
    ASSERT_EQ(other_log.arrivals.size(), 1);
    EXPECT_EQ(other_log.arrivals[0].serial, 1080);
}

TEST_F(Sinks, LearnAFarBlockFromAReportOrFromAnotherGateway) {
    const Serial far = 1000 * serial_block;
    EXPECT_FALSE(take(sent(Kind::reading, far)));
    take(sent(Kind::proof, far, encode(ProofBody{.report = ProofBody::Report{.next_serial = far}})));
    EXPECT_EQ(take(sent(Kind::reading, far)), far);
    sink.learn_serial(flow.id, 2 * far);
    sink.set_directory(directory_of({flow}));
    EXPECT_EQ(take(sent(Kind::reading, 2 * far + 1)), 2 * far + 1);
}

TEST_F(Sinks, FindABriefReadingsSerialOutOfOrderAndAfterAnAbsence) {
    sink.learn_serial(flow.id, 2 * serial_block - 200);
    for (const Serial back : {197, 196, 191, 193, 76, 88, 1}) {
        EXPECT_EQ(take(brief(2 * serial_block - back)), 2 * serial_block - back);
    }
    EXPECT_EQ(take(brief(2 * serial_block)), 2 * serial_block);
}

TEST_F(Sinks, RefuseBriefReadingsFarAheadUntilOneHasMoreOfItsSerial) {
    for (Serial serial = 5000; serial < 5100; ++serial) EXPECT_FALSE(take(brief(serial)));
    EXPECT_EQ(take(sent(Kind::vital_reading, 5100)), 5100);
    EXPECT_EQ(take(brief(5101)), 5101);
}

TEST_F(Sinks, GiveATrueReadingItsOwnSerialOrNoneWhateverTheyKnow) {
    Random random(1, 0);
    for (int i = 0; i < 20'000; ++i) {
        const Serial own = random.bits() >> (29 + i % 35);
        const Message message = i % 2 == 0 ? brief(own) : sent(Kind::reading, own);
        const Contents contents = key.open(message, flow);
        const auto found_with = [&](Serial latest) {
            SerialWindow window;
            window.learn(latest);
            return window.find(message, contents, flow, start);
        };
        EXPECT_EQ(found_with(own), own);
        // The second belief is the nearest to have the same trace.
        for (const Serial latest : {random.bits() % (2 * own + 1), own + Contents::traces})
            EXPECT_EQ(found_with(latest).value_or(own), own);
    }
}

// A forgery deciphers to a random trace, so its chance is the number of traces that would do.
TEST(SerialWindow, GivesAForgerEightTries) {
    FlowSpec flow = sensor_flow;
    flow.min_period = 50ms;
    SerialWindow window;
    window.learn(9 * serial_block + 77);
    window.on_heard(window.latest(), start);
    for (const Duration silence : {0s, 10s, 1000s}) {
        for (const Message& forged :
             {Message{.brief = true, .serial = 3}, Message{.serial = 999}, Message{.kind = Kind::proof, .serial = 0}}) {
            int accepted = 0;
            for (std::uint32_t trace = 0; trace < 1'000'000; ++trace) {
                for (const Serial base : {Serial{0}, Contents::traces})
                    accepted +=
                        window.find(forged, {static_cast<std::uint32_t>(base + trace)}, flow, start + silence) ? 1 : 0;
            }
            EXPECT_EQ(accepted, 8);
        }
    }
}

TEST(SerialWindow, ExpectsWhatAFlowWouldHaveReachedAtEitherPace) {
    FlowSpec flow = sensor_flow;
    flow.min_period = 50ms;
    SerialWindow window;
    window.on_heard(0, start);
    const auto takes = [&](std::uint32_t serial) {
        return window.find({.brief = true, .serial = serial % serial_page}, {serial}, flow, start + 1000s) == serial;
    };
    for (const std::uint32_t serial : {1, 50, 3990, 4010, 19'990, 20'010}) EXPECT_TRUE(takes(serial)) << serial;
    EXPECT_FALSE(takes(10'000));
}

TEST_F(Sinks, TakeNoLuckyFitFromADeviceWhoseMessagesAreNoise) {
    Message noise = brief(1);
    noise.tag ^= 1;
    for (Serial serial = 1; serial < 4; ++serial) {
        for (int i = 0; i < KeyDoubt::longest_run; ++i) take(noise);
        take(sent(Kind::proof, serial, encode(ProofBody{})));
        EXPECT_FALSE(take(brief(serial)));
    }
    EXPECT_EQ(take(brief(4)), 4);
}

TEST_F(Sinks, WorkOutWhenAReadingWasSentAtAnyDeadline) {
    for (const Duration deadline : {30ms, 4000ms, 60'000ms}) {
        flow.deadline = deadline;
        sink.set_directory(directory_of({flow}));
        ASSERT_TRUE(take(sent(Kind::spare_reading, 1)));
        EXPECT_EQ(log.arrivals[0].sent_after, start);
        EXPECT_FALSE(log.arrivals[0].fits);
    }
}

TEST_F(Sinks, TakeALateReadingAsAProofOnly) {
    EXPECT_FALSE(take(sent(Kind::late_reading, 7)));
    ASSERT_EQ(log.proofs.size(), 2);
    EXPECT_EQ(log.proofs[0].next_serial, 7);
    EXPECT_EQ(log.proofs[1].next_serial, 8);
    for (const Proof& proof : log.proofs) EXPECT_EQ(proof.sent_after, start);
}

TEST_F(Sinks, RefuseWhatARelayHasChanged) {
    std::vector<Message> changed(5, sent(Kind::reading, 7));
    changed[0].payload[4] ^= 1;
    changed[1].payload.push_back(0);
    changed[2].serial = 8;
    changed[3].flow = FlowId{60'000};
    changed[4].kind = Kind::receipt;
    flow = valve_flow;
    // A command must not pass for its own receipt.
    changed.emplace_back(sent(Kind::command, 7)).kind = Kind::receipt;
    for (const Message& message : changed) EXPECT_FALSE(take(message));
    EXPECT_EQ(drops.count(DropReason::bad_tag), changed.size());
    EXPECT_EQ(take(sent(Kind::receipt, 7)), 7);
}

TEST_F(Sinks, DoNotTakeABundleForOneReceiptOrOneReceiptForABundle) {
    const auto bytes = [](const Payload& payload) { return PayloadBytes(payload.begin(), payload.end()); };
    const Receipts receipts{{7, bytes(numbered(7)), start}, {8, bytes(numbered(8)), start}};
    Message bundle = to_message(receipts, valve_flow, key);
    EXPECT_EQ(take(bundle), 7);
    bundle.bundled = false;
    EXPECT_FALSE(take(bundle));
    Message single = to_message({{8, bytes(bundle.payload), start}}, valve_flow, key);
    single.bundled = true;
    EXPECT_FALSE(take(single));
}

TEST_F(Sinks, TellBareReceiptsFromWholeOnesOfEverySize) {
    Serial serial = 0;
    for (const bool is_bare : {false, true}) {
        for (std::size_t bytes = min_payload_bytes; bytes <= max_payload_bytes; ++bytes) {
            for (std::size_t count = 1; count <= (is_bare ? most_bundled : most_bundled_of(bytes)); ++count) {
                Receipts receipts;
                log.arrivals.clear();
                while (receipts.size() < count) {
                    const PayloadBytes payload(bytes, static_cast<std::uint8_t>(++serial));
                    if (is_bare) log.commands[{valve_flow.id, serial}] = Payload(payload.begin(), payload.end());
                    receipts.push_back({.serial = serial, .payload = payload, .at = start, .is_bare = is_bare});
                }
                Message message = to_message(receipts, valve_flow, key);
                EXPECT_EQ(message.payload.size() == count + 1, is_bare);
                message.serial %= serial_block;
                ASSERT_TRUE(sink.on_message(start + 1ms, message));
                ASSERT_EQ(log.arrivals.size(), count);
                for (std::size_t place = 0; place < count; ++place) {
                    EXPECT_EQ(log.arrivals[place].serial, receipts[place].serial);
                    EXPECT_EQ(log.arrivals[place].payload, receipts[place].payload);
                }
            }
        }
    }
}

TEST_F(Sinks, RefuseADeviceWithAnotherDeadlineOrAReplacedKey) {
    flow.deadline *= 2;
    EXPECT_FALSE(take(sent(Kind::reading, 1)));
    sink.set_directory(directory_of({flow}));
    EXPECT_TRUE(take(sent(Kind::reading, 1)));
    sink.set_directory(directory_of({flow}, 1));
    EXPECT_FALSE(take(sent(Kind::reading, 2)));
}

}  // namespace
}  // namespace punctual::mesh

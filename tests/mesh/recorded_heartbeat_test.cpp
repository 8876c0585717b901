// Whoever has the hop key can give a message any age. See journal/attacks-on-the-air.md.
#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/sink.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

class RecordedHeartbeat : public testing::Test {
protected:
    [[nodiscard]] Message heartbeat(const FlowSpec& flow, Instant sent) const {
        const Payload payload = encode(ProofBody{.beat = occasions.beat_at(sent)}, 7);
        return make_message(Kind::proof, flow, 7, payload, sent + notice_life,
                            MessageKey(keys_of(device_address).device), false, false,
                            occasions.of_proof(view(payload), sent + notice_life));
    }

    Occasions occasions{ClockMapping{}, 4};
    GatewayLog log;
    Drops drops;
    Sink sink{plant_key, log, drops, {}, [this] { return occasions; }};
};

TEST_F(RecordedHeartbeat, IsNoSignOfLifeLater) {
    for (const FlowSpec& flow : {sensor_flow, valve_flow}) {
        sink.set_directory(directory_of({flow}));
        Message recorded = heartbeat(flow, start);
        ASSERT_TRUE(sink.on_message(start, recorded));
        for (Duration later = Occasions::most_gain; later < 2h; later += later / 20) {
            recorded.expires = start + later + notice_life;
            EXPECT_NE(sink.expected_tag(recorded), recorded.tag);
            EXPECT_FALSE(sink.on_message(start + later, recorded));
        }
        EXPECT_LE(log.proofs.back().sent_after, start);
    }
}

TEST_F(RecordedHeartbeat, IsNoneAtTheSameTimeOfAnotherEpoch) {
    sink.set_directory(directory_of({sensor_flow}));
    const Message recorded = heartbeat(sensor_flow, start);
    occasions.epoch = 0x12345678;
    EXPECT_FALSE(sink.on_message(start, recorded));
}

TEST_F(RecordedHeartbeat, ATrueOneFitsAtTheFirstGuessHoweverMuchTheHopsHaveAgedIt) {
    sink.set_directory(directory_of({sensor_flow}));
    for (Instant sent = start; sent < start + 3s; sent += 7ms) {
        for (const Duration error :
             std::vector<Duration>{-Occasions::slack, 0ms, 700ms, notice_life + Occasions::slack}) {
            Message aged = heartbeat(sensor_flow, sent);
            aged.expires -= error;
            ASSERT_EQ(sink.expected_tag(aged), aged.tag);
            ASSERT_TRUE(sink.on_message(sent, aged));
        }
    }
}

class RecordedReading : public RecordedHeartbeat {
protected:
    bool passes_for_new(Instant now, Kind kind, Serial serial) {
        const FlowSpec& flow = kind == Kind::receipt ? valve_flow : sensor_flow;
        sink.set_directory(directory_of({sensor_flow, valve_flow}));
        return sink.on_message(now, make_message(kind, flow, serial, numbered(1), now + life_of(kind, flow),
                                                 MessageKey(keys_of(device_address).device)));
    }
};

TEST_F(RecordedReading, IsNoSignOfLifeEitherAndNorIsAReceipt) {
    for (const Kind kind : {Kind::reading, Kind::receipt}) ASSERT_TRUE(passes_for_new(start, kind, 20));
    for (const Kind kind : {Kind::reading, Kind::late_reading, Kind::receipt}) {
        for (const Serial serial : {19, 20}) EXPECT_FALSE(passes_for_new(start + 1s, kind, serial));
    }
}

TEST_F(RecordedReading, IsNotSuspectedOnceAHeartbeatHasShownThatTheSerialsHaveGoneBack) {
    ASSERT_TRUE(passes_for_new(start, Kind::reading, 20));
    ASSERT_TRUE(sink.on_message(start + 1s, heartbeat(sensor_flow, start + 1s)));
    EXPECT_TRUE(passes_for_new(start + 2s, Kind::reading, 7));
}

TEST_F(RecordedReading, KnownIssuePassesOnceAtAGatewayThatHasHadNoLaterOne) {
    sink.learn_serial(sensor_flow.id, 32);
    const bool passes = passes_for_new(start + 1h, Kind::reading, 20);
    EXPECT_FALSE(passes_for_new(start + 2h, Kind::reading, 20));
    expect_known_issue(passes, {.right = false, .at_worst = true});
}

}  // namespace
}  // namespace punctual::mesh

// Whoever has the hop key can give a message any age. See journal/attacks-on-the-air.md.
#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/sink.hpp"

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

}  // namespace
}  // namespace punctual::mesh

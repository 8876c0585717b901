// A heartbeat's tag covers no time, so whoever has the hop key can date it anew. See
// journal/review-of-the-planned-link-layer.md.
#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/sink.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

TEST(RecordedHeartbeat, KnownIssueIsASignOfLifeAnHourLater) {
    for (const FlowSpec& flow : {sensor_flow, valve_flow}) {
        GatewayLog log;
        Drops drops;
        Sink sink(plant_key, log, drops);
        sink.set_directory(directory_of({flow}));
        const MessageKey key(keys_of(device_address).device);
        Message heartbeat = make_message(Kind::proof, flow, 7, encode(ProofBody{}, 7), start + notice_life, key);
        ASSERT_TRUE(sink.on_message(start, heartbeat));
        heartbeat.expires += 1h;
        sink.on_message(start + 1h, heartbeat);
        expect_known_issue(log.proofs.back().sent_after,
                           {.right = testing::Le(start), .at_worst = testing::Le(start + 1h)});
    }
}

}  // namespace
}  // namespace punctual::mesh

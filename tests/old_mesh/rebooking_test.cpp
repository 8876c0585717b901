#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/admission/gate.hpp"
#include "punctual/mesh/old/admission/standing.hpp"

namespace punctual::mesh::old {
namespace {

/// A relay of five fast flows, and the level that it tells.
class Rebooking : public testing::Test {
protected:
    double level_after(Duration time, double capacity, Late late, int spare_flows = 0) {
        RouterState state{};
        for (const Instant end = now + time; now < end; now += 50ms) {
            for (int flow = 0; flow < 5 + spare_flows; ++flow) {
                const Kind kind = flow < 5 ? Kind::reading : Kind::spare_reading;
                relay.on_message(now, {.kind = kind, .priority = 1, .flow = static_cast<FlowId>(flow), .expires = now});
            }
            relay.on_late(late);
            relay.set_outlet({.capacity = capacity}, false);
            parent.heard_at = now;
            relay.advertise(now, &parent, state);
        }
        return state[2];
    }

    Instant now = start;
    Gate relay;
    Neighbour parent{.link = LinkEstimate(start, 30)};
};

TEST_F(Rebooking, EndsTheSheddingThatTheWantOfAnAppointmentBegan) {
    ASSERT_GT(level_after(2s, 0, {.promised = 2}), spare_band.to);
    EXPECT_EQ(level_after(100ms, 1, {}), 0);
}

TEST_F(Rebooking, OneSpareFlowIsNotShedForItsOwnLatenessBehindAnAppointmentButACrowdOfThemIs) {
    EXPECT_EQ(level_after(5s, 1, {.spare = 1}, 1), 0);
    EXPECT_GT(level_after(5s, 1, {.spare = 3}, 6), spare_band.from);
}

}  // namespace
}  // namespace punctual::mesh::old

#include <gtest/gtest.h>

#include "old_mesh/rig.hpp"

namespace punctual::mesh::old {
namespace {

/// A heavy sensor offers four readings just before an admitted one of its priority offers one.
class HeavyNeighbour : public testing::Test, protected Rig {
protected:
    FlowId last_to_arrive(FlowState heavy_state) {
        heavy.id = FlowId{9};
        heavy.period = heavy.min_period = 50ms;
        heavy.payload_bytes = max_payload_bytes;
        open(sensor_flow);
        open(heavy);
        root->set_grant({sensor_flow.id, FlowState::admitted});
        root->set_grant({heavy.id, heavy_state});
        run_for(20s);
        for (int i = 0; i < 4; ++i) device->send(now, heavy.id, Payload(max_payload_bytes));
        run_for(1ms);
        device->send(now, sensor_flow.id, Payload(max_payload_bytes));
        run_for(1s);
        EXPECT_EQ(gateway.arrivals.size(), 5);
        return gateway.arrivals.at(4).flow;
    }

    FlowSpec heavy = sensor_flow;
};

TEST_F(HeavyNeighbour, OnTrialGivesWayToAPromiseOfItsOwnPriority) {
    EXPECT_EQ(last_to_arrive(FlowState::pending), heavy.id);
}

TEST_F(HeavyNeighbour, OnceAdmittedKeepsItsTurn) { EXPECT_EQ(last_to_arrive(FlowState::admitted), sensor_flow.id); }

}  // namespace
}  // namespace punctual::mesh::old

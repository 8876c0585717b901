#include <gtest/gtest.h>

#include "old_mesh/rig.hpp"

namespace punctual::mesh::old {
namespace {

/// On an idle link, a burst of commands with seconds to spare follows one of priority 0.
class BurstOfCommands : public testing::Test, protected Rig {
protected:
    static constexpr std::size_t burst = 24;

    std::size_t delivered_at(std::uint8_t priority) {
        FlowSpec other = valve_flow;
        other.id = FlowId{9};
        other.deadline = 4s;
        other.priority = priority;
        other.payload_bytes = max_payload_bytes;
        open(valve_flow);
        open(other);
        run_for(20s);
        command(valve_flow, 100);
        run_for(valve_flow.deadline);
        commands.clear();
        for (Serial serial = 100; serial < 100 + burst; ++serial)
            root->send_command(now, other.id, serial, Payload(max_payload_bytes), now + other.deadline, {true});
        run_for(other.deadline);
        return commands.size();
    }
};

TEST_F(BurstOfCommands, OfTheSamePriorityArrivesWhole) { EXPECT_EQ(delivered_at(0), burst); }

TEST_F(BurstOfCommands, OfALowerPriorityWaitsForItsRationAndArrivesWhole) { EXPECT_EQ(delivered_at(3), burst); }

}  // namespace
}  // namespace punctual::mesh::old

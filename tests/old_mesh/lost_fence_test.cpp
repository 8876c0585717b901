#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "old_mesh/rig.hpp"
#include "punctual/mesh/frame/message_key.hpp"

namespace punctual::mesh::old {
namespace {

/// As an application may write it, with only the calls that it must have.
struct BareCounter final : BootCounter {
    [[nodiscard]] std::uint64_t read() const override { return 0; }
    void write(std::uint64_t /*value*/) override {}
};

class LostFence : public testing::Test, protected Rig {
protected:
    void issue(Serial serial) {
        relay(make_message(Kind::command, valve_flow, serial, numbered(serial), now + valve_flow.deadline,
                           MessageKey(keys_of(device_address).device)));
    }
};

TEST_F(LostFence, KnownIssueAValveWhoseBootCounterKeepsNoneObeysAReplacedControllerAfterARestart) {
    open(valve_flow);
    run_for(5s);
    issue(5 * serial_block);
    issue(100);
    ASSERT_THAT(commands, testing::ElementsAre(numbered(5 * serial_block)));
    BareCounter bare;
    bare.write_fence(valve_flow.id, device_flash.fences.at(valve_flow.id));
    device_flash.fences[valve_flow.id] = bare.read_fence(valve_flow.id);
    restart_device();
    run_for(5s);
    issue(101);
    run_for(1s);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(commands, testing::Not(testing::Contains(numbered(101)))), "commands");
}

}  // namespace
}  // namespace punctual::mesh::old

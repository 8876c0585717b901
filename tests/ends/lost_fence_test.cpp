// Valves whose flash or whose file is not all that it should be.
#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/core/term.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

/// As an application may write it, with only the calls that it must have.
struct BareCounter final : BootCounter {
    [[nodiscard]] std::uint64_t read() const override { return value; }
    void write(std::uint64_t written) override {
        if (fails) throw std::runtime_error("worn out");
        EXPECT_GT(written, value);
        value = written;
    }
    std::uint64_t value = 100;
    bool fails = false;
};

constexpr Serial of_term(Serial round, Serial count, Serial rank = 0) {
    return first_serial_of(round << rank_bits | rank) + count;
}

class LostFence : public testing::Test, protected Rig {
protected:
    /// Returns whether the valve obeys.
    bool issue(Serial serial, std::string_view flow_name = {}) {
        commands.clear();
        relay(make_message(Kind::command, valve_flow, serial, numbered(serial), now + valve_flow.deadline,
                           MessageKey(keys_of(device_address).device, flow_name)));
        run_for(1s);
        return !commands.empty();
    }
    /// The same, through the gateway.
    bool obeys(Serial serial, bool cut_off) {
        commands.clear();
        root->send_command(now, valve_flow.id, serial, numbered(serial), now + valve_flow.deadline,
                           {.cut_off = cut_off});
        run_for(1s);
        return !commands.empty();
    }
    void restart() {
        restart_device();
        run_for(5s);
    }

    BareCounter bare;
};

TEST_F(LostFence, AValveWhoseBootCounterKeepsNoneOfItsOwnRefusesAReplacedControllerAfterARestart) {
    constexpr Serial replaced = 0xf'fffe;
    device_counter = &bare;
    open(valve_flow);
    restart();
    EXPECT_TRUE(issue(of_term(replaced, 0)));
    EXPECT_TRUE(issue(of_term(replaced + 1, 0)));
    restart();
    EXPECT_FALSE(issue(of_term(replaced, 1)));
    EXPECT_TRUE(issue(of_term(replaced + 1, 1)));
    EXPECT_EQ(bare.count(), 102);
}

TEST_F(LostFence, ACountThatLeavesNoRoomForATermKeepsEveryNewControllerOut) {
    bare.value = std::uint64_t{1} << 30;
    device_counter = &bare;
    open(valve_flow);
    restart();
    EXPECT_FALSE(issue(of_term(1, 0)));
    EXPECT_EQ(bare.count(), (1 << 30) + 1);
}

TEST_F(LostFence, AValveWithAnEmptyOrOldFlashGoesOnOnlyWithAControllerThatHearsEveryGateway) {
    open(valve_flow);
    restart();
    ASSERT_TRUE(obeys(of_term(1, 0), false));
    const Flash from_before_the_replaced = device_flash;
    ASSERT_TRUE(obeys(of_term(2, 0), false));
    Serial count = 0;
    for (const Flash& flash : {Flash{}, from_before_the_replaced, device_flash}) {
        ASSERT_TRUE(obeys(of_term(3, ++count), false));
        device_flash = flash;
        restart();
        EXPECT_FALSE(obeys(of_term(2, ++count), true));
        EXPECT_TRUE(obeys(of_term(3, ++count), false));
        EXPECT_TRUE(obeys(of_term(3, ++count), true));
    }
}

TEST_F(LostFence, AValveThatRestartsEndsTheTermOfAControllerThatIsCutOffAndObeysItsNext) {
    open(valve_flow);
    for (BootCounter* counter : std::array<BootCounter*, 2>{&device_flash, &bare}) {
        device_counter = counter;
        restart();
        ASSERT_TRUE(obeys(of_term(2, 0), false));
        restart();
        EXPECT_FALSE(obeys(of_term(1, 1), true));
        EXPECT_FALSE(obeys(of_term(2, 1), true));
        EXPECT_EQ(gateway.proofs.back().next_serial, of_term(2, 0, 1));
        EXPECT_TRUE(obeys(of_term(3, 0), false));  // A term's first command is never marked.
        EXPECT_TRUE(obeys(of_term(3, 1), true));
    }
}

using RivalTerms = LostFence;

TEST_F(RivalTerms, AValveObeysOnlyTheFirstOfARoundThatReachesIt) {
    open(valve_flow);
    restart();
    root->send_command(now, valve_flow.id, of_term(1, 0, 5), numbered(0), now + valve_flow.deadline, {});
    run_for(valve_flow.period);
    ASSERT_EQ(commands.size(), 1);
    EXPECT_FALSE(obeys(of_term(1, 0, 9), false));
    EXPECT_TRUE(obeys(of_term(1, 1, 5), false));
    EXPECT_TRUE(obeys(of_term(2, 0), false));
}

// A controller of 0.3.0 takes a valve again only once that has shown a serial above its own.
TEST_F(RivalTerms, AValveWhoseControllerIsSilentEndsTheTermThatItRefuses) {
    open(valve_flow);
    restart();
    ASSERT_TRUE(obeys(of_term(1, 0, 5), false));
    run_for(default_watchdog(valve_flow));
    EXPECT_FALSE(obeys(of_term(1, 0, 9), false));
    EXPECT_EQ(gateway.proofs.back().next_serial, of_term(1, 0, 10));
}

using SwappedFlows = LostFence;

TEST_F(SwappedFlows, AValveTakesNoCommandOfAnotherFlowThatHasItsNumber) {
    flow_name_at_device = "PV-1.A";
    open(valve_flow);
    restart();
    EXPECT_FALSE(issue(1, "PV-1.B"));
    EXPECT_TRUE(issue(2, "PV-1.A"));
}

}  // namespace
}  // namespace punctual::mesh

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

constexpr Serial of_term(Term term, Serial count) { return first_serial_of(term) + count; }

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
    constexpr Term replaced = last_term - 1;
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

TEST_F(LostFence, AValveWithAnEmptyOrOldFlashGoesOnOnlyWithAControllerThatHasAMajority) {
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

TEST_F(LostFence, AValveThatRestartsObeysItsControllerAgainOnceThatHasAMajority) {
    open(valve_flow);
    for (BootCounter* counter : std::array<BootCounter*, 2>{&device_flash, &bare}) {
        device_counter = counter;
        restart();
        ASSERT_TRUE(obeys(of_term(2, 0), false));
        restart();
        EXPECT_FALSE(obeys(of_term(1, 1), true));
        EXPECT_FALSE(obeys(of_term(2, 1), true));
        EXPECT_TRUE(obeys(of_term(2, 2), false));
        EXPECT_TRUE(obeys(of_term(2, 3), true));
    }
}

// Earlier releases numbered a command with a round of 20 bits, a rank of 16 and a count of 28.
TEST_F(LostFence, AValveWithTheFenceOfAnEarlierReleaseObeysTheFirstNewTermAndNoOldOne) {
    constexpr Serial old = (Serial{37} << 16 | 0x7abc) << 28;
    open(valve_flow);
    for (BootCounter* counter : std::array<BootCounter*, 2>{&device_flash, &bare}) {
        device_counter = counter;
        restart();
        ASSERT_TRUE(obeys(old, false));
        restart();
        EXPECT_TRUE(obeys(of_term(term_of(old) + 1, 0), false));
        EXPECT_FALSE(obeys(old + 1, false));
    }
}

using Takeover = LostFence;

TEST_F(Takeover, LosesNoReceiptThatWasOnItsWay) {
    open(valve_flow);
    restart();
    ASSERT_TRUE(obeys(of_term(1, 0), false));
    gateway.arrivals.clear();
    for (const Serial serial : {of_term(1, 1), of_term(2, 0)}) {
        gateway.commands[{valve_flow.id, serial}] = numbered(serial);
        root->send_command(now, valve_flow.id, serial, numbered(serial), now + valve_flow.deadline, {});
    }
    run_for(1s);
    EXPECT_THAT(gateway.arrivals, testing::Contains(testing::Field(&Arrival::serial, of_term(1, 1))));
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

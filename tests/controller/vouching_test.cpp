#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

class Vouching : public testing::Test, protected Bench, protected ControlListener {
protected:
    bool is_cut_off(Seat& seat) {
        run_for(2s);
        gateways[0].commands.clear();
        command(seat);
        return gateways[0].commands.at(0).handling.cut_off;
    }
    void report_life(std::uint16_t life) {
        tell(wire::Evidence{.proofs = {{.flow = valve, .sent_after = now, .boot = BootReport{.life = life}}}});
        run_for(300ms);
    }
    void on_charge(FlowId /*flow*/, bool in_charge) override { charges.push_back(in_charge); }

    std::vector<bool> charges;
};

// A controller beyond a partition may have taken the valve through a minority of the gateways.
TEST_F(Vouching, ACommandSaysWhetherItsControllerHearsEveryGateway) {
    Seat& seat = add({valve});
    admit(seat, valve);
    EXPECT_FALSE(is_cut_off(seat));
    gateways[1].running = false;
    EXPECT_TRUE(is_cut_off(seat));
    gateways[2].running = false;
    EXPECT_TRUE(is_cut_off(seat));
    gateways[1].running = gateways[2].running = true;
    EXPECT_FALSE(is_cut_off(seat));
}

TEST_F(Vouching, AControllerThatHearsOfARestartWhileAGatewayIsOffTakesTheValveAgainBeforeItsNextCommand) {
    Seat& seat = add({valve});
    report_life(1);
    admit(seat, valve);
    seat.controller.subscribe(*this);
    gateways[1].running = false;
    run_for(2s);
    report_life(1);
    gateways[0].openings.clear();
    report_life(2);
    EXPECT_THAT(charges, testing::ElementsAre(false, true));
    EXPECT_FALSE(gateways[0].openings.at(0).handling.cut_off);
    EXPECT_TRUE(is_cut_off(seat));
}

TEST_F(Vouching, ARestartWhileAllGatewaysRunCostsNothingWhenOneGoesOffLater) {
    Seat& seat = add({valve});
    report_life(1);
    admit(seat, valve);
    seat.controller.subscribe(*this);
    report_life(2);
    gateways[1].running = false;
    EXPECT_FALSE(is_cut_off(seat));
    EXPECT_TRUE(charges.empty());
}

TEST_F(Vouching, AControllerThatNeverHadAReceiptPassesForANewOneOnlyWhileItHearsTheValve) {
    gateways[0].loses_commands = gateways[1].loses_commands = true;
    Seat& seat = add({valve});
    run_for(5s);
    seat.controller.subscribe(*this);
    gateways[1].running = valve_alive = false;
    run_for(1s);
    EXPECT_TRUE(is_cut_off(seat));
    valve_alive = true;
    run_for(60s);
    EXPECT_THAT(charges, testing::ElementsAre(false, true));
    EXPECT_FALSE(is_cut_off(seat));
}

TEST_F(Vouching, ANewControllerNeedsNoMajority) {
    gateways[0].route_cost = 1ms;
    gateways[1].running = gateways[2].running = false;
    Seat& seat = add({valve});
    run_for(5s);
    seat.controller.take_over(valve);
    run_for(1s);
    EXPECT_FALSE(gateways[0].openings.at(0).handling.cut_off);
}

}  // namespace
}  // namespace punctual::controller_test

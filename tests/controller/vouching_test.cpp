#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

// A valve that has restarted obeys only commands that are not `cut_off`.
class Vouching : public testing::Test, protected Bench {
protected:
    bool is_cut_off() {
        run_for(2s);
        gateways[0].commands.clear();
        command(seat);
        return gateways[0].commands.at(0).handling.cut_off;
    }

    Seat& seat = add({valve});
};

TEST_F(Vouching, ACommandSaysWhetherAMajorityHasJustConfirmedItsTerm) {
    admit(seat, valve);
    EXPECT_FALSE(is_cut_off());
    gateways[1].running = false;
    EXPECT_FALSE(is_cut_off());
    gateways[2].running = false;
    EXPECT_TRUE(is_cut_off());
    gateways[1].running = true;
    EXPECT_FALSE(is_cut_off());
}

TEST_F(Vouching, AGatewayThatHasYetToCatchUpConfirmsNothing) {
    admit(seat, valve);
    gateways[1].running = false;
    gateways[2].custody.whole = false;
    EXPECT_TRUE(is_cut_off());
}

}  // namespace
}  // namespace punctual::controller_test

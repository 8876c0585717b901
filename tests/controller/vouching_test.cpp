#include <gtest/gtest.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

class Vouching : public testing::Test, protected Bench {};

TEST_F(Vouching, ACommandSaysWhetherItsControllerHearsAMajority) {
    gateways[0].route_cost = 1ms;
    Seat& seat = add({valve});
    admit(seat, valve);
    const auto is_cut_off = [&] {
        run_for(2s);
        gateways[0].commands.clear();
        command(seat);
        return gateways[0].commands.at(0).handling.cut_off;
    };
    gateways[1].running = false;
    EXPECT_FALSE(is_cut_off());
    gateways[2].running = false;
    EXPECT_TRUE(is_cut_off());
    gateways[1].running = true;
    EXPECT_FALSE(is_cut_off());
}

TEST_F(Vouching, ANewControllerNeedsNoMajority) {
    gateways[0].route_cost = 1ms;
    gateways[1].running = gateways[2].running = false;
    Seat& seat = add({valve});
    run_for(5s);
    seat.controller.take_over(valve);
    run_for(1s);
    command(seat);
    EXPECT_FALSE(gateways[0].commands.at(0).handling.cut_off);
}

}  // namespace
}  // namespace punctual::controller_test

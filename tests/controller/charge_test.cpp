#include "punctual/controller/delivery/charge.hpp"

#include <gtest/gtest.h>

namespace punctual::control {
namespace {

Serial one_command(Charge& charge) {
    charge.take();
    const Serial serial = charge.use_serial();
    charge.release();
    return serial;
}

// As the Modbus server does for a valve that is written to every few seconds.
TEST(Charge, SerialsKeepRisingThoughTheValveIsOpenedForEachCommand) {
    Charge charge(7);
    Serial last = 0;
    for (int command = 0; command < 3'000'000; ++command) {
        const Serial serial = one_command(charge);
        ASSERT_GT(serial, last) << "command " << command;
        last = serial;
    }
}

TEST(Charge, AControllerThatReturnsOutbidsWhoeverCameBetween) {
    Charge first(7);
    Charge second(9);
    second.on_record(Instant{}, one_command(first) + 1);
    const Serial between = one_command(second);
    first.on_record(Instant{}, between + 1);
    EXPECT_GT(one_command(first), between + 1'000'000);
}

}  // namespace
}  // namespace punctual::control

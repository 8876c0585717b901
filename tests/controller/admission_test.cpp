#include "punctual/controller/promise/admission.hpp"

#include <gtest/gtest.h>

namespace punctual::control {
namespace {

// A mark is stated again when the gateway that it blamed is back.
TEST(Admission, BringsACauseUpToDateTwoSecondsAfterTheMarkThoughItWasStatedAgain) {
    const Instant marked{100s};
    Admission admission;
    const auto cause_after = [&](Duration since_mark, Cause trouble) {
        Lookout lookout(marked + since_mark);
        admission.judge(lookout, trouble, lookout.now());
        return admission.cause();
    };
    admission.enter(marked - 10s, FlowState::admitted, Cause::none);
    EXPECT_EQ(cause_after(0s, Cause::device_silent), Cause::device_silent);
    cause_after(300ms, Cause::on_trial);
    admission.enter(marked + 400ms, admission.state(), admission.cause());
    EXPECT_EQ(cause_after(shortest_mark - 1ms, Cause::device_silent), Cause::on_trial);
    EXPECT_EQ(cause_after(shortest_mark, Cause::device_silent), Cause::device_silent);
}

}  // namespace
}  // namespace punctual::control

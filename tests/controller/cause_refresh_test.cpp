#include <gtest/gtest.h>

#include "punctual/controller/promise/admission.hpp"

namespace punctual::control {
namespace {

TEST(CauseRefresh, OnlyALastingTroubleOfThePathTakesThePlaceOfASpentBudget) {
    Admission admission;
    Instant now;
    const auto cause_after = [&](Duration time, Cause trouble) {
        for (const Instant end = now + time; now < end; now += 100ms) {
            Lookout lookout(now);
            admission.judge(lookout, trouble, never);
        }
        return admission.cause();
    };
    admission.enter(now, FlowState::admitted, Cause::none);
    ASSERT_EQ(cause_after(30s, Cause::budget_spent), Cause::budget_spent);
    EXPECT_EQ(cause_after(5s, Cause::busy_relay), Cause::budget_spent);
    EXPECT_EQ(cause_after(1s, Cause::budget_spent), Cause::budget_spent);
    EXPECT_EQ(cause_after(9s, Cause::weak_link), Cause::budget_spent);
    EXPECT_EQ(cause_after(2s, Cause::busy_relay), Cause::busy_relay);
}

}  // namespace
}  // namespace punctual::control

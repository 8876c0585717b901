#include <gtest/gtest.h>

#include "punctual/controller/promise/admission.hpp"

namespace punctual::control {
namespace {

class CauseRefresh : public testing::Test {
protected:
    CauseRefresh() { admission_.enter(now_, FlowState::admitted, Cause::none); }

    Cause cause_after(Duration time, Cause trouble) {
        for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
            Lookout lookout(now_);
            admission_.judge(lookout, trouble, never);
        }
        return admission_.cause();
    }

private:
    Admission admission_;
    Instant now_;
};

TEST_F(CauseRefresh, AChangeOfRouteHidesNoCause) {
    ASSERT_EQ(cause_after(30s, Cause::path_too_slow), Cause::path_too_slow);
    EXPECT_EQ(cause_after(500ms, Cause::no_route), Cause::path_too_slow);
    EXPECT_EQ(cause_after(1s, Cause::path_too_slow), Cause::path_too_slow);
    EXPECT_EQ(cause_after(1200ms, Cause::no_route), Cause::no_route);
}

TEST_F(CauseRefresh, OnlyALastingTroubleOfThePathTakesThePlaceOfASpentBudget) {
    ASSERT_EQ(cause_after(30s, Cause::budget_spent), Cause::budget_spent);
    EXPECT_EQ(cause_after(5s, Cause::busy_relay), Cause::budget_spent);
    EXPECT_EQ(cause_after(1s, Cause::budget_spent), Cause::budget_spent);
    EXPECT_EQ(cause_after(9s, Cause::weak_link), Cause::budget_spent);
    EXPECT_EQ(cause_after(2s, Cause::busy_relay), Cause::busy_relay);
}

}  // namespace
}  // namespace punctual::control

#include "punctual/mesh/forward/window_backoff.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

/// How many of the thousand windows in 10 s a node takes, if one try in `tries_per_success` succeeds.
int windows_taken(const FlowSpec& flow, int tries_per_success, const Hardware& hardware = {}) {
    WindowBackoff backoff{SlotClock(hardware)};
    int tries = 0;
    for (Instant now{}; now < Instant{10s}; now += 10ms) {
        if (now >= backoff.open_at(rank_of(flow, tenure_of(flow), false)))
            backoff.on_try(now, ++tries % tries_per_success == 0);
    }
    return tries;
}

TEST(WindowBackoff, LeavesALossyLinkEveryWindow) { EXPECT_EQ(windows_taken({.priority = 3}, 2), 1000); }

TEST(WindowBackoff, TakesLesserFlowsOutOfAirThatHasCollapsed) {
    EXPECT_LT(windows_taken({.priority = 2}, 6), 50);
    EXPECT_GT(windows_taken({.priority = 2, .loop = 1}, 6), 150);
    EXPECT_LT(windows_taken({.priority = 0}, 6), 200);
}

TEST(WindowBackoff, PausesSoonerOnOneChannel) {
    const auto failures_until_pause = [](const Hardware& hardware) {
        WindowBackoff backoff{SlotClock(hardware)};
        int failures = 0;
        for (; backoff.open_at(0) == Instant::min(); ++failures) backoff.on_try({}, false);
        return failures;
    };
    EXPECT_LT(2 * failures_until_pause({.channels = {15}}), failures_until_pause({}));
}

}  // namespace
}  // namespace punctual::mesh

#include "punctual/mesh/forward/idle_appointments.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::idle_appointments_test {
namespace {

class Lending : public testing::Test {
protected:
    /// Whether a node with one radio lends time after 10 s of such readings.
    bool lends_after(Duration gap, double q, std::int64_t spare_cycles) {
        for (const Instant end = now_ + 10s; now_ < end; now_ += gap)
            idle_.on_promised_reading(now_, q, 1, spare_cycles);
        return idle_.lend(now_, 0);
    }

    IdleAppointments idle_{1};
    Instant now_;
};

TEST_F(Lending, GoesByTheTimeThatReadingsHaveInHandForTheirQ) {
    EXPECT_TRUE(lends_after(30ms, 0.95, 2));
    EXPECT_FALSE(lends_after(30ms, 0.95, 0));
    EXPECT_FALSE(lends_after(30ms, 0.999, 2));
}

TEST_F(Lending, ToALesserValveNeedsMoreTimeInHand) {
    EXPECT_TRUE(lends_after(30ms, 0.95, 2));
    EXPECT_FALSE(idle_.lend(now_, 3));
    EXPECT_TRUE(lends_after(30ms, 0.95, 3));
    EXPECT_TRUE(idle_.lend(now_, 3));
}

TEST_F(Lending, ToALesserValveEndsForACommandWithNoTimeInHand) {
    idle_.on_promised_command(now_, {.priority = 0, .q_class = 2}, 0);
    EXPECT_FALSE(idle_.lend(now_, 3));
    EXPECT_TRUE(idle_.lend(now_, 1));
}

TEST_F(Lending, EndsInAnAlarmHoweverLongTheDeadlines) {
    EXPECT_TRUE(lends_after(30ms, 0.95, 100));
    EXPECT_FALSE(lends_after(2ms, 0.95, 100));
}

TEST_F(Lending, BeginsAgainOnceTightReadingsHaveCeased) {
    EXPECT_FALSE(lends_after(30ms, 0.999, 0));
    EXPECT_TRUE(idle_.lend(now_ + 40s, 0));
}

}  // namespace
}  // namespace punctual::mesh::idle_appointments_test

#include "punctual/mesh/manage/survey_pool.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

constexpr Address near{1};
constexpr Address far{2};
constexpr std::array both{near, far};

/// Two devices have heard each other in an earlier epoch, and one has been surveyed again without hearing the other.
class AnOldSurvey : public testing::Test {
protected:
    AnOldSurvey() {
        pool.add({near, 0, NoiseReport(), {{far}}}, true);
        pool.add({far, 0, NoiseReport(), {{near}}}, true);
        pool.end_epoch();
        pool.on_surveyed(near);
    }

    SurveyPool pool;
};

TEST_F(AnOldSurvey, CountsUntilBothEndsOfALinkHaveBeenSurveyedAgain) {
    EXPECT_EQ(pool.among(both).front().links.size(), 1);
    pool.on_surveyed(far);
    EXPECT_EQ(pool.among(both).front().links.size(), 0);
}

TEST_F(AnOldSurvey, PutsNoDeviceInAPlanThatMayBeGone) {
    const std::vector<RadioReport> reports = pool.among(both, [](Address node) { return node == near; });
    ASSERT_EQ(reports.size(), 1);
    EXPECT_TRUE(reports.front().links.empty());
}

TEST_F(AnOldSurvey, StandsInOnceAndNotForADeviceThatHasMoved) {
    EXPECT_FALSE(pool.take_as_surveyed(far, std::array{LinkReport{Address{3}}}));
    EXPECT_TRUE(pool.take_as_surveyed(far, std::array{LinkReport{near}}));
    EXPECT_FALSE(pool.take_as_surveyed(far, std::array{LinkReport{near}}));
}

}  // namespace
}  // namespace punctual::mesh

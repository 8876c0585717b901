#include "punctual/planner/siting.hpp"

#include <gmock/gmock.h>

namespace punctual::planner {
namespace {

using testing::ElementsAre;

TEST(Siting, RangeFollowsTheDistanceLossAndShrinksWithTheMargin) {
    const RadioSettings radio;
    EXPECT_NEAR(range_m(radio, 0), std::pow(10, (97 - 40) / 35.0), 0.01);
    EXPECT_NEAR(range_m(radio, 2.5), 16.3, 0.1);
}

TEST(Siting, OneChainServesAWholeClusterAndNoneGoesToWhatIsFarOff) {
    const auto repeaters = site_repeaters({{-50, 0}, {0, 0}}, {{70, 5}, {5000, 0}, {60, 0}, {80, 0}}, 25, 20);
    EXPECT_THAT(repeaters, ElementsAre(Position{20, 0}, Position{40, 0}));
}

TEST(Siting, GatewaysGoToTheGreatestNeedFirstAndNotTwiceToOnePlace) {
    const std::vector<Need> needs{{{-200, 0}, 1}, {{300, 0}, 5}, {{1, 0}, 100}};
    EXPECT_THAT(site_gateways({{0, 0}}, needs, 4), ElementsAre(Position{303, 0}, Position{-197, 0}));
}

}  // namespace
}  // namespace punctual::planner

#include "punctual/mesh/manage/passing_losses.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh {
namespace {

constexpr std::uint8_t lossy = 6;
using IsLossy = bool(int hearer, int sender);

/// The delivery with which node 1 counts as hearing node 0, among six nodes that all hear each other.
int excused_delivery(IsLossy* is_lossy) {
    std::vector<RadioReport> survey;
    for (std::uint16_t hearer = 0; hearer < 6; ++hearer) {
        RadioReport& report = survey.emplace_back(RadioReport{Address{hearer}});
        for (std::uint16_t sender = 0; sender < 6; ++sender) {
            const std::uint8_t delivery = is_lossy(hearer, sender) ? lossy : LinkReport::full_delivery;
            if (sender != hearer) report.links.push_back({.from = Address{sender}, .delivery = delivery});
        }
    }
    excuse_absences(survey);
    return survey[1].links[0].delivery;
}

TEST(LossesInASurvey, AreExcusedIfAllHaveMissedOneSender) {
    EXPECT_EQ(excused_delivery([](int /*hearer*/, int sender) { return sender == 0; }), LinkReport::full_delivery);
}

TEST(LossesInASurvey, StandIfOneLinkOrOneHearerHasThem) {
    EXPECT_EQ(excused_delivery([](int hearer, int sender) { return hearer == 1 && sender == 0; }), lossy);
    EXPECT_EQ(excused_delivery([](int hearer, int /*sender*/) { return hearer == 1; }), lossy);
}

TEST(LossesInASurvey, StandIfANodeHasThemInBothDirections) {
    EXPECT_EQ(excused_delivery([](int hearer, int sender) { return hearer == 0 || sender == 0; }), lossy);
}

}  // namespace
}  // namespace punctual::mesh

#include "punctual/mesh/manage/survey_check.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::survey_check_test {
namespace {

constexpr Address gateway{0};
constexpr Address device{1};

class SurveyCheckTest : public testing::Test {
protected:
    SurveyCheckTest() {
        for (const Address node : {gateway, device}) pool.add({node}, true);
    }

    void survey(Address hearer, Address sender, float dbm) {
        HeardLink link{sender};
        link.signal_dbm.values.fill(dbm);
        pool.add({hearer, 0, {}, {to_report(link, hardware)}}, true);
    }

    /// True if they led to a correction.
    bool hear(int beacons, float dbm) {
        bool is_corrected = false;
        for (int count = 0; count < beacons; ++count) {
            for (const RadioReport& report : check.on_sighting({device, 11, dbm})) {
                pool.add(report, true);
                is_corrected = true;
            }
        }
        return is_corrected;
    }

    Hardware hardware;
    SurveyPool pool;
    SurveyCheck check{gateway, hardware, pool};
};

TEST_F(SurveyCheckTest, ThreeStrongBeaconsMendBothDirectionsOnce) {
    survey(gateway, device, -92);
    survey(device, gateway, -92);
    EXPECT_FALSE(hear(2, -70));
    EXPECT_TRUE(hear(1, -70));
    for (const Address node : {gateway, device}) EXPECT_NEAR(pool.links_of(node).front().best_dbm(), -70, 1);
    EXPECT_FALSE(hear(30, -70));
}

TEST_F(SurveyCheckTest, FadesChangeNothing) {
    survey(gateway, device, -80);
    EXPECT_FALSE(hear(30, -74));
    EXPECT_FALSE(hear(30, -86));
}

TEST_F(SurveyCheckTest, OnlyALastingObstacleCounts) {
    survey(gateway, device, -60);
    EXPECT_FALSE(hear(11, -90));
    EXPECT_FALSE(hear(1, -60));
    EXPECT_FALSE(hear(11, -90));
    EXPECT_TRUE(hear(1, -90));
}

TEST_F(SurveyCheckTest, AnUnknownLinkIsAddedUnlessItsBeaconsMayBeLucky) {
    EXPECT_FALSE(hear(30, static_cast<float>(hardware.sensitivity_dbm) + 8));
    EXPECT_TRUE(hear(3, -80));
}

TEST_F(SurveyCheckTest, ALinkThatAFullTableLeftOutIsNoNews) {
    for (std::size_t other = 0; other < hardware.neighbours; ++other)
        survey(gateway, static_cast<Address>(2 + other), -60);
    EXPECT_FALSE(hear(30, -70));
}

}  // namespace
}  // namespace punctual::mesh::survey_check_test

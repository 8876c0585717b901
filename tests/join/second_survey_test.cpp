#include <gtest/gtest.h>

#include "join/rig/rig.hpp"

namespace punctual::mesh {
namespace {

/// All its nodes hear each other well, and the gateway's restart begins a new epoch.
class SecondSurvey : public testing::Test {
protected:
    static Plant room() {
        std::vector<Position> devices(20);
        for (std::size_t place = 0; place < devices.size(); ++place)
            devices[place] = {3, 0.3 * static_cast<double>(place)};
        return plant_of({{0, 0}}, devices);
    }

    void survey_again() {
        rig.power_off(0);
        rig.power_on(0);
        rig.run_for(1s);
        ASSERT_LT(rig.run_until([&] { return rig.shares_one_time() && rig.all_surveyed(); }, 20s), 20s);
    }

    [[nodiscard]] double mean_delivery() const {
        double sum = 0;
        double links = 0;
        for (std::size_t node = 0; node < rig.size(); ++node) {
            const RadioSurvey survey = rig.nodes[node]->joining.survey(rig.local(node)).front();
            for (const HeardLink& link : survey.heard) sum += link.delivery;
            links += static_cast<double>(survey.heard.size());
        }
        return sum / links;
    }

    Rig rig{room()};
};

TEST_F(SecondSurvey, ItsBeaconsDoNotRepeatTheLastEpochsNotice) {
    rig.run_for(1min);
    for (std::size_t device = 1; device < rig.size(); ++device) {
        Parcel notice{.direction = Direction::down, .device = broadcast};
        notice.sealed.resize(SealedNotice::static_capacity);
        notice.useless_at = NetworkTime(61s);
        rig.send(device, notice);
    }
    survey_again();
    EXPECT_GT(mean_delivery(), 0.98);
}

TEST_F(SecondSurvey, ItDoesNotCountTheBeaconsThatTheFirstOneMissed) {
    rig.air.schedule({.at = 500ms, .lasts = 2s, .what = event::Loss{.drop = 1, .devices = {1, 2, 3, 4, 5, 6, 7, 8}}});
    rig.run_for(10s);
    survey_again();
    EXPECT_GT(mean_delivery(), 0.98);
}

}  // namespace
}  // namespace punctual::mesh

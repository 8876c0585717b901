#include "punctual/mesh/join/timetable.hpp"

#include <gtest/gtest.h>

#include <map>

namespace punctual::mesh::timetable_test {
namespace {

constexpr std::uint16_t nodes = 2580;

TEST(Timetables, MoveFewOfALargePlantsNodesInAnyMillisecond) {
    const Timetable timetable({}, plant_size(nodes));
    for (const NetworkTime time : {timetable.survey_end() + 1s, timetable.setup_end() + 10s}) {
        std::map<std::int64_t, int> moves;
        for (std::uint16_t node = 0; node < nodes; ++node) {
            const NetworkTime until = timetable.home({Address{node}}, 1, time).until;
            EXPECT_LT(++moves[until.time_since_epoch() / 1ms], nodes / 50);
        }
    }
}

TEST(Timetables, KeepANodeOnItsChannelUntilItsStayEndsAlsoAcrossTheSetupsEndAndANewBand) {
    const NetworkTime setup_end = Timetable({}, plant_size(nodes)).setup_end();
    const Tuning tuning{1, channel_set(std::vector<Channel>{11, 12, 13, 14}),
                        channel_set(std::vector<Channel>{23, 24, 25, 26}), setup_end + 10s};
    const Timetable timetable({}, plant_size(nodes), tuning);
    for (std::uint16_t node = 0; node < 50; ++node) {
        for (NetworkTime time; time < tuning.from + 10s;) {
            const Timetable::Stay stay = timetable.home({Address{node}}, 1, time);
            ASSERT_GT(stay.until, time);
            ASSERT_EQ(timetable.home({Address{node}}, 1, stay.until - 1us).channel, stay.channel);
            time = stay.until;
        }
    }
}

}  // namespace
}  // namespace punctual::mesh::timetable_test

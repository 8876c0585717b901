#include "punctual/page/alarms.hpp"

#include <gmock/gmock.h>

#include "punctual/page/routes.hpp"
#include "punctual/sim/plant_builder.hpp"

namespace punctual::page {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

Directory ten_sensors() {
    sim::PlantBuilder builder;
    for (int i = 0; i < 10; ++i) builder.add_flow(builder.add_device(Role::sensor, {}), {.period = 1s});
    builder.plant.directory.flows[9].spec.priority = 0;
    return builder.plant.directory;
}

/// Flow n belongs to device n. Devices 3, 2 and 1 form a chain up to 0, and the rest have no known way.
class Alarms : public testing::Test {
protected:
    Alarms() {
        board.advance(TrueTime{99s});
        for (Duration time = 0s; time < 100s; time += 1s) {
            for (const std::uint16_t device : {1, 2, 3}) {
                board.add_path(device, {.at = TrueTime{time}, .via = static_cast<Address>(device - 1)});
            }
        }
    }
    void mark(std::size_t flow, Duration at, std::string_view cause, std::uint16_t blame) {
        board.add_change(flow, report::change_of({{}, TrueTime{at}, "degraded", cause, cause, Address{blame}}));
    }

    Board board{ten_sensors(), 1s, 100};
};

TEST_F(Alarms, OneDeadRelayIsOneAlarmWhateverItsChildrenAreMarkedFor) {
    mark(3, 50500ms, "missing", 3);
    mark(1, 51900ms, "device_silent", 1);
    mark(2, 51900ms, "device_silent", 2);
    mark(3, 70s, "budget_spent", 3);

    const auto alarms = alarms_at(board, 80);
    ASSERT_EQ(alarms.size(), 1U);
    EXPECT_EQ(alarms[0].blame, Address{1});
    EXPECT_EQ(alarms[0].reason, "device_silent");
    EXPECT_EQ(alarms[0].since, TrueTime{51900ms});
    EXPECT_THAT(alarms[0].flows, UnorderedElementsAre(1, 2, 3));
    EXPECT_THAT(alarms_at(board, 49), testing::IsEmpty());
}

TEST_F(Alarms, AnOlderTroubleBelowADeadRelayKeepsItsOwnAlarm) {
    mark(3, 10s, "weak_link", 3);
    mark(1, 50s, "device_silent", 1);
    EXPECT_EQ(alarms_at(board, 60).size(), 2U);
}

TEST_F(Alarms, AFlowThatWasMarkedAlreadyJoinsWhenItFallsSilentToo) {
    mark(3, 10s, "weak_link", 3);
    mark(1, 50s, "device_silent", 1);
    mark(3, 50s, "device_silent", 3);
    const auto alarms = alarms_at(board, 60);
    ASSERT_EQ(alarms.size(), 1U);
    EXPECT_EQ(alarms[0].since, TrueTime{50s});
}

TEST_F(Alarms, ManyLoneDevicesShareOneAndTheMostImportantComesFirst) {
    for (const std::uint16_t device : {4, 5, 6, 7}) mark(device, device * 1s, "weak_link", device);
    mark(9, 7s, "busy_relay", 8);

    EXPECT_EQ(alarms_at(board, 6).size(), 3U);
    const auto alarms = alarms_at(board, 7);
    ASSERT_EQ(alarms.size(), 2U);
    EXPECT_THAT(alarms[0].flows, ElementsAre(9));
    EXPECT_THAT(alarms[1].flows, ElementsAre(4, 5, 6, 7));
    EXPECT_FALSE(alarms[1].blame);
}

TEST_F(Alarms, ReportsThatFormALoopEndTheWayUp) {
    board.add_path(0, {.at = TrueTime{5s}, .via = Address{2}});
    EXPECT_THAT(Routes(board, 5).way_up(Address{3}), ElementsAre(Address{3}, Address{2}, Address{1}, Address{0}));
}

TEST(Board, ForgetsOldStepsButNotTheStateThatStillHolds) {
    Board board(ten_sensors(), 1s, 10);
    board.add_on_time(0, TrueTime{0s}, 5ms);
    board.add_change(0, report::change_of({.at = TrueTime{0s}, .state = "admitted"}));
    board.advance(TrueTime{24h});
    board.add_misses(0, TrueTime{0s}, 1);
    board.add_change(0, report::change_of({.at = TrueTime{24h}, .state = "closed"}));

    EXPECT_EQ(board.last_step() - board.first_step(), 9);
    EXPECT_EQ(board.slot(0, board.last_step()).on_time + board.total(board.last_step()).missed, 0U);
    EXPECT_EQ(board.state(0, board.first_step()).state_text, "admitted");
    EXPECT_EQ(board.changes(0).size(), 2U);
}

TEST_F(Alarms, ALostGatewayKeepsTheFlowsThatBlameItThoughTheirRelayIsSilent) {
    board.add_gateway({.gateway = Address{0}, .at = TrueTime{50s}, .state = "lost"});
    mark(1, 51s, "device_silent", 1);
    mark(2, 51s, "gateway_lost", 0);
    mark(3, 51s, "gateway_lost", 0);
    const auto alarms = alarms_at(board, 60);
    ASSERT_EQ(alarms.size(), 2U);
    EXPECT_THAT(alarms[0].flows, UnorderedElementsAre(2, 3));
}

}  // namespace
}  // namespace punctual::page

#include "punctual/page/notices.hpp"

#include <gmock/gmock.h>

#include "punctual/core/random.hpp"
#include "punctual/sim/plant_builder.hpp"

namespace punctual::page::notices_test {
namespace {

using testing::ElementsAre;

constexpr std::uint16_t flows = 300;

Directory many_sensors() {
    sim::PlantBuilder builder;
    for (int i = 0; i < flows; ++i) builder.add_flow(builder.add_device(Role::sensor, {}), {.period = 1s});
    builder.plant.directory.flows.back().spec.priority = 0;
    builder.add_device(Role::gateway, {});
    return builder.plant.directory;
}

class Upset : public testing::Test {
protected:
    void mark(std::size_t flow, const std::string& cause, std::uint16_t blame) {
        board.add_change(flow, report::change_of({{}, now(), "degraded", cause, cause, Address{blame}}));
    }
    void admit(std::size_t flow) { board.add_change(flow, report::change_of({{}, now(), "admitted"})); }
    void wait(Duration time) {
        for (const TrueTime end = now() + time; now() < end; board.advance(now() + 1s))
            std::ranges::copy(notices.review(board, board.last_step()), std::back_inserter(told));
    }
    [[nodiscard]] TrueTime now() const { return TrueTime{board.last_step() * 1s}; }

    Board board{many_sensors(), 1s, 300};
    Notices notices;
    std::vector<Notice> told;
};

TEST_F(Upset, ThePageHasAtMostTenAlarmsWithEveryFlowInOneAndTheGravestFirst) {
    for (std::uint16_t flow = 0; flow < flows; ++flow) mark(flow, std::to_string(flow % 13), flow % 7);
    const std::vector<Alarm> alarms = fewer(alarms_at(board, 0));
    ASSERT_EQ(alarms.size(), most_alarms);
    std::multiset<std::size_t> shown;
    for (const Alarm& alarm : alarms) shown.insert(alarm.flows.begin(), alarm.flows.end());
    for (std::size_t flow = 0; flow < flows; ++flow) EXPECT_EQ(shown.count(flow), 1U);
    EXPECT_EQ(alarms.front().priority, 0);
    EXPECT_EQ(alarms.front().all_blamed().size(), 7U);
    EXPECT_EQ(alarms.back().cause, "several");
}

TEST_F(Upset, OneCauseIsOneNoticeAndItsEndAnother) {
    for (std::uint16_t flow = 0; flow < flows; ++flow) {
        mark(flow, "shed", flow % 20);
        if (flow == flows / 2) wait(1s);
    }
    wait(2s);
    ASSERT_EQ(told.size(), 1U);
    EXPECT_EQ(told[0].alarm.flows.size(), flows);

    for (std::uint16_t flow = 0; flow < flows; ++flow) mark(flow, "on_trial", flow);
    wait(3s);
    for (std::uint16_t flow = 0; flow < flows; ++flow) admit(flow);
    wait(2 * Notices::calm);
    ASSERT_EQ(told.size(), 2U);
    EXPECT_TRUE(told[1].ends_upset && told[1].alarm.cause.empty());
}

TEST_F(Upset, NineMinutesOfChatterAreTenNoticesThatLeaveNoMarkOut) {
    Random random(1);
    std::set<std::size_t> untold;
    for (; now() < TrueTime{9min}; wait(1s)) {
        admit(random.below(flows));
        const std::size_t flow = board.last_step() / 2;
        mark(flow, std::to_string(random.below(15)), random.below(flows));
        untold.insert(flow);
    }
    wait(2 * Notices::calm);
    EXPECT_EQ(told.size(), most_alarms);
    for (const Notice& notice : told) {
        for (const std::size_t flow : notice.alarm.flows) untold.erase(flow);
    }
    EXPECT_EQ(told.back().passed, untold.size());
}

TEST_F(Upset, AGatewaysLossIsToldAtOnceThoughAnotherUpsetHasUsedItsNotices) {
    for (std::uint16_t flow = 0; flow < 60; ++flow, wait(1s)) mark(flow, std::to_string(flow), flow);
    told.clear();
    board.add_gateway({Address{flows}, now(), "lost", ""});
    wait(3s);
    ASSERT_FALSE(told.empty());
    EXPECT_THAT(told.front().alarm.all_blamed(), ElementsAre(Address{flows}));
}

TEST_F(Upset, FurtherFlowsOfAKnownFaultWaitForTheEnd) {
    for (std::uint16_t flow = 0; flow < 8; ++flow, wait(2s)) mark(flow, "weak_link", 20);
    wait(Notices::calm);
    ASSERT_EQ(told.size(), 2U);
    EXPECT_EQ(told[1].alarm.flows.size(), 8U);
}

TEST_F(Upset, WhatStaysWrongIsToldOnceAndSoIsItsReturn) {
    mark(5, "device_silent", 5);
    wait(5min);
    ASSERT_EQ(told.size(), 1U);
    admit(5);
    wait(2 * Notices::calm);
    ASSERT_EQ(told.size(), 2U);
    EXPECT_TRUE(told[1].alarm.cause.empty());
}

}  // namespace
}  // namespace punctual::page::notices_test

#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/mesh/ends/fail_safe_log.hpp"
#include "punctual/mesh/frame/message_key.hpp"

namespace punctual::mesh {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class FailSafeReports : public testing::Test, protected Rig {
protected:
    FailSafeReports() { open(flow); }

    /// Runs on, with a gateway that stores and confirms each report.
    void store_for(Duration time) {
        for (const Instant end = now + time; now < end; run_for(10ms)) {
            for (const std::vector<FailSafeEvidence>& report : std::exchange(gateway.fail_safe_reports, {})) {
                for (const FailSafeEvidence& action : report) stored.try_emplace(action.id, action);
                root->confirm(now, report.back());
            }
        }
    }
    void obey_and_fail_safe(Serial serial) {
        relay(make_message(Kind::command, flow, serial, numbered(serial), now + life_of(Kind::command, flow),
                           MessageKey(keys_of(device_address).device)));
        run_for(default_watchdog(flow) + 10ms);
    }
    /// The stored actions are the last that the application was given, each with its time.
    void expect_the_last(std::size_t count) {
        ASSERT_THAT(stored, SizeIs(count));
        auto given = fail_safes.end() - static_cast<std::ptrdiff_t>(count);
        for (const auto& [id, action] : stored) {
            EXPECT_GE(*given, action.at);
            EXPECT_LE(*given++, action.at + action.uncertainty);
            EXPECT_LT(action.uncertainty, 30ms);
            EXPECT_EQ(action.payload, numbered(0));
        }
    }

    FlowSpec flow = valve_flow;
    std::map<FailSafeId, FailSafeEvidence> stored;
};

TEST_F(FailSafeReports, TellOfEachActionWithItsPlaceAmongTheSerialsAndThenCostNoAir) {
    store_for(5s);
    obey_and_fail_safe(100);
    store_for(1s);
    expect_the_last(2);
    EXPECT_EQ(stored.begin()->second.next_serial, 0);
    EXPECT_EQ(stored.rbegin()->second.next_serial, 101);
    run_for(5min);
    EXPECT_THAT(gateway.fail_safe_reports, IsEmpty());
}

TEST_F(FailSafeReports, AreRepeatedEverMoreSeldomUntilOneIsConfirmed) {
    run_for(10min);
    EXPECT_THAT(gateway.fail_safe_reports, SizeIs(testing::AllOf(testing::Ge(15), testing::Le(25))));
    store_for(1s);
    expect_the_last(1);
}

TEST_F(FailSafeReports, OfAValveThatWasCutOffForAnHourComeWithTheirTrueTimes) {
    swallows = true;
    run_for(5s);
    for (Serial serial = 100; serial < 130; ++serial) obey_and_fail_safe(serial);
    run_for(1h);
    swallows = false;
    store_for(45s);
    expect_the_last(31);
}

TEST_F(FailSafeReports, SayHowManyTheValveHadNoRoomToRemember) {
    swallows = true;
    run_for(5s);
    for (Serial serial = 0; serial < FailSafeLog::capacity + 4; ++serial) obey_and_fail_safe(100 + serial);
    swallows = false;
    store_for(45s);
    expect_the_last(FailSafeLog::capacity);
    EXPECT_EQ(stored.begin()->second.forgotten, 5);
    EXPECT_EQ(stored.rbegin()->second.forgotten, 0);
}

TEST_F(FailSafeReports, OfAValveThatKeepsFailingSafeTakeLittleOfCrowdedAirAndLoseNothing) {
    crowded = true;
    store_for(5s);
    std::size_t reports = 0;
    for (Serial serial = 100; serial < 200; ++serial) {
        obey_and_fail_safe(serial);
        reports += gateway.fail_safe_reports.size();
        store_for(10ms);
    }
    EXPECT_LE(reports, 1 + (now - start) / 10s);
    store_for(2min);
    expect_the_last(101);
}

TEST_F(FailSafeReports, OfAClosedValveComeWithoutAnyProofOfLife) {
    store_for(5s);
    command(flow, 100);
    run_for(100ms);
    device->close(now, flow.id);
    run_for(10ms);
    gateway.proofs.clear();
    store_for(5s);
    expect_the_last(2);
    EXPECT_THAT(gateway.proofs, IsEmpty());
}

TEST_F(FailSafeReports, OfAValveThatHasRestartedAreNotTakenForConfirmedByALateAnswer) {
    store_for(5s);
    restart_device();
    run_for(5s);
    root->confirm(now, stored.begin()->second);
    run_for(10ms);
    gateway.fail_safe_reports.clear();
    store_for(40s);
    expect_the_last(2);
}

TEST(FailSafeLog, LeavesOutAValueThatIsTooLongForAMessage) {
    for (const auto& [size, is_told] : {std::pair{16, true}, {64, false}}) {
        FailSafeLog log({UINT64_MAX, UINT16_MAX});
        log.add(start, 0, Payload(PayloadBytes(size, 7), {Meaning{UINT32_MAX}}));
        const FailSafeReport report = log.report(start + 1000h, UINT64_MAX, false);
        EXPECT_TRUE(report.fits());
        EXPECT_THAT(report.unpack({}, start, start).at(0).payload, SizeIs(is_told ? size : 0));
    }
}

}  // namespace
}  // namespace punctual::mesh

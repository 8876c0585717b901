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

    static UtcTime date_of(Instant time) { return UtcTime{std::chrono::days{20'000}} + (time - start); }

    /// Runs on, with a gateway that stores and confirms each report.
    void store_for(Duration time) {
        for (const Instant end = now + time; now < end; run_for(10ms)) {
            for (const std::vector<FailSafeEvidence>& report : std::exchange(gateway.fail_safe_reports, {})) {
                for (const FailSafeEvidence& item : report) {
                    if (item.kind == FailSafeEvidence::Kind::action) stored.try_emplace(item.id, item);
                    if (item.kind == FailSafeEvidence::Kind::loss) losses.push_back(item);
                }
                root->confirm(now, report.back(), date_of(now));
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
    /// One loss has been reported, which begins at most `slack` before `first` and ends with `last`.
    void expect_a_loss(Instant first, Duration slack, Instant last) {
        ASSERT_THAT(losses, SizeIs(1));
        EXPECT_LE(time_of(losses[0].lost_since), date_of(first));
        EXPECT_GE(time_of(losses[0].lost_since), date_of(first) - slack);
        EXPECT_LE(losses[0].at, last);
        EXPECT_GE(losses[0].at + losses[0].uncertainty, last);
    }

    FlowSpec flow = valve_flow;
    std::vector<FailSafeEvidence> losses;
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

TEST_F(FailSafeReports, SayWhenTheValveHadNoRoomToRemember) {
    store_for(5s);
    stored.clear();
    swallows = true;
    for (Serial serial = 0; serial < FailSafeLog::capacity + 4; ++serial) obey_and_fail_safe(100 + serial);
    swallows = false;
    store_for(45s);
    expect_the_last(FailSafeLog::capacity);
    expect_a_loss(fail_safes[1], 3s, fail_safes[4]);
}

TEST_F(FailSafeReports, SayWhenALossOfPowerTookActionsAndThenNoMore) {
    store_for(5s);
    swallows = true;
    for (const Serial serial : {100, 101}) obey_and_fail_safe(serial);
    restart_device();
    run_for(1h);
    restart_device();
    const Instant last_start = now;
    swallows = false;
    store_for(10s);
    restart_device();
    store_for(10s);
    expect_a_loss(fail_safes[1], 3s, last_start);
}

TEST_F(FailSafeReports, SayThatActionsWereLostThoughTheValveNeverFailsSafeAgain) {
    run_for(5s);
    restart_device();
    gateway.fail_safe_reports.clear();
    for (Serial serial = 100; serial < 150; ++serial) {
        command(flow, serial);
        store_for(100ms);
    }
    EXPECT_THAT(fail_safes, SizeIs(1));
    EXPECT_THAT(losses, SizeIs(1));
    EXPECT_THAT(stored, IsEmpty());
}

TEST_F(FailSafeReports, DateALossWithinAnHourAfterADayOfCalmAndAFlickerOfPower) {
    store_for(24h);
    EXPECT_LE(device_flash.valve_note_writes, 2 + 24);
    swallows = true;
    restart_device();
    run_for(5s);
    restart_device();
    const Instant last_start = now;
    swallows = false;
    store_for(5s);
    expect_a_loss(fail_safes[1], 1h + 5s, last_start);
}

TEST_F(FailSafeReports, OfAValveThatKeepsFailingSafeSpareItsFlashAndHideNoLoss) {
    Serial serial = 100;
    for (const auto& [until, most_writes] : {std::pair{1h, 60}, {2h, 13}}) {
        device_flash.valve_note_writes = 0;
        while (now < start + until) {
            obey_and_fail_safe(serial++);
            store_for(2s);
        }
        EXPECT_LE(device_flash.valve_note_writes, most_writes);
    }
    swallows = true;
    obey_and_fail_safe(serial);
    const Instant lost = fail_safes.back();
    restart_device();
    const Instant last_start = now;
    swallows = false;
    store_for(5s);
    expect_a_loss(lost, 11min, last_start);
}

TEST_F(FailSafeReports, AreNotedOnTheFlashOnlyAfterTheValveHasMoved) {
    after_fail_safe = [&] { EXPECT_EQ(device_flash.valve_note_writes, 0); };
    run_for(5s);
    EXPECT_THAT(fail_safes, SizeIs(1));
    EXPECT_EQ(device_flash.valve_note_writes, 1);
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
    root->confirm(now, stored.begin()->second, date_of(now));
    run_for(10ms);
    gateway.fail_safe_reports.clear();
    store_for(40s);
    expect_the_last(2);
    EXPECT_THAT(losses, IsEmpty());
}

TEST(FailSafeLog, LeavesOutAValueThatIsTooLongForAMessage) {
    for (const auto& [size, is_told] : {std::pair{16, true}, {64, false}}) {
        Flash flash;
        FailSafeLog log(start, {}, flash, {UINT64_MAX, UINT16_MAX});
        log.add(start, 0, Payload(PayloadBytes(size, 7), {Meaning{UINT32_MAX}}));
        const FailSafeReport report = log.report(start + 1000h, UINT64_MAX, false);
        EXPECT_TRUE(report.fits());
        EXPECT_THAT(report.unpack({}, start, start).at(0).payload, SizeIs(is_told ? size : 0));
    }
}

}  // namespace
}  // namespace punctual::mesh

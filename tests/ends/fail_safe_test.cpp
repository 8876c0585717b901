#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/mesh/ends/fail_safe_log.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "punctual/mesh/frame/message_list.hpp"
#include "punctual/mesh/frame/parcel.hpp"
#include "punctual/mesh/frame/proof_body.hpp"
#include "support/known_issue.hpp"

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

TEST_F(FailSafeReports, SayThatAnActionWasLostIfThePowerWentAsTheValveMoved) {
    store_for(5s);
    command(flow, 100);
    run_for(default_watchdog(flow) - 20ms);
    // A write that is begun after this does not end in time.
    const auto notes = device_flash.valve_notes;
    swallows = true;
    run_for(30ms);
    ASSERT_THAT(fail_safes, SizeIs(2));
    device_flash.valve_notes = notes;
    restart_device();
    const Instant last_start = now;
    swallows = false;
    store_for(1s);
    expect_a_loss(fail_safes[1], 3s, last_start);
}

TEST_F(FailSafeReports, SayNothingOfAnActionThatALastMomentsCommandAverted) {
    store_for(5s);
    command(flow, 100);
    run_for(default_watchdog(flow) - 20ms);
    command(flow, 101);
    run_for(100ms);
    restart_device();
    store_for(1s);
    EXPECT_THAT(losses, IsEmpty());
}

TEST_F(FailSafeReports, NameTheLastActionOfALossSoThatAnUnansweredOneNeedsNoWarning) {
    store_for(5s);
    for (const Serial serial : {100, 101}) obey_and_fail_safe(serial);
    run_for(2s);
    const FailSafeId last = std::exchange(gateway.fail_safe_reports, {}).back().back().id;
    for (int count = 0; count < 2; ++count) {
        restart_device();
        run_for(100ms);
        EXPECT_EQ(gateway.fail_safe_reports.back().back().last_lost, FailSafeAnswer::digest_of(last));
    }
}

TEST_F(FailSafeReports, OutlastOrderlyStopsWithTheirTrueTimes) {
    swallows = true;
    run_for(5s);
    obey_and_fail_safe(100);
    for (int count = 0; count < 2; ++count) {
        const Buffer bequest = device->bequest(now);
        now += 1h;
        restart_device(bequest, 1h);
        run_for(5s);
    }
    swallows = false;
    store_for(45s);
    expect_the_last(4);
    EXPECT_EQ(std::next(stored.begin())->second.next_serial, 101);
    EXPECT_THAT(losses, IsEmpty());
    EXPECT_THAT(device->bequest(now), IsEmpty());
}

TEST_F(FailSafeReports, KnownIssueOfAValveThatItsDeviceNoLongerOpensAreNeverSent) {
    store_for(5s);
    const std::size_t before = stored.size();
    swallows = true;
    obey_and_fail_safe(100);
    device_opens_flows = false;
    restart_device(device->bequest(now));
    swallows = false;
    store_for(45s);
    expect_known_issue(stored.size() - before, {.right = 1U, .at_worst = 0U});
}

TEST_F(FailSafeReports, SayThatActionsWereLostIfThePowerGoesAfterAnOrderlyStop) {
    store_for(5s);
    swallows = true;
    obey_and_fail_safe(100);
    restart_device(device->bequest(now));
    run_for(100ms);
    restart_device();
    const Instant last_start = now;
    swallows = false;
    store_for(1s);
    expect_a_loss(fail_safes[1], 3s, last_start);
}

TEST_F(FailSafeReports, OfADeviceThatKeepsNoNotesSayAfterEachRestartThatAnyMayBeLost) {
    struct BareCounter final : BootCounter {
        [[nodiscard]] std::uint64_t read() const override { return value; }
        void write(std::uint64_t written) override { value = written; }
        std::uint64_t value = 0;
    } counter;
    device_counter = &counter;
    restart_device();
    store_for(5s);
    EXPECT_THAT(losses, IsEmpty());
    restart_device();
    store_for(1s);
    ASSERT_THAT(losses, SizeIs(1));
    EXPECT_EQ(losses[0].lost_since, RoughDate{1});
    device.reset();
}

TEST_F(FailSafeReports, OfAClosedValveAreRepeatedUntilOneIsConfirmed) {
    store_for(5s);
    command(flow, 100);
    run_for(100ms);
    swallows = true;
    device->close(now, flow.id);
    run_for(10min);
    swallows = false;
    store_for(35s);
    expect_the_last(2);
}

TEST_F(FailSafeReports, OfARemovedValveReachAGatewayThatHasRestartedSince) {
    store_for(5s);
    command(flow, 100);
    run_for(100ms);
    Directory lists = directory_of({});
    lists.past.flows = {{flow.id, "", FlowOwner{flow.device, Direction::down}}};
    restart_gateway(lists);
    device->remove(now, flow.id);
    store_for(5s);
    expect_the_last(2);
}

TEST_F(FailSafeReports, SayHowLongAValveHadRunIfItHadObeyedNothing) {
    store_for(5s);
    obey_and_fail_safe(100);
    store_for(1s);
    EXPECT_EQ(stored.begin()->second.since_start, default_watchdog(flow));
    EXPECT_EQ(stored.rbegin()->second.since_start, 0s);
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

TEST(FailSafeLog, SendsTheDigestOfAValueThatIsTooLongForAMessage) {
    for (const auto& [size, is_told] : {std::pair{16, true}, {64, false}}) {
        Flash flash;
        FailSafeLog log(start, {}, flash, {UINT64_MAX, UINT16_MAX});
        log.add(start, UINT64_MAX, Payload(PayloadBytes(size, 7), {Meaning{UINT32_MAX}}));
        const Buffer report = log.report(start + 1000h, false).bytes();
        EXPECT_LT(report.size(), max_payload_bytes);
        const FailSafeEvidence action = FailSafeReport::from_bytes(view(report)).value().unpack({}, start, start).at(0);
        EXPECT_THAT(action.payload, SizeIs(is_told ? size : 0));
        EXPECT_EQ(action.value_digest, is_told ? std::nullopt : std::optional(fail_safe_digest(PayloadBytes(size, 7))));
    }
}

TEST(FailSafeLog, RepeatsAReportInASizeForWhichEveryPlanHasRoom) {
    for (const bool begins_with_a_loss : {false, true}) {
        Flash flash;
        if (begins_with_a_loss) flash.valve_notes[{}] = (std::uint64_t{1} << 58) - 1;
        FailSafeLog log(start, {}, flash, {UINT64_MAX, UINT16_MAX});
        for (int count = 0; count < 10; ++count) {
            log.add(start + 10min, Serial{1} << 55, Payload(PayloadBytes(16, 7), {Meaning{UINT32_MAX}}));
            log.on_command(start + 10min);
        }
        log.report(start + 1000h, false);
        Message proof{.kind = Kind::proof, .flow = FlowId{0xfffe}};
        proof.weak_hop = Address{};
        proof.payload.resize(encode({.fail_safes = log.report(start + 1000h, false)}, 0, proof.flow).size());
        EXPECT_LE(encoded_bits(proof) + 2, small_parcel_bytes * byte_bits + 1);
    }
}

}  // namespace
}  // namespace punctual::mesh

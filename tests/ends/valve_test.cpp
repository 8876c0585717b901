#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/core/term.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Commands : public testing::Test, protected Rig {
protected:
    void join() {
        open(flow);
        run_for(5s);
        watchdogs.clear();
        fail_safes.clear();
    }

    [[nodiscard]] Message issued(Serial serial) const {
        return make_message(Kind::command, flow, serial, numbered(serial), now + life_of(Kind::command, flow),
                            MessageKey(keys_of(device_address).device));
    }

    FlowSpec flow = valve_flow;
};

TEST_F(Commands, AreHandedOverAndGetAReceiptWithTheirWholeSerial) {
    join();
    const Serial serial = Serial{1} << 60 | 77;
    command(flow, serial);
    run_for(flow.deadline);
    EXPECT_THAT(commands, ElementsAre(numbered(serial)));
    ASSERT_EQ(gateway.arrivals.size(), 1);
    EXPECT_EQ(gateway.arrivals[0].serial, serial);
}

TEST_F(Commands, OneThatOvertakesWaitsForTheOneBefore) {
    join();
    for (const Serial serial : {100, 102, 101}) relay(issued(serial));
    EXPECT_THAT(commands, ElementsAre(numbered(100), numbered(101), numbered(102)));
}

TEST_F(Commands, OneThatExpiresWhileTheApplicationBlocksIsRefusedWithoutAReceipt) {
    join();
    for (const Serial serial : {100, 102}) relay(issued(serial));
    after_command = [&] { now += flow.deadline + 1ms; };
    relay(issued(101));
    run_for(1s);
    EXPECT_THAT(commands, ElementsAre(numbered(100), numbered(101)));
    EXPECT_EQ(drops.count(DropReason::late_at_handover), 1);
    EXPECT_TRUE(std::ranges::none_of(gateway.arrivals, [](const Arrival& a) { return a.serial == 102; }));
}

TEST_F(Commands, OneBehindALossIsStillOnTimeAndTheStragglerIsRefused) {
    join();
    for (const Serial serial : {100, 102}) relay(issued(serial));
    run_for(flow.deadline - 1ms);
    relay(issued(101));
    EXPECT_THAT(commands, ElementsAre(numbered(100), numbered(102)));
    EXPECT_EQ(drops.count(DropReason::out_of_order), 1);
}

TEST_F(Commands, InAnyOrderWithCopiesComeOutRisingAndOnce) {
    join();
    Random random(1);
    for (Serial newest = 100; newest < 2100; ++newest) {
        relay(issued(newest - random.below(12)));
        run_for(random.between(0ms, 40ms));
    }
    const auto serial_of = [](const Payload& payload) { return ByteReader(view(payload)).take_uint(5); };
    EXPECT_GT(commands.size(), 500);
    EXPECT_EQ(std::ranges::adjacent_find(commands, std::greater_equal(), serial_of), commands.end());
}

TEST_F(Commands, ThatAreAlteredExpiredOrFencedAreRefusedWithoutAReceipt) {
    join();
    Message altered = issued(100);
    altered.payload[0] ^= 1;
    relay(altered);
    Message expired = issued(101);
    expired.expires = now;
    relay(expired);
    const Serial successor = 5 * serial_block;
    relay(issued(successor));
    relay(issued(102));
    run_for(1s);
    EXPECT_THAT(commands, ElementsAre(numbered(successor)));
    EXPECT_THAT(drops.reasons, ElementsAre(DropReason::bad_tag, DropReason::late_at_handover, DropReason::fenced));
    EXPECT_TRUE(std::ranges::all_of(gateway.arrivals, [&](const Arrival& a) { return a.serial == successor; }));
}

TEST_F(Commands, OfAFencedControllerAreRefusedAfterARestartToo) {
    join();
    const Serial successor = 5 * serial_block;
    relay(issued(100));
    relay(issued(successor));
    const int writes = device_flash.writes;
    relay(issued(successor + 1));
    EXPECT_EQ(device_flash.writes, writes);
    restart_device();
    run_for(5s);
    relay(issued(101));
    relay(issued(successor + 2));
    run_for(1s);
    EXPECT_THAT(commands,
                ElementsAre(numbered(100), numbered(successor), numbered(successor + 1), numbered(successor + 2)));
    EXPECT_EQ(drops.count(DropReason::fenced), 1);
}

TEST_F(Commands, OfANewControllerAreObeyedOnlyOnceTheFlashFencesTheOldOne) {
    join();
    const Serial successor = 5 * serial_block;
    relay(issued(100));
    Serial fence_when_obeyed = 0;
    after_command = [&] { fence_when_obeyed = device_flash.read_fence(flow.id); };
    relay(issued(successor));
    EXPECT_GT(fence_when_obeyed, successor);
}

TEST_F(Commands, OfANewControllerAreDroppedWhileTheFlashFails) {
    join();
    const Serial successor = 5 * serial_block;
    relay(issued(serial_block - 1));
    device_flash.before_fence = [] { throw std::runtime_error("worn out"); };
    relay(issued(serial_block));
    relay(issued(successor));
    device_flash.before_fence = {};
    relay(issued(successor + 1));
    EXPECT_THAT(commands, ElementsAre(numbered(serial_block - 1), numbered(serial_block), numbered(successor + 1)));
}

TEST_F(Commands, ASlowFlashCostsANewControllerOneCommandAndMakesNoneLate) {
    join();
    const Serial successor = 5 * serial_block;
    device_flash.before_fence = [&] { now += flow.deadline + 1ms; };
    relay(issued(successor));
    relay(issued(successor + 1));
    EXPECT_THAT(commands, ElementsAre(numbered(successor + 1)));
    EXPECT_THAT(drops.reasons, ElementsAre(DropReason::late_at_handover));
}

TEST_F(Commands, OfTheOldControllerDoNotUndoAFenceWhoseCommandASlowFlashHasCost) {
    join();
    relay(issued(100));
    const Serial successor = 5 * serial_block;
    device_flash.before_fence = [&] { now += flow.deadline + 1ms; };
    relay(issued(successor));
    relay(issued(101));
    relay(issued(successor + 1));
    EXPECT_THAT(commands, ElementsAre(numbered(100), numbered(successor + 1)));
}

TEST_F(Commands, ThatWaitForAHungFlashDoNotHoldUpTheWatchdog) {
    join();
    relay(issued(100));
    watchdogs.clear();
    const Serial successor = 5 * serial_block;
    device_flash.is_busy = true;
    for (Serial serial = successor; serial < successor + 20; ++serial) relay(issued(serial));
    relay(issued(101));
    run_for(10s);
    EXPECT_EQ(watchdogs.size(), 1);
    device_flash.is_busy = false;
    run_for(20ms);
    EXPECT_EQ(device_flash.read_fence(flow.id), successor + 1);
    relay(issued(102));
    relay(issued(successor + 20));
    run_for(1s);
    EXPECT_THAT(commands, ElementsAre(numbered(100), numbered(successor + 20)));
    EXPECT_EQ(drops.reasons.size(), 22);
}

TEST_F(Commands, ThatWaitForTheFlashAreObeyedIfItAnswersInTime) {
    join();
    device_flash.is_busy = true;
    relay(issued(5 * serial_block));
    EXPECT_THAT(commands, IsEmpty());
    device_flash.is_busy = false;
    run_for(10ms);
    EXPECT_THAT(commands, ElementsAre(numbered(5 * serial_block)));
}

TEST_F(Commands, OfANewBlockDoNotWaitForTheFlash) {
    join();
    relay(issued(serial_block - 1));
    device_flash.is_busy = true;
    relay(issued(serial_block));
    relay(issued(serial_block + 1));
    EXPECT_EQ(commands.size(), 3);
    device_flash.is_busy = false;
    run_for(10ms);
    EXPECT_EQ(device_flash.read_fence(flow.id), serial_block + 1);
}

TEST_F(Commands, TheOnlyCommandOfANewControllerIsObeyedOnASlowFlashAfterAnOpening) {
    join();
    device_flash.before_fence = [&] { now += flow.deadline + 1ms; };
    root->send_command(now, flow.id, 5 * serial_block, Payload(opening_bytes), now + flow.deadline, {});
    run_for(flow.deadline + 300ms);
    EXPECT_EQ(gateway.proofs.back().next_serial, 5 * serial_block + 1);
    EXPECT_THAT(gateway.arrivals, IsEmpty());
    relay(issued(5 * serial_block + 1));
    EXPECT_THAT(commands, ElementsAre(numbered(5 * serial_block + 1)));
}

TEST_F(Commands, AnOpeningMovesNothingAndDoesNotPutTheWatchdogOff) {
    join();
    gateway.commands[{flow.id, 100}] = numbered(100);
    relay(issued(100));
    const Instant due = now + default_watchdog(flow);
    run_for(flow.period);
    root->send_command(now, flow.id, 5 * serial_block, Payload(opening_bytes), now + flow.deadline, {});
    run_for(5s);
    EXPECT_GT(device_flash.read_fence(flow.id), 5 * serial_block);
    EXPECT_THAT(commands, ElementsAre(numbered(100)));
    EXPECT_EQ(gateway.arrivals.size(), 1);
    EXPECT_THAT(watchdogs, ElementsAre(due));
}

TEST_F(Commands, OfAControllerThatIsCutOffAreObeyedAfterASlowFlashHasCostItsFirst) {
    join();
    device_flash.before_fence = [&] { now += flow.deadline + 1ms; };
    relay(issued(5 * serial_block));
    root->send_command(now, flow.id, 5 * serial_block + 1, numbered(1), now + flow.deadline, {.cut_off = true});
    run_for(100ms);
    EXPECT_EQ(commands.size(), 1);
}

TEST_F(Commands, AreNotHandedOverAgainAfterARestart) {
    join();
    const Message message = issued(100);
    relay(message);
    run_for(10ms);
    restart_device();
    relay(message);
    EXPECT_EQ(commands.size(), 1);
    EXPECT_EQ(drops.count(DropReason::sent_before_start), 1);
}

TEST_F(Commands, AreNotHandedOverAgainAfterARestartWhateverDeadlineTheValvesFileHas) {
    Serial serial = 100;
    for (const Duration in_file : {60ms, 200ms, 4000ms}) {
        for (const Duration in_force : {60ms, 1000ms, 1001ms, 2500ms, 4000ms, 60'000ms}) {
            flow.deadline = in_file;
            join();
            flow.deadline = in_force;
            apply(flow);
            commands.clear();
            command(flow, serial);
            run_for(10ms);
            const Message message = issued(serial + 1);
            relay(message);
            run_for(10ms);
            restart_device();
            relay(message);
            run_for(in_force <= short_life ? 1100ms : 3100ms);
            command(flow, serial + 2);
            run_for(5s);
            EXPECT_THAT(commands, ElementsAre(numbered(serial), numbered(serial + 1), numbered(serial + 2)))
                << to_ms(in_file) << " ms in the file, " << to_ms(in_force) << " in force";
            serial += 100;
        }
    }
}

TEST_F(Commands, CannotBeMadeToSeemYoungerThanARestart) {
    flow.deadline = 4s;
    join();
    Message changed = issued(100);
    changed.long_lived = false;
    relay(changed);
    EXPECT_THAT(drops.reasons, ElementsAre(DropReason::bad_tag));
}

TEST_F(Commands, InOtherUnitsThanTheFilesAreRefusedAndTheValveFailsSafe) {
    join();
    command(flow, 100);
    run_for(100ms);
    meaning_at_device = meaning_of(std::array{Variable{.units = "%"}});
    for (Serial serial = 101; serial < 140; ++serial) {
        command(flow, serial);
        run_for(100ms);
    }
    EXPECT_THAT(commands, ElementsAre(numbered(100)));
    EXPECT_EQ(gateway.arrivals.size(), 1);
    EXPECT_EQ(fail_safes.size(), 1);
}

TEST_F(Commands, WithAMinutesDeadlineAreTakenInTheDevicesFirstMinute) {
    flow.deadline = 60s;
    join();
    command(flow, 100);
    run_for(1s);
    EXPECT_EQ(commands.size(), 1);
}

TEST_F(Commands, WithAMinutesDeadlineAreNotRepeatedByAGatewayThatWasHeldUp) {
    flow.deadline = 60s;
    join();
    run_for(60s);
    const Instant expires = now + longest_life;
    command(flow, 100);
    run_for(500ms);
    restart_device();
    run_for(2500ms);
    root->send_command(now, flow.id, 100, numbered(100), expires, {.promised = true});
    run_for(1s);
    EXPECT_EQ(commands.size(), 1);
    EXPECT_EQ(drops.count(DropReason::sent_before_start), 1);
    command(flow, 101);
    run_for(1s);
    EXPECT_EQ(commands.size(), 2);
}

TEST_F(Commands, StopWhenTheApplicationClosesTheFlowFromAHandOver) {
    join();
    for (const Serial serial : {100, 102}) relay(issued(serial));
    after_command = [&] { device->close(now, flow.id); };
    relay(issued(101));
    run_for(5s);
    EXPECT_THAT(commands, ElementsAre(numbered(100), numbered(101)));
    EXPECT_EQ(fail_safes.size(), 1);
}

TEST_F(Commands, MayBeAnsweredWithAReadingFromTheHandOver) {
    open(sensor_flow);
    join();
    after_command = [&] { device->send(now, sensor_flow.id, numbered(7)); };
    command(flow, 100);
    run_for(1s);
    EXPECT_EQ(std::ranges::count(gateway.arrivals, sensor_flow.id, &Arrival::flow), 1);
}

TEST_F(Commands, GoOnAfterTheApplicationHasThrown) {
    join();
    after_command = [] { throw std::runtime_error("the actuator is stuck"); };
    EXPECT_THROW(relay(issued(100)), std::runtime_error);
    after_command = nullptr;
    relay(issued(101));
    EXPECT_EQ(commands.size(), 2);
}

TEST_F(Commands, LeaveOutTheirBlockUnlessTheControllerIsInDoubt) {
    join();
    const Serial serial = 9 * serial_block;
    command(flow, serial);
    run_for(250ms);
    const std::size_t whole = std::exchange(message_bytes, 0);
    command(flow, serial + 1, false);
    run_for(250ms);
    EXPECT_EQ(std::pair(whole, message_bytes), std::pair(22UL, 16UL));
    EXPECT_THAT(commands, ElementsAre(numbered(serial), numbered(serial + 1)));
}

TEST_F(Commands, WithoutTheirBlockAreRefusedByAValveThatIsInAnother) {
    join();
    command(flow, 9 * serial_block);
    run_for(250ms);
    command(flow, 8 * serial_block + 1, false);
    run_for(250ms);
    EXPECT_EQ(commands.size(), 1);
}

TEST_F(Commands, HaveTheirReceiptsBackAtOnceInAnAlarm) {
    FlowSpec bursting = sensor_flow;
    bursting.min_period = 50ms;
    open(bursting);
    join();
    for (Serial serial = 0; serial < 50; ++serial) {
        device->send(now, bursting.id, numbered(serial));
        command(flow, serial, serial == 0);
        run_for(100ms);
        ASSERT_EQ(std::ranges::count(gateway.arrivals, flow.id, &Arrival::flow), serial + 1);
    }
}

class CrowdedReceipts : public testing::Test, protected Rig {
protected:
    CrowdedReceipts() { crowded = true; }

    /// How many receipts the gateway has had after each of these commands.
    std::vector<std::size_t> receipts_after(std::initializer_list<Serial> serials, Duration period = 250ms) {
        open(flow);
        run_for(5s);
        std::vector<std::size_t> counts;
        for (const Serial serial : serials) {
            issued.push_back(now);
            command(flow, serial, serial == 0, urgent);
            run_for(period);
            counts.push_back(gateway.arrivals.size());
        }
        return counts;
    }

    FlowSpec flow = valve_flow;
    bool urgent = false;
    std::vector<Instant> issued;
};

TEST_F(CrowdedReceipts, GoInThreesAndEachKeepsItsSerialPayloadAndTime) {
    ASSERT_THAT(receipts_after({0, 1, 2, 3, 4, 5, 6}), ElementsAre(1, 1, 1, 4, 4, 4, 7));
    for (Serial serial = 0; serial < issued.size(); ++serial) {
        const Arrival& receipt = gateway.arrivals[serial];
        EXPECT_EQ(receipt.serial, serial);
        EXPECT_EQ(receipt.payload, numbered(serial));
        EXPECT_LE(receipt.sent_after, issued[serial] + 5ms);
        EXPECT_GE(receipt.sent_after + receipt.uncertainty, issued[serial]);
    }
}

TEST_F(CrowdedReceipts, DoNotWaitForCommandsThatHaveStopped) {
    ASSERT_THAT(receipts_after({0, 1}), ElementsAre(1, 1));
    run_for(longest_receipt_hold);
    EXPECT_EQ(gateway.arrivals.size(), 2);
}

TEST_F(CrowdedReceipts, LeaveWhenTheFlowCloses) {
    ASSERT_THAT(receipts_after({0, 1}), ElementsAre(1, 1));
    device->close(now, flow.id);
    run_for(20ms);
    EXPECT_EQ(gateway.arrivals.size(), 2);
}

TEST_F(CrowdedReceipts, VouchForNoCommandThatWasLost) {
    receipts_after({0, 1, 3, 4, 5});
    run_for(1s);
    std::vector<Serial> serials;
    std::ranges::transform(gateway.arrivals, std::back_inserter(serials), &Arrival::serial);
    EXPECT_THAT(serials, ElementsAre(0, 1, 3, 4, 5));
}

TEST_F(CrowdedReceipts, ThatWereLostAreRepeatedForAControllerInDoubt) {
    ASSERT_THAT(receipts_after({0, 1, 2}), ElementsAre(1, 1, 1));
    command(flow, 3, false);
    swallows = true;
    run_for(250ms);
    swallows = false;
    ASSERT_EQ(gateway.arrivals.size(), 1);
    command(flow, 4, true);
    run_for(20ms);
    EXPECT_EQ(gateway.arrivals.size(), 4);
    EXPECT_LT(now, issued[1] + 1s);
}

TEST_F(CrowdedReceipts, OfAnEarlierTermAreNotRepeatedBesideTheNextControllersFirst) {
    ASSERT_THAT(receipts_after({0, 1, 2, 3}), testing::SizeIs(4));
    const Serial first = first_serial_of(1) + 1;
    command(flow, first, true, true);
    run_for(250ms);
    EXPECT_EQ(gateway.arrivals.back().serial, first);
    EXPECT_EQ(drops.count(DropReason::bad_tag), 0);
}

TEST_F(CrowdedReceipts, ThatNoGatewayCouldCompleteAreRepeatedWholeForAControllerThatIsCutOff) {
    ASSERT_THAT(receipts_after({0, 1, 2}), ElementsAre(1, 1, 1));
    command(flow, 3, false);
    gateway.commands.clear();
    run_for(250ms);
    ASSERT_EQ(gateway.arrivals.size(), 1);
    root->send_command(now, flow.id, 4, numbered(4), now + flow.deadline, {.promised = true, .cut_off = true});
    run_for(1s);
    ASSERT_EQ(gateway.arrivals.size(), 5);
    for (const Arrival& receipt : gateway.arrivals) EXPECT_EQ(receipt.payload, numbered(receipt.serial));
}

TEST_F(CrowdedReceipts, ConfirmNoOtherPayloadThanTheValveObeyed) {
    ASSERT_THAT(receipts_after({0, 1, 2}), ElementsAre(1, 1, 1));
    gateway.commands[{flow.id, 2}] = numbered(9);
    command(flow, 3, false);
    run_for(1s);
    EXPECT_EQ(gateway.arrivals.size(), 1);
}

TEST_F(CrowdedReceipts, AreNotRepeatedByAMarkedValveThatGetsFewOfItsCommands) {
    open(flow);
    run_for(5s);
    const auto repeats_with = [&](Tenure tenure, Serial first) {
        const std::size_t before = gateway.arrivals.size();
        for (Serial serial = first; serial < first + 30; serial += 3) {
            gateway.commands[{flow.id, serial}] = numbered(serial);
            Message sent = make_message(Kind::command, flow, serial, numbered(serial), now + flow.deadline,
                                        MessageKey(keys_of(device_address).device));
            sent.tenure = tenure;
            relay(sent);
            run_for(750ms);
        }
        return gateway.arrivals.size() - before - 10;
    };
    EXPECT_EQ(repeats_with(Tenure::newcomer, 0), 0);
    EXPECT_GE(repeats_with(Tenure::single, 30), 9);
}

class CrowdedReceiptsOfLongCommands : public CrowdedReceipts {
protected:
    std::vector<std::size_t> receipts_after_four(bool cut_off) {
        flow.payload_bytes = 16;
        open(flow);
        run_for(5s);
        std::vector<std::size_t> counts;
        for (Serial serial = 0; serial < 4; ++serial) {
            const Payload& payload = gateway.commands[{flow.id, serial}] = Payload(flow.payload_bytes, 1);
            root->send_command(
                now, flow.id, serial, payload, now + flow.deadline,
                {.promised = true, .in_doubt = cut_off || serial == 0, .cut_off = cut_off && serial > 0});
            run_for(100ms);
            counts.push_back(gateway.arrivals.size());
        }
        return counts;
    }
};

TEST_F(CrowdedReceiptsOfLongCommands, GoAtOnceIfWholeSinceARelaysSlotMayHoldNoBundle) {
    EXPECT_THAT(receipts_after_four(true), ElementsAre(1, 2, 3, 4));
}

TEST_F(CrowdedReceiptsOfLongCommands, GoInThreesIfBare) {
    EXPECT_THAT(receipts_after_four(false), ElementsAre(1, 1, 1, 4));
}

TEST_F(CrowdedReceipts, OfASlowValveGoAtOnce) { EXPECT_THAT(receipts_after({0, 1, 2}, 600ms), ElementsAre(1, 2, 3)); }

TEST_F(CrowdedReceipts, OfUrgentCommandsGoAtOnce) {
    urgent = true;
    EXPECT_THAT(receipts_after({0, 1, 2}), ElementsAre(1, 2, 3));
}

class Watchdog : public Commands {
protected:
    [[nodiscard]] Duration patience() const { return 3 * flow.period + flow.deadline + 1s; }
};

TEST_F(Watchdog, FiresOnceForEachSilence) {
    join();
    std::vector<Instant> due;
    for (const Serial serial : {100, 101}) {
        relay(issued(serial));
        due.push_back(now + patience());
        run_for(10s);
    }
    EXPECT_EQ(watchdogs, due);
}

TEST_F(Watchdog, IsReportedWithEachCommandWhileItFiresBetweenThem) {
    join();
    for (Serial serial = 100; serial < 110; ++serial) {
        gateway.proofs.clear();
        command(flow, serial);
        run_for(patience() + 1s);
        const auto tells = [&](const Proof& proof) { return proof.watchdog == patience(); };
        EXPECT_TRUE(serial < 102 || std::ranges::any_of(gateway.proofs, tells)) << serial;
    }
}

TEST_F(Watchdog, StartsAfreshWhenTheFlowOpensAgain) {
    join();
    relay(issued(100));
    device->close(now, flow.id);
    run_for(10s);
    watchdogs.clear();
    open(flow);
    const Instant due = now + patience();
    run_for(10s);
    EXPECT_THAT(watchdogs, ElementsAre(due));
}

TEST_F(Watchdog, DoesNotFireWhileACommandWaitsBehindAGap) {
    flow.deadline = 1500ms;
    join();
    relay(issued(100));
    run_for(patience() - 500ms);
    relay(issued(104));
    run_for(1400ms);
    EXPECT_EQ(commands.size(), 2);
    EXPECT_THAT(watchdogs, IsEmpty());
}

class FailSafe : public Watchdog {
protected:
    FailSafe() {
        join();
        relay(issued(100));
        commanded = now;
    }

    static void fail() { throw std::runtime_error("the log is full"); }

    Instant commanded;
};

TEST_F(FailSafe, ComesWhenDueAfterTheFlowHasClosed) {
    device->close(now, flow.id);
    run_for(10s);
    EXPECT_THAT(fail_safes, ElementsAre(commanded + patience()));
    EXPECT_EQ(watchdogs, fail_safes);
}

TEST_F(FailSafe, IsNotPutOffByClosingAndOpening) {
    run_for(patience() / 2);
    device->close(now, flow.id);
    open(flow);
    run_for(10s);
    EXPECT_THAT(fail_safes, ElementsAre(commanded + patience()));
}

TEST_F(FailSafe, ComesAtOnceWhenTheFlowIsRemoved) {
    device->remove(now, flow.id);
    EXPECT_THAT(fail_safes, ElementsAre(commanded));
    run_for(10s);
    device->remove(now, flow.id);
    EXPECT_THAT(watchdogs, ElementsAre(commanded));
    EXPECT_EQ(watchdogs, fail_safes);
}

TEST_F(FailSafe, WaitsForTheEndOfAHandOverThatRemovesTheFlow) {
    after_command = [&] {
        device->remove(now, flow.id);
        EXPECT_THAT(fail_safes, IsEmpty());
    };
    relay(issued(101));
    EXPECT_THAT(fail_safes, ElementsAre(commanded));
}

TEST_F(FailSafe, FollowsAWatchdogThatHasThrown) {
    after_watchdog = fail;
    EXPECT_THROW(run_for(10s), std::runtime_error);
    run_for(10s);
    EXPECT_THAT(fail_safes, ElementsAre(commanded + patience()));
    EXPECT_EQ(watchdogs, fail_safes);
}

TEST_F(FailSafe, ComesAgainUntilItIsTakenOrACommandComes) {
    after_fail_safe = fail;
    EXPECT_THROW(run_for(10s), std::runtime_error);
    EXPECT_THROW(run_for(10s), std::runtime_error);
    after_fail_safe = nullptr;
    run_for(10ms);
    relay(issued(101));
    const Instant due = now + patience();
    run_for(10s);
    EXPECT_THAT(fail_safes, ElementsAre(commanded + patience(), commanded + 2 * patience(), due));
}

TEST_F(Watchdog, FollowsAChangeOfPeriod) {
    flow.period = 1h;
    join();
    relay(issued(100));
    flow.period = 250ms;
    open(flow);
    const Instant due = now + patience();
    run_for(500ms);
    open(flow);
    run_for(10s);
    EXPECT_THAT(watchdogs, ElementsAre(due));
}

TEST_F(Watchdog, IsNotPutOffByAChangeAfterTheLastCommand) {
    flow.period = 5s;
    join();
    relay(issued(100));
    const Instant last = now;
    run_for(12s);
    flow.deadline += 100ms;
    open(flow);
    run_for(30s);
    EXPECT_THAT(watchdogs, ElementsAre(last + patience()));
}

/// A relay holds commands back, and passes them on as new ones.
class LyingRelay : public Commands {
protected:
    LyingRelay() {
        at_device = at_gateway = {ClockMapping{}, 0, {old_key}};
        join();
    }

    /// Whether the valve obeys it. The relay says that it expires `added` later than it does.
    bool passes_on(Duration added) {
        const Instant expires = now + life_of(Kind::command, flow);
        ++serial;
        Message held =
            make_message(Kind::command, flow, serial, numbered(serial), expires + added,
                         MessageKey(keys_of(device_address).device), false, false, at_gateway.of_command(expires));
        run_for(std::max<Duration>(added, 1ms));
        commands.clear();
        relay(held);
        run_for(flow.deadline);
        return !commands.empty();
    }

    static constexpr std::uint32_t old_key = 0x11111111;
    static constexpr std::uint32_t new_key = 0x77777777;
    Serial serial = 100;
};

TEST_F(LyingRelay, GivesNoCommandMoreThanAStep) {
    for (Duration added = Occasions::most_gain; added < 10s; added += added / 8) {
        EXPECT_FALSE(passes_on(added));
        ASSERT_TRUE(passes_on(-flow.deadline / 2));
    }
}

TEST_F(LyingRelay, ThatIsRevokedBringsNoCommandToAValveThatLacksTheNewHopKey) {
    at_gateway.hop_keys = {new_key, old_key};
    EXPECT_FALSE(passes_on(4 * flow.deadline));
    EXPECT_FALSE(passes_on(0s));
    command(flow, ++serial);
    run_for(flow.deadline);
    EXPECT_THAT(commands, IsEmpty());
    at_device.hop_keys = {old_key, new_key};
    command(flow, ++serial);
    run_for(flow.deadline);
    EXPECT_THAT(commands, ElementsAre(numbered(serial)));
    EXPECT_GT(gateway.proofs.back().sent_after, now - 2s);
}

TEST_F(LyingRelay, KnownIssueWithThePresentHopKeyMakesACommandLateByLessThanAStep) {
    int late = 0;
    for (int each = 0; each < 10; ++each) late += passes_on(2 * flow.deadline) ? 1 : 0;
    expect_known_issue(late, {.right = testing::Eq(0), .at_worst = testing::Le(10)});
}

}  // namespace
}  // namespace punctual::mesh

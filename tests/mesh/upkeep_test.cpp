#include <gtest/gtest.h>

#include <functional>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/grant_issuer.hpp"
#include "punctual/mesh/ends/reporter.hpp"
#include "punctual/mesh/ends/source.hpp"
#include "punctual/mesh/link/seen_messages.hpp"

namespace punctual::mesh {
namespace {

class SpareGrants : public testing::Test {
protected:
    static constexpr int tolerated = 8;

    void set_spare(bool spare) { issuer.set({sensor_flow.id, FlowState::pending, spare}); }
    /// The grant that answers it.
    std::optional<Grant> receive(Kind kind) {
        now += 100ms;
        return issuer.on_message(now, {.kind = kind, .flow = sensor_flow.id});
    }

    GrantIssuer issuer{tolerated};
    Instant now = start;
};

TEST_F(SpareGrants, ShortSpellsAreNotWorthOne) {
    for (int spell = 0; spell < 5; ++spell) {
        for (const bool spare : {true, false}) {
            set_spare(spare);
            EXPECT_EQ(issuer.grant(sensor_flow.id).spare, spare);
            for (int reading = 1; reading < tolerated; ++reading) EXPECT_FALSE(receive(Kind::reading));
        }
    }
}

TEST_F(SpareGrants, ASensorThatSpendsMoreIsToldAndLaterReleased) {
    set_spare(true);
    for (int reading = 1; reading < tolerated; ++reading) EXPECT_FALSE(receive(Kind::reading));
    EXPECT_TRUE(receive(Kind::reading).value().spare);
    set_spare(false);
    EXPECT_FALSE(receive(Kind::spare_reading).value().spare);
}

TEST_F(SpareGrants, ExtraHeartbeatsSpendAsReadingsDo) {
    set_spare(true);
    for (int heartbeat = 0; heartbeat < 10 * tolerated; ++heartbeat) EXPECT_FALSE(receive(Kind::proof));
    const Message extra{.kind = Kind::proof, .extra = true, .flow = sensor_flow.id};
    for (int heartbeat = 1; heartbeat < tolerated; ++heartbeat) EXPECT_FALSE(issuer.on_message(now, extra));
    EXPECT_TRUE(issuer.on_message(now, extra).value().spare);
}

TEST_F(SpareGrants, ASensorThatHasGivenWayByItselfNeedsNone) {
    set_spare(true);
    for (int reading = 0; reading < 10 * tolerated; ++reading) EXPECT_FALSE(receive(Kind::spare_reading));
}

TEST_F(SpareGrants, ASensorThatAnotherGatewayToldIsReleased) {
    set_spare(true);
    issuer.on_held(now, {sensor_flow.id, FlowState::pending, true});
    EXPECT_FALSE(receive(Kind::proof));
    set_spare(false);
    EXPECT_FALSE(receive(Kind::proof).value().spare);
}

/// A hundred flows that each send ten messages a second.
class BusyGateway : public testing::Test {
protected:
    static constexpr std::uint16_t flows = 100;

    BusyGateway() { grants_in(3s); }
    void set_all(FlowState state, bool spare) {
        for (std::uint16_t flow = 0; flow < flows; ++flow) issuer.set({FlowId{flow}, state, spare});
    }
    int grants_in(Duration span, Duration gap = 1ms) {
        int grants = 0;
        for (std::int64_t message = 0; message < span / gap; ++message) {
            now += gap;
            issuer.on_traffic(now, Direction::up);
            grants +=
                issuer.on_message(now, {.kind = Kind::proof, .flow = static_cast<FlowId>(message % flows)}) ? 1 : 0;
        }
        return grants;
    }

    GrantIssuer issuer{0, 500};
    Instant now = start;
};

TEST_F(BusyGateway, TellsFewStatesWhileARelayShedsAlthoughItIsCalm) {
    grants_in(10s, 10ms);
    const Payload shed = encode(ProofBody{.verdict = Verdict::shed});
    set_all(FlowState::degraded, false);
    issuer.on_message(now, {.kind = Kind::proof, .payload = {shed.begin(), shed.end()}});
    EXPECT_LE(grants_in(9s, 10ms), 5);
    EXPECT_GT(grants_in(11s, 10ms), 90);
}

TEST_F(BusyGateway, TellsFewStatesUntilItIsCalm) {
    set_all(FlowState::admitted, false);
    EXPECT_EQ(grants_in(10s), 5);
    EXPECT_GT(grants_in(10s, 10ms), 90);
}

TEST_F(BusyGateway, TellsASensorThatSendsExtraHeartbeatsItsStateAtOnce) {
    set_all(FlowState::admitted, false);
    EXPECT_EQ(grants_in(50ms), 1);
    const Message extra{.kind = Kind::proof, .extra = true, .flow = FlowId{flows - 1}};
    EXPECT_EQ(issuer.on_message(now, extra).value().state, FlowState::admitted);
}

TEST_F(BusyGateway, MakesFewFlowsSpareAndReleasesThemAtOnce) {
    set_all(FlowState::pending, true);
    const int told = grants_in(10s);
    EXPECT_EQ(told, 15);
    set_all(FlowState::pending, false);
    EXPECT_EQ(grants_in(100ms), told);
}

struct RecordingCarrier final : Carrier {
    void set_flow(Instant /*now*/, const FlowSpec& /*flow*/, bool /*open*/) override {}
    [[nodiscard]] Occasions occasions() const override { return dates; }
    void submit(Instant /*now*/, const Message& message) override { last = all.emplace_back(message); }
    std::optional<PathReport> assess(Instant /*now*/, const FlowSpec& /*flow*/, const Offered& offered) override {
        return PathReport{.verdict = offered.rank > level ? Verdict::shed : verdict};
    }
    [[nodiscard]] bool warns_of_way_up(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_shaky(Instant /*now*/) const override { return false; }
    [[nodiscard]] bool is_crowded() const override { return crowded; }
    [[nodiscard]] bool has_waiting(FlowId /*flow*/, Instant /*since*/) const override { return is_backed_up; }
    [[nodiscard]] std::size_t queued() const override { return 0; }
    void on_frame(Instant /*now*/, std::size_t /*radio*/, const Reception& /*reception*/) override {}
    void on_transmit_done(Instant /*now*/, std::size_t /*radio*/, const TransmitResult& /*result*/) override {}
    void on_energy(Instant /*now*/, std::size_t /*radio*/, Channel /*channel*/, float /*dbm*/) override {}
    void on_wakeup(Instant /*now*/) override {}
    [[nodiscard]] Instant next_wakeup() const override { return never; }

    Message last;
    std::vector<Message> all;
    Verdict verdict = Verdict::fits;
    bool is_backed_up = false;
    bool crowded = false;
    Occasions dates;
    FlowRank level = last_rank;
};

class Proofs : public testing::Test {
protected:
    Reporter make_reporter() { return {start, sensor_flow, carrier, key, blocks, random}; }
    /// When a flow reports before `end`, if it has a way up from `way_at` on.
    std::vector<Instant> report_times(Instant way_at, Instant end) {
        Reporter reporter = make_reporter();
        std::vector<Instant> times;
        for (Instant now = start; now < end; now += 10ms) {
            if (!reporter.wants_company(now)) continue;
            reporter.send(now, 0, now >= way_at ? std::optional(PathReport{}) : std::nullopt);
            if (now >= way_at) times.push_back(now);
        }
        return times;
    }

    RecordingCarrier carrier;
    Flash flash;
    const Blocks blocks{flash};
    const MessageKey key{keys_of(device_address).device, "PT-1.PV"};
    Random random{1, 1};
};

struct IdleListener final : DeviceListener {
    void on_command(Instant /*now*/, FlowId /*flow*/, const Payload& /*payload*/) override {}
    void on_watchdog(Instant /*now*/, FlowId /*flow*/) override {}
};

class GivenUpSensor : public Proofs {
protected:
    /// Whether it sends the last of so many readings.
    bool sends(Duration period, std::int64_t readings = 10) {
        Blocks own_blocks(flash);
        BurstNote bursts(start, flash, own_blocks);
        Drops drops;
        IdleListener listener;
        const FlowSpec flow{.period = period, .min_period = period, .deadline = 1s, .q = 0.9, .priority = 0};
        Source source(start, flow, 0, {carrier, key, flash, own_blocks, bursts, random, drops, start}, listener);
        source.on_grant(start, {flow.id, FlowState::degraded, true});
        sent_after.clear();
        Instant proved_at = start;
        for (int reading = 0; reading < readings; ++reading) {
            const Instant now = start + reading * period;
            if (level_after) carrier.level = level_after(reading * period);
            if (source.wants_roll(now)) {
                RollCall roll(source.next_roll(now));
                source.answer(now, roll);
                roll.send(now);
                last_silence = now - std::exchange(proved_at, now);
            }
            carrier.last = {};
            source.send(now, Payload(flow.payload_bytes));
            if (carrier.last.kind == Kind::spare_reading) sent_after.push_back(reading * period);
        }
        return carrier.last.kind == Kind::spare_reading;
    }

    std::function<FlowRank(Duration)> level_after;  ///< Of its hop, if that changes.
    std::vector<Duration> sent_after;               ///< When each reading went, from the start.
    Duration last_silence{};                        ///< Between the last two heartbeats.
};

TEST_F(GivenUpSensor, GoesOnSendingBesideALowerPriorityIfItIsSlow) {
    carrier.level = rank_of({.priority = 3}, Tenure::single, false);
    EXPECT_TRUE(sends(250ms));
    EXPECT_FALSE(sends(20ms));
}

TEST_F(GivenUpSensor, IsNotShedForEverIfItIsLight) {
    carrier.level = last_class * ranks_per_class - 1;
    EXPECT_FALSE(sends(50ms, 15s / 50ms));
    for (const Duration span : {25s, 30s, 55s}) {
        EXPECT_TRUE(sends(50ms, span / 50ms));
        EXPECT_EQ(class_of(rank_of(carrier.last)), last_class);
    }
    EXPECT_FALSE(sends(10ms, 25s / 10ms));
}

TEST_F(GivenUpSensor, WaitsNoLongerIfItsHopTakesItBackForMoments) {
    level_after = [](Duration time) -> FlowRank {
        return time % 15s >= 13s ? last_rank : last_class * ranks_per_class - 1;
    };
    EXPECT_FALSE(sends(50ms, 19s / 50ms));
    EXPECT_TRUE(sends(50ms, 25s / 50ms));
}

TEST_F(GivenUpSensor, TricklesAfterAWhileIfItIsHeavy) {
    carrier.level = last_class * ranks_per_class - 1;
    sends(10ms, 25s / 10ms);
    ASSERT_GE(sent_after.size(), 3s / 90ms);
    EXPECT_GE(sent_after.front(), 20s);
    for (std::size_t next = 1; next < sent_after.size(); ++next)
        EXPECT_EQ(sent_after[next] - sent_after[next - 1], 90ms);
}

TEST_F(GivenUpSensor, KeepsSayingThatItIsShedWhileItTrickles) {
    carrier.level = last_class * ranks_per_class - 1;
    sends(10ms, 19s / 10ms);
    EXPECT_GE(last_silence, 5s);
    sends(10ms, 30s / 10ms);
    EXPECT_LT(last_silence, 2s);
}

TEST_F(GivenUpSensor, StaysShedWhileFlowsThatAreNotGivenUpAre) {
    carrier.level = rank_of({.priority = 3}, Tenure::single, false);
    EXPECT_FALSE(sends(50ms, 25s / 50ms));
    sends(10ms, 25s / 10ms);
    EXPECT_TRUE(sent_after.empty());
}

/// A slow sensor of priority 3 whose two allowed misses ask for ten heartbeats a second.
class SmallBudget : public Proofs {
protected:
    /// The heartbeats that it sends in ten seconds, after two in which it settles.
    std::vector<Message> heartbeats() {
        run_for(2s);
        carrier.all.clear();
        run_for(10s);
        std::erase_if(carrier.all, [](const Message& proof) { return proof.payload.size() > 1; });
        return carrier.all;
    }
    void run_for(Duration span) {
        for (const Instant end = now + span; now < end; now += 10ms) {
            source.on_wakeup(now);
            if (!source.wants_roll(now)) continue;
            RollCall roll(source.next_roll(now));
            source.answer(now, roll);
            roll.send(now);
        }
    }

    const FlowSpec flow{.period = 1h, .min_period = 250ms, .deadline = 1s, .q = 0.999, .priority = 3};
    Instant now = start;
    Blocks own_blocks{flash};
    BurstNote bursts{start, flash, own_blocks};
    Drops drops;
    IdleListener listener;
    Source source{start, flow, 0, {carrier, key, flash, own_blocks, bursts, random, drops, now}, listener};
};

TEST_F(SmallBudget, HasTheFirstRankOnlyForTheHeartbeatsThatItsLeaseNeeds) {
    source.on_grant(now, {flow.id, FlowState::admitted});
    const std::vector<Message> sent = heartbeats();
    EXPECT_GE(sent.size(), 97);
    const auto ranked = [&](FlowRank rank) {
        return std::ranges::count_if(sent, [&](const Message& proof) { return rank_of(proof) == rank; });
    };
    EXPECT_GE(ranked(0), 6);
    EXPECT_LE(ranked(0), 8);
    EXPECT_EQ(ranked(0) + ranked(rank_of(flow, Tenure::single, false)), std::ssize(sent));
}

TEST_F(SmallBudget, GoesAfterEveryAdmittedFlowOnceItIsGivenUpButStillSendsWhatWouldAdmitIt) {
    source.on_grant(now, {flow.id, FlowState::refused, true});
    const FlowRank least_admitted = rank_of({.priority = 3, .payload_bytes = 64}, Tenure::single, false);
    EXPECT_GE(
        std::ranges::count_if(heartbeats(), [&](const Message& proof) { return rank_of(proof) > least_admitted; }), 90);
}

TEST_F(SmallBudget, RestsWhileFlowsThatAreGivenUpAreShedAndNoLonger) {
    source.on_grant(now, {flow.id, FlowState::refused, true});
    carrier.level = last_class * ranks_per_class - 1;
    EXPECT_LE(heartbeats().size(), 2);
    carrier.level = last_rank;
    run_for(3s);
    EXPECT_GE(heartbeats().size(), 95);
}

TEST_F(SmallBudget, EndsItsRestOnceItsWayHasLongBeenClear) {
    for (int spell = 0; spell < 10; ++spell) {
        carrier.crowded = true;
        run_for(5min);
        carrier.crowded = false;
        run_for(26s);
        for (int span = 0; span < 8; ++span) EXPECT_GE(heartbeats().size(), 95);
    }
}

TEST_F(SmallBudget, TakesEverLongerTurnsOnACrowdedWayUntilItIsAdmitted) {
    carrier.crowded = true;
    Duration turn{};
    Duration longest_turn{};
    Duration all_turns{};
    for (const Instant end = now + 1h; now < end;) {
        carrier.all.clear();
        run_for(1s);
        const bool is_on = carrier.all.size() >= 9;
        turn = is_on ? turn + 1s : 0s;
        all_turns += is_on ? 1s : 0s;
        longest_turn = std::max(longest_turn, turn);
    }
    EXPECT_GE(longest_turn, 60s);
    EXPECT_LT(all_turns, 20min);
    source.on_grant(now, {flow.id, FlowState::admitted});
    for (int span = 0; span < 10; ++span) EXPECT_GE(heartbeats().size(), 95);
}

TEST_F(SmallBudget, KeepsOnlyItsLeaseOnAWayThatFailsOrIsBackedUp) {
    carrier.verdict = Verdict::weak_link;
    EXPECT_LE(heartbeats().size(), 8);
    carrier.verdict = Verdict::fits;
    run_for(3s);
    EXPECT_GE(heartbeats().size(), 95);
    carrier.is_backed_up = true;
    const std::size_t sent = heartbeats().size();
    EXPECT_GE(sent, 6);
    EXPECT_LE(sent, 8);
}

TEST_F(Proofs, TheFirstReportIsRepeatedOnceBeforeTheRoutineOnes) {
    EXPECT_EQ(report_times(start, start + 45s).size(), 2);
}

TEST_F(Proofs, ARegionsFirstReportsAreSpreadAndARestartedDevicesIsPrompt) {
    int at_once = 0;
    for (int flow = 0; flow < 200; ++flow) {
        at_once += report_times(start + 30s, start + 35s).at(0) < start + 30500ms ? 1 : 0;
        EXPECT_LT(report_times(start + 500ms, start + 5s).at(0), start + 850ms);
    }
    EXPECT_LT(at_once, 100);
}

TEST(SeenMessages, TakeARepeatedBundleOfReceiptsOnce) {
    SeenMessages seen(16);
    Message bundle{.kind = Kind::receipt, .bundled = true, .expires = start + notice_life};
    ASSERT_TRUE(seen.add(start, bundle));
    bundle.urgent = true;
    EXPECT_TRUE(seen.add(start + 300ms, bundle));
    EXPECT_FALSE(seen.add(start + 330ms, bundle));
}

TEST_F(Proofs, HeartbeatsAreBareUnlessARelayWouldTakeThemForCopies) {
    carrier.dates.time.emplace();
    for (const Duration gap : {100ms, 300ms, 700ms, 1350ms}) {
        Reporter reporter = make_reporter();
        reporter.send(start, 0, PathReport{});
        SeenMessages seen(4096);
        for (Instant now = start + gap; now < start + 60s; now += gap) {
            reporter.send_heartbeat(now, 0, {});
            EXPECT_TRUE(seen.add(now, carrier.last));
            const bool bare = carrier.last.payload.front() < ProofBody::bare_beats;
            EXPECT_TRUE(now < start + 5s ? !bare : bare || gap < 700ms);
        }
    }
}

}  // namespace
}  // namespace punctual::mesh

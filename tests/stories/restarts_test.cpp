#include "punctual/gateway/store_tracker.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

class Restarts : public Story {
protected:
    /// A flow two hops out, whose device restarts five times from 30 s on.
    FlowId restarts_five_times(const FlowSpec& spec) {
        two_gateways();
        repeater(1, 0);
        const FlowId id = flow(2, 0, spec);
        for (Duration at = 30s; at < 40s; at += 2s) happens(at, 100ms, event::PowerOff{{device_of(id)}});
        return id;
    }
};

TEST_F(Restarts, ASensorRestartsFiveTimesInTenSeconds) {
    const FlowId sensor = restarts_five_times(fast_reading);
    begin(180s);
    run_until(45s);
    const FlowStatus after = status(sensor);
    end();
    int silent_lives = 0;
    for (Duration at = 30s; at < 40s; at += 2s) silent_lives += arrived(sensor, at, at + 2s) == 0 ? 1 : 0;
    expect_on_most_seeds(silent_lives, wrong_on_8_in_100, {.right = 0, .at_worst = testing::Le(3)});
    EXPECT_GE(arrived(sensor, 41s, 180s), 0.99);

    // Nobody can know that it sent nothing while it was off. So each promised period without a reading may be charged,
    // and one more at each end of a run of them.
    int missed = 0;
    int chargeable = 0;
    bool in_run = false;
    for (Duration at = 25s; at < 45s; at += fast_reading.period) {
        const bool empty = held(sensor, at, at) && arrived(sensor, at, at + fast_reading.period) == 0;
        chargeable += empty ? (in_run ? 1 : 3) : 0;
        in_run = empty;
    }
    for (const auto& message : messages(sensor)) {
        const Duration at = message.sent.time_since_epoch();
        missed += !message.arrived() && held(sensor, at, at) ? 1 : 0;
    }
    EXPECT_GE(after.budget - after.budget_left, missed);
    EXPECT_LE(after.budget - after.budget_left, chargeable);
    // The first restart's misses leave the window 2,000 readings later, and it has long proved its path by then.
    expect_on_most_seeds(held_from({sensor}, 177s), wrong_on_3_in_100,
                         {.right = testing::Le(133), .at_worst = testing::Le(136)});
}

TEST_F(Restarts, ASensorWithBudgetLeftIsBackWithinAMinuteOfFiveRestarts) {
    const FlowId sensor = restarts_five_times(reading);
    begin(120s);
    end();
    EXPECT_TRUE(held(sensor, 98s, 117s));
}

TEST_F(Restarts, ANewPlantLosesPowerBeforeAnyGatewayHasSynced) {
    two_gateways();
    const FlowId sensor = flow(1, 0, reading);
    // No part of the write that is under way survives.
    for (const std::size_t gateway : {0, 1})
        trial.mishaps.push_back({swarm::Mishap::Kind::full_disk, 200us, 1ms, gateway});
    happens(400us, 1s, event::PowerOff{{0, 1}});
    begin(33s);
    end();
    EXPECT_TRUE(held(sensor, 20s, 30s));
}

TEST_F(Restarts, AValveRestartsFiveTimesInTenSeconds) {
    const FlowId valve = restarts_five_times(command);
    begin(120s);
    end();
    EXPECT_GE(arrived(valve, 43s, 120s), 0.99);
    EXPECT_TRUE(held(valve, 110s, 117s));
}

TEST_F(Restarts, AllGatewaysAreOffForTenMinutes) {
    const auto flows = grid(4);
    happens(30s, 600s, event::PowerOff{{0, 1, 2}});
    begin(720s);
    end();
    for (const FlowId flow : flows) {
        EXPECT_TRUE(held(flow, 29s, 30s));
        EXPECT_TRUE(held(flow, 690s, 717s));
    }
}

TEST_F(Restarts, HalfTheDevicesRestartAtOnce) {
    const auto flows = grid(7);
    event::PowerOff half;
    for (const FlowId flow : flows) {
        if (random.chance(0.5)) half.devices.push_back(device_of(flow));
    }
    happens(40s, 1s, half);
    begin(110s);
    end();
    for (const FlowId flow : flows) {
        EXPECT_TRUE(held(flow, 39s, 40s));
        EXPECT_TRUE(held(flow, 100s, 100s));
    }
}

class Wraps : public Story, public testing::WithParamInterface<std::uint32_t> {};

// Clocks wrap 5 to 100 s in. The sensor passes the end of a block of serials at 82 s, and the relay the end of a block
// of frame counters before the restarts.
TEST_P(Wraps, EveryClockAndCounterStartsJustBeforeItWraps) {
    two_gateways();
    const std::size_t relay = repeater(1, 0);
    const FlowId sensor = flow(2, 0, {.period = 5ms, .deadline = 250ms, .q = 0.8});
    const FlowId valve = flow(1, 1, command);
    trial.options.clock_start = ClockStart::before_wrap;
    trial.options.boot_count = GetParam();
    happens(400s, 1s, event::PowerOff{{0, relay, device_of(sensor), device_of(valve)}});
    sim::Simulation& simulation = begin(430s);
    for (const std::size_t index : simulation.gateways()) {
        simulation.gateway(index).boot_counter().write(GetParam());
        // A gateway that has run before and has an empty disk would have lost it.
        simulation.gateway(index).disk().write_now({.notes = StoreTracker::first_notes(false)});
    }
    end();
    for (const FlowId flow : {sensor, valve}) {
        EXPECT_TRUE(held(flow, 20s, 400s));
        EXPECT_GE(arrived(flow, 20s, 400s), 0.99);
        EXPECT_GE(arrived(flow, 410s, 430s), 0.99);
    }
}

INSTANTIATE_TEST_SUITE_P(BootCounts, Wraps, testing::Values(0xfeU, 0xfffeU, 0xff'fffeU, 0x7fff'fffeU, 0xffff'fffeU));

}  // namespace
}  // namespace punctual

#include "stories/story.hpp"

namespace punctual {
namespace {

using swarm::Mishap;
using swarm::Party;

class Controllers : public Story {
protected:
    Controllers() {
        two_gateways();
        gateway(0, 0);
        repeater(1, 0);
        sensor = flow(2, 0, fast_reading);
        valve = flow(1, 1, {.direction = Direction::down, .period = 100ms, .deadline = 100ms, .q = 0.95});
    }

    /// The primary stops being heard at 30 s, and is back at 40 s.
    void expect_the_standby_to_take_over_for_good() {
        trial.standby = true;
        begin(63s);
        end();
        EXPECT_GE(arrived(valve, 20s, 29s), 0.99);
        const auto first = std::ranges::find_if(
            messages(valve), [](const auto& message) { return message.issuer == Party::standby && message.arrived(); });
        ASSERT_NE(first, messages(valve).end());
        EXPECT_GT(to_seconds(first->sent.time_since_epoch()), 30);
        EXPECT_LE(to_seconds(first->handed_over[1]->time_since_epoch()), 31);
        EXPECT_GE(arrived(valve, 31s, 60s, Party::standby), 0.99);
        EXPECT_EQ(arrived(valve, 31s, 60s, Party::primary), 0);
        EXPECT_FALSE(status(valve).in_charge);
        EXPECT_FALSE(held(valve, 60s, 60s));
    }

    FlowId sensor;
    FlowId valve;
};

TEST_F(Controllers, AStandbyTakesOverFromOneThatIsKilled) {
    trial.mishaps.push_back({Mishap::Kind::controller_off, 30s, 10s});
    expect_the_standby_to_take_over_for_good();
}

TEST_F(Controllers, AStandbyTakesOverFromOneThatIsPaused) {
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 30s, 10s});
    expect_the_standby_to_take_over_for_good();
}

TEST_F(Controllers, AStandbyTakesOverFromOneThatIsCutOff) {
    happens(30s, 10s, event::Partition{{{{0, 1, 2}}, {{}, true}}});
    expect_the_standby_to_take_over_for_good();
}

TEST_F(Controllers, OneThatRestartsOrPausesIsHandedNothingStaleOrTwice) {
    Duration at = 20s;
    for (const Duration lasts : {1ms, 20ms, 200ms, 3000ms}) {
        trial.mishaps.push_back({Mishap::Kind::controller_off, at, lasts});
        trial.mishaps.push_back({Mishap::Kind::controller_paused, at + 10s, lasts});
        at += 20s;
    }
    begin(at + 23s);
    end();
    for (const FlowId flow : {sensor, valve}) EXPECT_GE(arrived(flow, at, at + 20s), 0.99);
}

// Only the primary misses what it sleeps through. The standby then has a few misses of its own to save.
TEST_F(Controllers, AStandbyThatStandsInDoesNotRefillThePrimarysBudget) {
    trial.standby = true;
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 30s, 4s});
    happens(40s, 500ms, event::Obstruct{{device_of(sensor)}, 120});
    trial.mishaps.push_back({Mishap::Kind::controller_off, 50s, 2s});
    begin(63s);
    run_until(49s);
    const auto left = status(sensor).budget_left;
    ASSERT_LT(left, 80);
    run_until(59s);
    EXPECT_LE(status(sensor).budget_left, left);
    end();
}

TEST_F(Controllers, ThreeThatAreKilledInAnAlarmLeaveTheirFlowsPromised) {
    const FlowId strict = flow(0, 1, {.direction = Direction::down, .period = 100ms, .deadline = 100ms, .q = 0.99});
    for (const Duration at : {30s, 40s, 50s}) trial.mishaps.push_back({Mishap::Kind::controller_off, at, 1s});
    begin(83s);
    end();
    for (const FlowId flow : {sensor, strict}) EXPECT_TRUE(held(flow, 56s, 80s));
}

/// Notes when a device's watchdog fires.
class Watched final : public sim::DeviceProgram {
public:
    Watched(std::unique_ptr<DeviceProgram> program, const DriftingClock& clock, std::vector<double>& fired_s)
        : program_(std::move(program)), clock_(clock), fired_s_(fired_s) {}

    [[nodiscard]] Instant next_wakeup() const override { return program_->next_wakeup(); }
    void on_wakeup(Instant now, Device& device) override { program_->on_wakeup(now, device); }
    void on_command(Instant now, FlowId flow, const Payload& payload) override {
        program_->on_command(now, flow, payload);
    }
    void on_watchdog(Instant now, FlowId flow) override {
        program_->on_watchdog(now, flow);
        fired_s_.push_back(to_seconds(clock_.when(now).time_since_epoch()));
    }

private:
    std::unique_ptr<DeviceProgram> program_;
    const DriftingClock& clock_;
    std::vector<double>& fired_s_;
};

TEST_F(Controllers, AValvesWatchdogFiresWhateverStopsItsCommands) {
    std::vector<double> fired_s;
    trial.options.device_program = [&](Instant now, const ApplicationSetting& setting, Address device) {
        return std::make_unique<Watched>(sim::scenario_device(now, setting, device), setting.clock, fired_s);
    };
    trial.mishaps.push_back({Mishap::Kind::controller_off, 30s, 5s});
    trial.mishaps.push_back({Mishap::Kind::controller_paused, 60s, 5s});
    happens(90s, 5s, event::PowerOff{{0, 1, 2}});
    happens(120s, 5s, event::Obstruct{{device_of(valve)}, 120});
    begin(153s);
    end();
    for (const double stopped_s : {30, 60, 90, 120, 150}) {
        const auto soon_after = [&](double at_s) { return at_s > stopped_s + 1 && at_s < stopped_s + 2; };
        EXPECT_EQ(std::ranges::count_if(fired_s, soon_after), 1) << stopped_s;
    }
}

}  // namespace
}  // namespace punctual

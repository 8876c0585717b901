#include <set>

#include "stories/links.hpp"
#include "support/known_issue.hpp"

namespace punctual {
namespace {

TEST_F(Links, HalfTheAcknowledgementsAtARelayAreLostInAnAlarm) {
    two_gateways();
    const std::size_t relay = repeater(1, 0);
    FlowSpec spec = reading;
    spec.min_period = 50ms;
    const std::vector sensors{flow(2, 0, spec), flow(2, 0.1, spec), flow(2, -0.1, spec)};
    happens(30s, 30s, event::Alarm{{0, 1, 2}, 50ms});
    begin(63s);
    run_until(30s);
    frames.clear();
    const double earlier_arrivals = arrivals(0) + arrivals(1);
    loses_half_its_acks = relay;
    end();

    // Each of the two hops now takes two tries on average.
    constexpr double sent = 3 * 30 * 20;
    double all_frames = 0;
    for (const auto& [link, count] : frames) all_frames += count;
    EXPECT_LT(all_frames / sent, 1.5 * 2 * 2);
    EXPECT_LT((arrivals(0) + arrivals(1) - earlier_arrivals) / sent, 2);
    for (const FlowId sensor : sensors) EXPECT_GE(arrived(sensor, 30s, 60s), 0.95);
}

TEST_F(Links, TwoGatewaysHearTheSameReadingsAndOneCrashes) {
    two_gateways();
    gateway(9, 9);
    const FlowId sensor = flow(1, 0, fast_reading);
    happens(40s, 5s, event::PowerOff{{0}});
    loses_half_its_acks = device_of(sensor);
    begin(63s);
    run_until(40s - 1ms);
    const auto sent = static_cast<double>(messages(sensor).size());
    EXPECT_GT(arrivals(0) + arrivals(1), sent);
    EXPECT_LT(arrivals(0) + arrivals(1), 2 * sent);
    end();
    EXPECT_GE(arrived(sensor, 20s, 60s), 0.95);
}

TEST_F(Links, ANodeWhoseOnlyUplinkFailsDoesNotAdoptItsChild) {
    two_gateways();
    const std::size_t uplink = repeater(1, 0);
    const std::vector line{flow(2, 0, fast_reading), flow(3, 0, fast_reading), flow(4, 0, fast_reading)};
    happens(30s, 60s, event::PowerOff{{uplink}});
    begin(150s);
    end();
    for (std::size_t i = 0; i + 1 < line.size(); ++i) {
        EXPECT_EQ((frames[{device_of(line[i]), device_of(line[i + 1])}]), 0);
    }
    for (const FlowId flow : line) {
        EXPECT_TRUE(held(flow, 29s, 30s));
        EXPECT_GE(arrived(flow, 105s, 150s), 0.99);
    }
}

/// Whether it is the way down that is dead, and the second at which it dies.
class OneWayLink : public Links, public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(OneWayLink, AValveTakesTheLongerWay) {
    const auto [down_is_dead, from_s] = GetParam();
    two_gateways();
    repeater(0.4, 0.9);
    const FlowId valve = flow(0.8, 0, command);
    begin(93s);
    run_until(from_s * 1s);
    for (const std::size_t gateway : {0, 1}) {
        dead.insert(down_is_dead ? Link{gateway, device_of(valve)} : Link{device_of(valve), gateway});
    }
    end();
    EXPECT_GE(arrived(valve, 40s, 90s), 0.99);
    EXPECT_TRUE(held(valve, 45s, 90s));
}

INSTANTIATE_TEST_SUITE_P(EitherWay, OneWayLink, testing::Combine(testing::Bool(), testing::Values(0, 30)));

/// The first patch tries the other gateway, and has to cross the dead link itself.
TEST_F(Links, AValveThatHearsNeitherGatewayGetsItsSecondPatchAtOnce) {
    two_gateways();
    repeater(0.4, 0.9);
    const FlowId valve = flow(0.8, 0, command);
    begin(63s);
    run_until(30s);
    for (const std::size_t gateway : {0, 1}) dead.insert({gateway, device_of(valve)});
    end();
    EXPECT_GE(arrived(valve, 37500ms, 60s), 0.99);
}

/// The gateways' frames reach a relay only faintly, and from 30 s not at all on the channels that commands have taken.
class DeafChannel : public Links {
protected:
    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override {
        if (now >= TrueTime{30s} || place.device > 1 || transmission.message_bytes == 0) return;
        if (only_the_last) deaf_on_.clear();
        deaf_on_.insert(transmission.channel);
    }

    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override {
        if (place.device != relay_ || number(reception.frame.source) > 1) return true;
        reception.rssi_dbm = -94;
        const bool is_heard = now < TrueTime{30s} || !deaf_on_.contains(reception.channel);
        unheard_ += is_heard ? 0 : 1;
        return is_heard;
    }

    FlowId play() {
        two_gateways();
        relay_ = repeater(1, 0);
        const FlowId valve = flow(2, 0, command);
        begin(93s);
        end();
        EXPECT_GT(unheard_, 0);
        return valve;
    }

    bool only_the_last = true;  ///< Of those channels.

private:
    std::size_t relay_ = 0;
    std::set<Channel> deaf_on_;
    int unheard_ = 0;
};

TEST_F(DeafChannel, TheOnlyRelayToAValveMovesToAnother) {
    const FlowId valve = play();
    EXPECT_GE(arrived(valve, 50s, 90s), 0.99);
    EXPECT_TRUE(held(valve, 90s, 90s));
}

// No noise shows the fault, and a link's strength is not measured again, so each new plan takes the same channels.
TEST_F(DeafChannel, KnownIssueOnEveryPlannedChannelCutsTheValveOff) {
    only_the_last = false;
    const FlowId valve = play();
    EXPECT_EQ(arrived(valve, 31s, 35s), 0);
    EXPECT_FALSE(held(valve, 90s, 90s)) << "it must at least be marked";
    expect_known_issue(arrived(valve, 50s, 90s), {.right = testing::Ge(0.99), .at_worst = testing::Ge(0)});
}

TEST_F(Links, AValveJoinsLastAmongThreeTimesAsManyNeighboursAsATableHolds) {
    two_gateways();
    repeater(1, 0);
    std::vector<FlowId> flows;
    for (std::size_t i = 0; i < 3 * Hardware{}.neighbours; ++i) {
        flows.push_back(flow(2, 0.4 * random.uniform() - 0.2, {.period = 4s, .deadline = 1s, .q = 0.9}));
    }
    const FlowId valve = flow(2, 0, command);
    happens(0s, 70s, event::PowerOff{{device_of(valve)}});
    begin(123s);
    end();
    EXPECT_TRUE(held(valve, 90s, 120s));
    EXPECT_GE(arrived(valve, 80s, 120s), 0.95);
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 120s, 120s));
}

}  // namespace
}  // namespace punctual

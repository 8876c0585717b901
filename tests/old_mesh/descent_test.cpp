#include "punctual/mesh/old/forward/descent.hpp"

#include <gtest/gtest.h>

#include <set>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/forward/vigil.hpp"
#include "punctual/mesh/old/routers/path.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address relay{10};
constexpr Address other_relay{11};
constexpr FlowId valve{1};
constexpr FlowId other_valve{2};

struct NotingRadio final : Radio {
    void listen(Channel channel) override { listens = channel; }
    void open_window(const ReceiveWindow& /*window*/) override {}
    void load_windows(const WindowTable& /*table*/) override {}
    void set_overhearing(bool /*all_frames*/) override {}
    void join_group(std::optional<Address> /*group*/) override {}
    void load_ack(const AckBody& /*body*/, float /*power_dbm*/) override {}
    void load_key(const Key& /*key*/) override {}
    void transmit(const Transmission& transmission) override { last = transmission; }
    void cancel() override {}
    void measure_energy(Channel /*channel*/) override {}

    Transmission last;
    Channel listens = 0;
};

/// A relay at the start of its cycle, on solid links.
class CommandRelay : public testing::Test {
protected:
    CommandRelay() { radios.calendar().clock().lead(now, 1); }

    void offer(Address from, FlowId flow, double mean_ms) {
        const Packet packet{.counter = ++counter,
                            .advert = {.rank = 3 * rank_per_hop},
                            .hello = Hello{.channels = 1},
                            .offers = {{flow, {.rank = 8, .hops = 2, .state = encode(mean_ms, mean_ms)}}}};
        topology.neighbours().greet(now, from, packet, now, 30, Need::best_way_down);
        topology.downlinks().on_offers(now, from, packet);
    }

    void queue_command(FlowId flow, Duration life = 200ms) {
        queue.push(now, {.kind = Kind::command, .flow = flow, .expires = now + life, .payload = numbered(1)}, now,
                   gateway_address);
    }

    Step send() { return descent.send(now, 0, {}); }

    void acknowledge() {
        const Try ended = radios.on_done(now, 0, {.outcome = TransmitResult::Outcome::acknowledged, .started_at = now},
                                         topology.neighbours());
        descent.on_try(now, ended);
        queue.finish(0, true);
    }

    Instant now = start;
    std::uint32_t counter = 0;
    StationConfig config{.address = device_address, .router = "unplanned"};
    Random random{1};
    Flash flash;
    Drops drops;
    Blocks blocks{flash};
    FrameGuard guard{now, device_address, keys_of(device_address), blocks};
    NotingRadio radio;
    Radios radios{{&radio}, config.hardware, keys_of(device_address).frame, guard, random};
    Topology topology{now, config, 0, true, random, {}};
    HopWatch watch{now, device_address};
    std::unique_ptr<Router> router = make_router(config.router, config.hardware);
    Queue queue{8, drops};
    Descent descent{topology, radios, watch, *router, queue};
};

TEST_F(CommandRelay, ACommandJoinsAFrameOnAWayThatIsALittleDearerButNotOnOneThatIsMuchDearer) {
    for (const auto& [mean_ms, left_behind] : {std::pair(13, 0), std::pair(30, 1)}) {
        offer(relay, valve, 10);
        offer(relay, other_valve, mean_ms);
        offer(other_relay, other_valve, 10);
        queue_command(valve);
        queue_command(other_valve);
        ASSERT_EQ(send().kind, Step::Kind::sent);
        EXPECT_EQ(radio.last.frame.destination, relay);
        acknowledge();
        EXPECT_EQ(queue.size(), left_behind);
        now += 10ms;
    }
}

TEST_F(CommandRelay, WaitsWhileTheNextRelayPassesTheLastCommandOn) {
    offer(relay, valve, 10);
    queue_command(valve);
    send();
    acknowledge();
    queue_command(valve);
    const Step step = send();
    EXPECT_EQ(step.kind, Step::Kind::held);
    EXPECT_EQ(step.until, now + 3ms);
    now = step.until;
    EXPECT_EQ(send().kind, Step::Kind::sent);
}

TEST_F(CommandRelay, GoesRoundARelayThatAppointmentsKeepBusyEvenWhileItIsFree) {
    offer(relay, valve, 10);
    offer(other_relay, valve, 14);
    topology.neighbours().find(relay)->prospect = {.cycle = 1, .busy = ticks_of({20, 36})};
    queue_command(valve);
    ASSERT_EQ(send().kind, Step::Kind::sent);
    EXPECT_EQ(radio.last.frame.destination, other_relay);
}

TEST_F(CommandRelay, GivesUpItsOwnAppointmentOnlyForACommandThatIsShortOfTime) {
    offer(relay, valve, 10);
    offer(other_relay, valve, 10);
    radios.calendar().page(0).receives = ticks_of({0, 30});
    queue_command(valve, 60ms);
    const Step step = send();
    EXPECT_EQ(step.kind, Step::Kind::held);
    EXPECT_GT(step.until, now + 15ms);
    queue.items().front().message.expires = now + 30ms;
    EXPECT_EQ(send().kind, Step::Kind::sent);
    EXPECT_EQ(radio.last.at, std::nullopt);
}

TEST_F(CommandRelay, GivesUpItsAppointmentsForACommandThatTheyShutOut) {
    offer(relay, valve, 10);
    Neighbour& next = *topology.neighbours().find(relay);
    Ticks& receives = radios.calendar().page(0).receives;
    receives = ticks_of({0, 52});
    next.took_from_at = now;
    queue_command(valve, 1s);
    for (int failures = 0; failures < 3; ++failures) {
        EXPECT_EQ(send().kind, Step::Kind::held);
        next.link.on_failure(now - 1ms);
    }
    // Its tries had many places.
    receives = ticks_of({0, 10});
    EXPECT_EQ(send().kind, Step::Kind::held);
    // The neighbour may be dead.
    receives = ticks_of({0, 52});
    next.took_from_at = now - 1s;
    EXPECT_EQ(send().kind, Step::Kind::held);
    next.took_from_at = now;
    EXPECT_EQ(send().kind, Step::Kind::sent);
}

TEST_F(CommandRelay, InsistsOnItsOnlyWayFromTheLastStretchOnAndOnBothChannels) {
    offer(relay, valve, 10);
    radios.calendar().page(0).receives = ticks_of({0, 30});
    queue_command(valve, 60ms);
    EXPECT_EQ(send().until, now + 60ms - Vigil::last_stretch);
    std::set<Channel> tried;
    for (now += 60ms - Vigil::last_stretch; now < start + 40ms; now += 3ms) {
        ASSERT_EQ(send().kind, Step::Kind::sent);
        EXPECT_EQ(radio.last.frame.destination, relay);
        tried.insert(radio.last.channel);
        radios.on_done(now, 0, {.outcome = TransmitResult::Outcome::no_ack, .started_at = now}, topology.neighbours());
        queue.finish(0, false);
    }
    EXPECT_EQ(tried, (std::set{first_channel, second_channel(config.hardware.channels, first_channel)}));
}

TEST_F(CommandRelay, AnOfferThatIsTooSlowKeepsCommandsAwayOnlyUntilItLapses) {
    offer(relay, valve, 60);
    const auto step_with = [&](Duration life) {
        queue_command(valve, life);
        return send().kind;
    };
    now += 4s;
    EXPECT_EQ(step_with(40ms), Step::Kind::given_up);
    now += 2s;
    EXPECT_EQ(step_with(8ms), Step::Kind::given_up);
    EXPECT_EQ(step_with(40ms), Step::Kind::sent);
}

TEST_F(CommandRelay, DoesNotInsistOnItsOnlySoundWayIfOnlyAWeakOneFits) {
    offer(relay, valve, 60);
    offer(other_relay, valve, 7);
    topology.neighbours().find(other_relay)->link = {now, safe_margin_db - 1};
    queue_command(valve, 40ms);
    ASSERT_EQ(send().kind, Step::Kind::sent);
    EXPECT_EQ(radio.last.frame.destination, other_relay);
}

TEST_F(CommandRelay, StopsListeningOutOnceItCarriesManyCommands) {
    radios.listen({12});
    radios.on_frame(now, {.channel = 12}, {.upkeep = Upkeep{.visit = Visit{.next = 12, .depends = true}}});
    const auto leaves_home = [&](Duration command_gap) {
        bool left = false;
        for (Duration time{}; time < 4s; time += 1ms, now += 1ms) {
            if (time % command_gap == 0us) radios.on_frame(now, {.channel = 12}, {.expected_rank = 0});
            radios.tune(now);
            left |= time > 2s && radio.listens != 12;
        }
        return left;
    };
    EXPECT_TRUE(leaves_home(250ms));
    EXPECT_FALSE(leaves_home(50ms));
}

TEST_F(CommandRelay, OfTwoRadiosThatListenOneStaysAtHomeUnlessItsOwnChannelIsWanted) {
    NotingRadio second;
    Radios both({&radio, &second}, config.hardware, keys_of(device_address).frame, guard, random);
    both.listen({11, 20});
    EXPECT_EQ(both.free_for(11), 0);
    EXPECT_EQ(both.free_for(15), 1);
    Packet packet{.hello = Hello{}};
    both.transmit(now, 1, 15, nullptr, packet);
    EXPECT_EQ(both.free_for(25), std::nullopt);
}

TEST(HomeChannels, DifferBetweenGatewaysWithTwoRadiosOnANarrowBand) {
    std::set<Channel> first;
    for (const Address gateway : {Address{0}, Address{1}, Address{2}})
        first.insert(spread_channels({11, 15, 20, 25, 26}, 2, gateway).front());
    EXPECT_EQ(first.size(), 3);
}

TEST(HomeChannels, AreHalfOfAWideBandUnderABackboneAndOtherwiseAllOfIt) {
    const std::vector<Channel> narrow{11, 15, 20, 25, 26};
    const std::vector<Channel> wide = Hardware().channels;
    EXPECT_EQ(home_channels(wide, true), (std::vector<Channel>{12, 14, 16, 18, 20, 22, 24, 26}));
    EXPECT_EQ(home_channels(wide, false), wide);
    EXPECT_EQ(home_channels(narrow, true), narrow);
}

}  // namespace
}  // namespace punctual::mesh::old

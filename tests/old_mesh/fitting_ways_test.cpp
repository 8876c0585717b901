#include <gtest/gtest.h>

#include "old_mesh/rig.hpp"
#include "punctual/mesh/old/routers/path.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {
namespace {

/// A node whose one way is through a relay that has five hops to go, and takes 60 ms for them on average.
class SlowRelay : public testing::TestWithParam<std::string> {
protected:
    SlowRelay() { relay.advert = {.rank = 5 * rank_per_hop, .hops = 5, .state = {MeanCode::encode(60)}}; }

    bool is_given(Kind kind, Duration left, std::uint8_t q_class = 2) {
        const Queued item{.arrived = start, .message = {.kind = kind, .q_class = q_class, .expires = start + left}};
        const bool down = item.message.goes_down();
        Way way{.next = &relay, .advert = relay.advert};
        if (down) way.advert.state = encode(60, 60, 20);
        const Outlook outlook{.now = start, .direction = down ? Direction::down : Direction::up, .ways = {&way, 1}};
        return router->choose(outlook, item) != nullptr;
    }

    Neighbour relay{.address = Address{7}, .link = {start, 20}};
    std::unique_ptr<Router> router = make_router(GetParam(), {});
};

TEST_P(SlowRelay, IsGivenAReadingOnlyIfItsBoundFits) {
    EXPECT_TRUE(is_given(Kind::reading, 250ms));
    EXPECT_FALSE(is_given(Kind::reading, 50ms));
}

TEST_P(SlowRelay, IsGivenACommandOnlyIfItsBoundFits) {
    EXPECT_TRUE(is_given(Kind::command, 250ms));
    EXPECT_FALSE(is_given(Kind::command, 20ms));
}

TEST_P(SlowRelay, IsGivenNothingOnItsMeanAloneWhateverTheQ) {
    for (const Kind kind : {Kind::reading, Kind::spare_reading, Kind::command}) {
        for (const std::uint8_t q_class : {0, 1, 2, 3}) {
            EXPECT_FALSE(is_given(kind, 70ms, q_class));
            EXPECT_TRUE(is_given(kind, 110ms, q_class));
        }
    }
}

TEST_P(SlowRelay, IsGivenNewsHoweverLittleTimeThatHas) {
    for (const Kind kind : {Kind::proof, Kind::receipt, Kind::late_reading}) EXPECT_TRUE(is_given(kind, 20ms));
}

TEST_P(SlowRelay, HasAHopToGoIfItIsOnlyBesideTheValve) {
    const Message command{.kind = Kind::command, .expires = start + 3ms};
    EXPECT_TRUE(router->fits(start, {.next = &relay}, command));
    EXPECT_FALSE(router->fits(start, {.next = &relay, .sideways = true}, command));
}

TEST_P(SlowRelay, TellsOfADeviationThatTakesNoLongFrameForFailedTries) {
    for (int i = 0; i < 200; ++i) {
        relay.link.on_success(start, 20);
        relay.link.on_try_time(6ms);
    }
    const Way last{.next = &relay, .advert = {.rank = 0}};
    const RouterState told = router->summarise({.now = start, .direction = Direction::down, .ways = {&last, 1}});
    const auto fits = [&](Duration left) {
        return router->fits(start, {.next = &relay, .advert = {.hops = 1, .state = told}},
                            {.kind = Kind::command, .q_class = 2, .expires = start + left});
    };
    EXPECT_TRUE(fits(15ms));
    EXPECT_FALSE(fits(6ms));
}

INSTANTIATE_TEST_SUITE_P(ByDefault, SlowRelay, testing::Values("backbone", "contention"));

/// The parameter is the time between readings: one that books appointments, and one that contends.
class SlowGateway : public testing::TestWithParam<int>, protected Rig {};

TEST_P(SlowGateway, GetsNoReadingThatItsBoundDoesNotFitEvenInTheFrameOfOneThatItDoes) {
    FlowSpec patient = sensor_flow;
    patient.period = patient.min_period = GetParam() * 1ms;
    FlowSpec hurried = patient;
    hurried.id = FlowId{5};
    hurried.deadline = 25ms;
    hurried.q = 0.99;
    // The other's turn comes first.
    patient.priority = 0;
    hurried.priority = 3;
    open(patient);
    open(hurried);
    const auto send_for = [&](Duration time) {
        gateway.arrivals.clear();
        for (const Instant end = now + time; now < end; run_for(patient.period)) {
            for (const FlowId flow : {patient.id, hurried.id}) device->send(now, flow, numbered(1));
        }
    };
    const auto arrived = [&](const FlowSpec& flow) {
        return std::ranges::count(gateway.arrivals, flow.id, &Arrival::flow);
    };
    send_for(20s);
    EXPECT_GT(arrived(hurried), 0);
    root->set_wired_time(WiredTime{.mean = 20ms, .deviation = 10ms});
    send_for(20s);
    send_for(10s);
    EXPECT_GT(arrived(patient), 0);
    EXPECT_EQ(arrived(hurried), 0);
    root->set_wired_time(std::nullopt);
    send_for(10s);
    EXPECT_GT(arrived(hurried), 0);
}

INSTANTIATE_TEST_SUITE_P(AtAnyPace, SlowGateway, testing::Values(10, 1000));

}  // namespace
}  // namespace punctual::mesh::old

#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/core/term.hpp"
#include "punctual/core/valve_verdict.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;

/// A valve that is commanded every 10 s, if at all. Its heartbeats always come.
struct SlowValve : testing::Test, Bench {
    void SetUp() override {
        spec.period = spec.min_period = 10s;
        seat = &add({valve});
        run_for(20s);
        ASSERT_EQ(seat->state(valve), FlowState::admitted);
    }
    void cut_way_down(bool cut) {
        for (FakeGateway& gateway : gateways) gateway.loses_commands = cut;
    }
    void await_opening() {
        const std::size_t before = gateways[0].openings.size();
        for (int i = 0; i < 5000 && gateways[0].openings.size() == before; ++i) run_for(1ms);
    }
    void lose_an_opening() {
        cut_way_down(true);
        await_opening();
        cut_way_down(false);
    }
    void warn() { tell(wire::Evidence{.proofs = {{.flow = valve, .sent_after = now, .weak_hop = level_device}}}); }
    std::size_t openings_while_commanded_every(Duration period) {
        command(*seat);
        gateways[0].openings.clear();
        repeat(static_cast<int>(1min / period), period, [&](int) { command(*seat); });
        return gateways[0].openings.size();
    }

    FlowSpec& spec = directory.flows[number(valve)].spec;
    Seat* seat = nullptr;
};

TEST_F(SlowValve, ThatIsHeardButNotReachedIsMarkedWithinTwoSeconds) {
    await_opening();
    cut_way_down(true);
    run_for(2s);
    ASSERT_EQ(seat->marks(valve).size(), 1);
    EXPECT_THAT(seat->marks(valve)[0].reason, HasSubstr("PV-1 is heard, but nothing sent to it has arrived"));
    EXPECT_THAT(seat->marks(valve)[0].reason, HasSubstr("GW-1"));
}

TEST_F(SlowValve, StaysOutUntilItIsReachedAndThenNeedsNoCommandToReturn) {
    cut_way_down(true);
    run_for(10min);
    ASSERT_EQ(seat->marks(valve).size(), 1);
    EXPECT_EQ(seat->state(valve), FlowState::degraded);
    cut_way_down(false);
    run_for(15s);
    EXPECT_EQ(seat->state(valve), FlowState::admitted);
}

TEST_F(SlowValve, IsNotAdmittedByANewControllerThatCannotReachIt) {
    seat->running = false;
    cut_way_down(true);
    const Seat& next = add({valve});
    run_for(1min);
    EXPECT_EQ(next.state(valve), FlowState::refused);
}

TEST_F(SlowValve, KeepsItsPromiseAndItsBudgetThroughTwoLostOpeningsInARow) {
    const int budget = seat->controller.status(valve).budget_left;
    lose_an_opening();
    lose_an_opening();
    run_for(10s);
    EXPECT_TRUE(seat->marks(valve).empty());
    EXPECT_EQ(seat->controller.status(valve).budget_left, budget);
    EXPECT_TRUE(seat->results.empty());
}

TEST_F(SlowValve, GetsNoLeaseFromAnswersToAnEarlierController) {
    cut_way_down(true);
    const Serial earlier = first_serial_of(term_of(next_serial[valve]) - 1) + 1;
    repeat(20, 100ms, [&](int) {
        tell(wire::Evidence{
            .proofs = {{.flow = valve, .next_serial = earlier, .sent_after = now, .verdict = opening_answered}}});
    });
    EXPECT_EQ(seat->state(valve), FlowState::degraded);
}

// A successor ages a window by the serials that were used since its checkpoint.
TEST_F(SlowValve, UsesNoSerialsForItsOpenings) {
    command(*seat);
    run_for(1h);
    command(*seat);
    EXPECT_EQ(gateways[0].commands.at(1).serial, gateways[0].commands.at(0).serial + 1);
}

TEST_F(SlowValve, IsSentOpeningsOnlyIfItsCommandsAreOverASecondApart) {
    EXPECT_EQ(openings_while_commanded_every(250ms), 0);
    EXPECT_EQ(openings_while_commanded_every(1s), 0);
    EXPECT_THAT(openings_while_commanded_every(10s), testing::AllOf(testing::Ge(48), testing::Le(55)));
}

/// By how many commands it is sent, one a second. Those all get through.
struct SlowValveBehindAWeakHop : SlowValve, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Commands, SlowValveBehindAWeakHop, testing::Values(0, 200));

TEST_P(SlowValveBehindAWeakHop, StaysOutForAsLongAsItsOpeningsAreLost) {
    for (int i = 0; i < GetParam(); ++i) {
        after(i * 1s + 150ms, [this] {
            const bool was_cut = std::exchange(gateways[0].loses_commands, false);
            command(*seat);
            gateways[0].loses_commands = was_cut;
        });
    }
    warn();
    lose_an_opening();
    run_for(1200ms);
    ASSERT_EQ(seat->state(valve), FlowState::degraded);
    // The hop warns only of every eighth loss, which is at most 8 s apart.
    for (int loss = 1; loss <= 60; ++loss) {
        await_opening();
        await_opening();
        lose_an_opening();
        if (loss % 8 == 0) warn();
    }
    EXPECT_EQ(seat->marks(valve).size(), 1);
    EXPECT_EQ(seat->state(valve), FlowState::degraded);
}

}  // namespace
}  // namespace punctual::controller_test

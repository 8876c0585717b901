#include "punctual/controller/explain/mirror.hpp"

#include <gtest/gtest.h>

#include "punctual/controller/explain/hearsay.hpp"

namespace punctual::control {
namespace {

using enum FlowState;

struct SlowLink : testing::Test {
    static constexpr FlowId flow{0};
    static constexpr Duration slow = 1100ms;

    /// At each beat the keeper is heard once for each of these ages.
    void hear(Duration span, const std::vector<Duration>& ages, const std::vector<wire::StatedStatus>& rows = {}) {
        for (const Instant end = now + span; now < end; now += 100ms) {
            for (const Duration age : ages) {
                if (!mirror.heard(now, {.keeper = 1, .sent_after = now - age})) continue;
                for (const wire::StatedStatus& row : rows) mirror.take(now, 1, row);
            }
            mirror.review(now, true);
        }
    }
    static wire::StatedStatus row(Serial serial, FlowState state) {
        return {flow, serial, number(state), number(state == admitted ? Cause::none : Cause::device_silent)};
    }
    [[nodiscard]] FlowState shown(FlowState own) const { return mirror.shown({.flow = flow, .state = own}).state; }

    Instant now{1000s};
    Mirror mirror{now};
};

TEST_F(SlowLink, BesideAQuickOneLeavesAFlowWithoutAKeeperToTheObserver) {
    hear(4s, {0ms, slow});
    EXPECT_EQ(shown(degraded), degraded);
}

TEST_F(SlowLink, BringsAKeepersMarksButNotItsPromises) {
    hear(4s, {slow}, {row(1, admitted)});
    EXPECT_EQ(shown(degraded), degraded);
    EXPECT_EQ(shown(pending), pending);
    hear(4s, {slow}, {row(2, degraded)});
    EXPECT_EQ(shown(pending), degraded);
    hear(100ms, {slow}, {row(3, admitted)});
    EXPECT_EQ(shown(admitted), admitted);
}

TEST_F(SlowLink, ChangesNothingThatAQuickOneHasBrought) {
    hear(4s, {0ms, slow}, {row(2, admitted)});
    EXPECT_EQ(shown(pending), admitted);
}

TEST_F(SlowLink, ARefusedFlowStaysSoWhileItsNewKeeperHasYetToDecide) {
    hear(4s, {});
    FlowStatus own{.flow = flow, .state = refused, .cause = Cause::other_controller};
    ASSERT_TRUE(mirror.tells(own));
    hear(100ms, {0ms}, {{flow, 1, number(pending)}});
    EXPECT_EQ(shown(refused), refused);
    hear(100ms, {0ms}, {row(2, admitted)});
    EXPECT_EQ(shown(refused), admitted);
}

TEST_F(SlowLink, AMarkThatLayInASocketIsNotBelieved) {
    hear(4s, {});
    hear(100ms, {5s}, {row(1, degraded)});
    EXPECT_EQ(shown(admitted), admitted);
}

TEST_F(SlowLink, ASensorIsShownAsTheControllerOfItsLoopHasIt) {
    const auto valve = [](int id) { return FlowSpec{.id = static_cast<FlowId>(id), .direction = Direction::down}; };
    mirror.set_directory({.flows = {{"PT", "L", {.id = flow}}, {"PV", "l", valve(1)}, {"XV", "M", valve(2)}}});
    Serial serial = 0;
    const auto say = [&](std::uint64_t keeper, int valve_id, FlowState state) {
        mirror.heard(now, {.keeper = keeper, .sent_after = now});
        mirror.take(now, keeper, {.flow = valve(valve_id).id, .state = number(admitted), .in_charge = true});
        mirror.take(now, keeper, row(++serial, state));
        return shown(admitted);
    };
    hear(4s, {0ms}, {row(1, admitted)});
    EXPECT_EQ(say(2, 2, refused), refused) << "outside its loop, no promise hides a mark";
    EXPECT_EQ(say(2, 2, admitted), admitted);
    hear(100ms, {0ms}, {row(2, degraded)});
    EXPECT_EQ(say(2, 2, admitted), degraded);
    EXPECT_EQ(say(3, 1, admitted), admitted);
    hear(100ms, {0ms}, {row(2, degraded)});
    EXPECT_EQ(say(2, 2, refused), admitted);
}

/// The first keeper has admitted the flow, and gone.
struct NextKeeper : SlowLink {
    NextKeeper() {
        hear(4s, {0ms}, {row(1, admitted)});
        tell();
    }
    void tell() {
        FlowStatus change{.flow = flow, .state = admitted};
        if (mirror.tells(change)) told.emplace_back(change).since = now;
    }
    void says(Duration span, Serial serial, FlowState state) {
        for (const Instant end = now + span; now < end; now += 100ms) {
            mirror.heard(now, {.keeper = 2, .sent_after = now});
            const bool taken = mirror.take(now, 2, {flow, serial, number(state)});
            if (mirror.review(now, true) || taken) tell();
        }
    }

    std::vector<FlowStatus> told;
};

TEST_F(NextKeeper, ThatHasYetToDecideIsAMarkThatLasts) {
    says(1s, 1, pending);
    says(3s, 2, admitted);
    ASSERT_EQ(told.size(), 3);
    EXPECT_EQ(told[1].state, degraded);
    EXPECT_NE(told[1].reason, "");
    EXPECT_EQ(told[2].state, admitted);
    EXPECT_GE(told[2].since - told[1].since, shortest_mark);
}

TEST_F(NextKeeper, ThatWasMarkedAlreadyIsAMarkThatLasts) {
    says(1s, 1, degraded);
    says(3s, 2, admitted);
    ASSERT_EQ(told.size(), 3);
    EXPECT_GE(told[2].since - told[1].since, shortest_mark);
}

TEST_F(NextKeeper, ThatHasYetToDecideLeavesTheDevicesCauseStanding) {
    hear(1s, {0ms}, {row(2, degraded)});
    tell();
    says(3s, 1, pending);
    EXPECT_EQ(told.back().cause, Cause::device_silent);
}

TEST_F(NextKeeper, ThatHasYetToDecideLeavesTheSendersFaultStanding) {
    hear(1s, {0ms}, {{flow, 2, number(degraded), number(Cause::over_rate)}});
    tell();
    says(3s, 1, pending);
    EXPECT_EQ(told.back().cause, Cause::over_rate);
}

TEST_F(NextKeeper, ThatHasYetToDecideDoesNotGoOnBlamingTheGateways) {
    hear(1s, {0ms}, {{flow, 2, number(degraded), number(Cause::no_replica)}});
    tell();
    says(3s, 1, pending);
    EXPECT_EQ(told.back().state, degraded);
    EXPECT_EQ(told.back().cause, Cause::on_trial);
}

TEST(NextClaim, WithoutACauseDoesNotGoOnBlamingTheGateways) {
    const Instant now{1000s};
    Lookout lookout(now);
    Admission admission;
    admission.enter(now, degraded, Cause::no_replica);
    EXPECT_TRUE(follow_claim(lookout, {.state = number(pending)}, admission));
    EXPECT_EQ(admission.cause(), Cause::on_trial);
}

TEST_F(NextKeeper, ThatRefusesTheFlowMarksIt) {
    says(3s, 1, refused);
    EXPECT_EQ(told.back().state, degraded);
}

}  // namespace
}  // namespace punctual::control

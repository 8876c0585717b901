#include "punctual/controller/delivery/charge.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "punctual/core/random.hpp"
#include "support/known_issue.hpp"

namespace punctual::control {
namespace {

Serial one_command(Charge& charge) {
    charge.take();
    const Serial serial = charge.use_serial();
    charge.release();
    return serial;
}

// As the Modbus server does for a valve that is written to every few seconds.
TEST(Charge, SerialsKeepRisingThoughTheValveIsOpenedForEachCommand) {
    Charge charge(7);
    Serial last = 0;
    for (int command = 0; command < 3'000'000; ++command) {
        const Serial serial = one_command(charge);
        ASSERT_GT(serial, last) << "command " << command;
        last = serial;
    }
}

TEST(Charge, AControllerThatReturnsOutbidsWhoeverCameBetween) {
    Charge first(7);
    Charge second(9);
    second.on_record(Instant{}, one_command(first) + 1);
    const Serial between = one_command(second);
    first.on_record(Instant{}, between + 1);
    EXPECT_GT(one_command(first), between + 1'000'000);
}

TEST(Charge, EndsWithALaterControllersMoveThoughItsTermIsRoundsAhead) {
    const auto in_round = [](Serial round) { return first_serial_of(round << rank_bits) + 1; };
    Charge charge(1);
    charge.on_valve(Instant{}, in_round(1));
    charge.on_record(Instant{}, in_round(4));
    charge.take();
    charge.on_valve(Instant{10s}, in_round(2));
    EXPECT_FALSE(charge.held());
}

TEST(Charge, GoesOnIfOnlyTheControllerThatItOutbidGotToTheValveFirst) {
    Charge first(7);
    Charge second(9);
    const Serial reached = one_command(first) + 1;
    second.on_record(Instant{}, reached);
    second.take();
    second.on_valve(Instant{}, reached);
    ASSERT_TRUE(second.held());
    EXPECT_TRUE(may_follow(reached, second.use_serial()));
}

TEST(Charge, GivesWayWithinItsRoundIfTheValveMayHaveLostItsFlashSinceItWasHeard) {
    Charge first(7);
    Charge second(9);
    first.take();
    const Serial reached = first.use_serial() + 1;
    first.on_valve(Instant{}, reached);
    second.on_record(Instant{20s}, reached);
    EXPECT_TRUE(first.on_claim(Instant{30s}, one_command(second) + 1, false));
    EXPECT_FALSE(first.held());
}

bool outlasts_an_unheard_takeover_if_reopened(bool has_majority) {
    Charge reopened(7);
    Charge unheard(9);
    const Serial reached = one_command(reopened) + 1;
    for (Charge* each : {&reopened, &unheard}) each->on_valve(Instant{}, reached);
    unheard.take();
    reopened.take(has_majority);
    return !may_follow(reopened.use_serial() + 1, unheard.use_serial());
}

TEST(Charge, ThatIsOpenedAgainWithoutAMajorityFencesAnUnheardTakeover) {
    EXPECT_TRUE(outlasts_an_unheard_takeover_if_reopened(false));
}

TEST(Charge, KnownIssueThatIsOpenedAgainWithAMajorityKeepsItsOldTerm) {
    expect_known_issue(outlasts_an_unheard_takeover_if_reopened(true), {.right = true, .at_worst = false});
}

/// The first serial of a controller of 0.3.0, which starts a round above any that its gateways have on record.
constexpr Serial released_takeover(Serial on_record) { return first_serial_of((round_of(on_record) + 1) << rank_bits); }

TEST(Charge, KnownIssueAnEarlierReleasedControllerWinsIfItRestartedInASplit) {
    Charge first(7);
    const Serial reached = one_command(first) + 1;
    const Serial earlier = released_takeover(reached);
    const Serial restarted = released_takeover(earlier + 1);
    Charge later(9);
    later.on_valve(Instant{}, reached);
    const Serial moved = one_command(later) + 1;
    ASSERT_FALSE(may_follow(moved, earlier));
    expect_known_issue(may_follow(moved, restarted), {.right = false, .at_worst = true});
}

TEST(Charge, TakesNoReceiptOfItsOwnForARivals) {
    Charge charge(7);
    for (int command = 0; command < 2; ++command) charge.on_valve(Instant{10s}, one_command(charge) + 1);
    Lookout lookout(Instant{10s} + 100ms);
    EXPECT_TRUE(charge.vacant(lookout, Instant{}, Others{}));
}

/// Controllers restart, take over and command at random, and any news may or may not reach any of them.
TEST(Charge, NoValveObeysAnEarlierTakeoverAfterALaterOneWhateverNewsIsLost) {
    struct Controller {
        Charge charge;
        int took_over = 0;
    };
    Random random(1);
    std::vector<Controller> all(3, {Charge(0)});
    for (Controller& each : all) each.charge = Charge(random.bits());
    Serial valve = 0;
    int obeyed = 0;
    int changes = 0;
    for (int step = 1; step < 20'000; ++step) {
        auto& [charge, took_over] = all[random.below(all.size())];
        const Charge& other = all[random.below(all.size())].charge;
        if (random.chance(0.1)) charge = Charge(random.bits());
        if (random.chance(0.2)) charge.on_valve(Instant{}, valve);
        if (const auto claim = other.next_serial(); claim && &other != &charge && random.chance(0.2))
            charge.on_claim(Instant{}, *claim, false);
        if (!charge.held() && random.chance(0.5)) {
            charge.take();
            took_over = step;
        }
        if (!charge.held() || random.chance(0.7)) continue;
        if (const Serial serial = charge.use_serial(); may_follow(valve, serial)) {
            ASSERT_GE(took_over, obeyed) << "step " << step;
            changes += std::exchange(obeyed, took_over) != took_over ? 1 : 0;
            valve = serial + 1;
        }
    }
    EXPECT_GT(changes, 500);
}

}  // namespace
}  // namespace punctual::control

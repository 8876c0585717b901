#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/controller/standby/saved_budget.hpp"
#include "punctual/wire/checkpoint_digest.hpp"

// A controller takes each list of checkpoints once, and goes by no gateway's word before it has that gateway's lists.
namespace punctual::controller_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// Controller 7 has counted three misses of the valve. It may have six more, or two if it is seen to stop.
wire::Checkpoints predecessors_list() {
    const control::SavedBudget saved{
        .own = {.writer = 7, .stamp = 1, .miss_ages = {2, 1, 0}, .if_cut_off = 6, .if_stopped = 2}};
    return {{{valve, 1, encoded(saved)}}};
}

wire::CheckpointsOffered offer_of(const wire::Checkpoints& list) { return {{wire::digest_of(list)}}; }

void say(Controller& controller, Instant now, std::uint16_t gateway, const wire::ToController& message) {
    Buffer bytes;
    controller.on_link_message(now, LinkId{gateway}, encode_message<wire::ToController>(bytes, message));
}

/// Three gateways that each offer the same list, and say nothing else.
struct Requests : testing::Test, Wire, DropSink {
    Requests() {
        for (std::uint16_t i = 0; i < gateway_count; ++i) {
            controller.on_link_up(now, LinkId{i}, {.gateway = Address{i}});
            say(controller, now, i, offer_of(predecessors_list()));
        }
    }

    void send(LinkId link, ByteView message) override {
        if (std::holds_alternative<wire::CheckpointsWanted>(decode_message<wire::ToGateway>(message).value()))
            asked.push_back(number(link));
    }
    void close(LinkId /*link*/) override {}
    void on_drop(FlowId /*flow*/, DropReason /*reason*/) override {}
    void run_for(Duration span) {
        for (const Instant end = now + span; now < end;) controller.on_wakeup(now += 10ms);
    }

    Instant now{1000s};
    std::vector<std::uint32_t> asked;
    Controller controller{now, {}, small_plant(), *this, *this};
};

TEST_F(Requests, GoToOneGatewayForAListThatAllOffer) {
    say(controller, now, 0, predecessors_list());
    say(controller, now, 1, offer_of(predecessors_list()));
    run_for(1s);
    EXPECT_THAT(asked, ElementsAre(0));
}

TEST_F(Requests, GoToTheNextGatewayAsSoonAsTheFirstsLinkCloses) {
    controller.on_link_down(now, LinkId{0});
    EXPECT_THAT(asked, ElementsAre(0, 1));
}

TEST_F(Requests, GoToEachGatewayInTurnWhileNoneAnswers) {
    run_for(200ms);
    EXPECT_THAT(asked, ElementsAre(0, 1));
    run_for(2s);
    EXPECT_THAT(asked, ElementsAre(0, 1, 2));
}

TEST_F(Requests, AreMadeAgainOfAGatewayThatOffersAllAnew) {
    say(controller, now, 0, wire::CheckpointsOffered{offer_of(predecessors_list()).digests, true});
    EXPECT_THAT(asked, ElementsAre(0, 0));
}

/// Two gateways of the three have offered a list that has yet to come.
struct Offers : testing::Test, Bench {
    Seat& seat = add({valve});

    Offers() {
        run_for(1s);
        for (const std::uint16_t gateway : {0, 1}) say(seat.controller, now, gateway, offer_of(predecessors_list()));
    }
    void commands(int count) {
        repeat(count, 250ms, [&](int) { command(seat); });
    }
};

TEST_F(Offers, KeepAFlowFromItsPromiseUntilTheListHasComeFromAnywhere) {
    commands(40);
    EXPECT_THAT(seat.marks(valve), IsEmpty());
    EXPECT_NE(seat.state(valve), FlowState::admitted);
    say(seat.controller, now, 2, predecessors_list());
    commands(8);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
    EXPECT_EQ(seat.controller.status(valve).budget_left, 20 - 3 - 6);
}

TEST_F(Offers, ThatAreVoidHoldNothingUp) {
    for (const std::uint16_t gateway : {0, 1}) say(seat.controller, now, gateway, wire::CheckpointsOffered{{}, true});
    commands(24);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
}

TEST_F(Offers, KeepAStopFromBeingBelievedUntilTheWritersLastListHasCome) {
    control::SavedBudget earlier{.own = {.writer = 7, .if_cut_off = 6, .if_stopped = 2}};
    say(seat.controller, now, 2, wire::Checkpoints{{{valve, 0, encoded(earlier)}}});
    for (FakeGateway& gateway : gateways) gateway.saw_stop = {7};
    run_for(500ms);
    EXPECT_EQ(seat.controller.status(valve).budget_left, 20 - 6);
    say(seat.controller, now, 2, predecessors_list());
    EXPECT_EQ(seat.controller.status(valve).budget_left, 20 - 3 - 2);
}

}  // namespace
}  // namespace punctual::controller_test

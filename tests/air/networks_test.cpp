#include "air/bench.hpp"
#include "punctual/air/survey.hpp"

namespace punctual {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Two areas of two devices in one spot, with the same names and addresses. The air's devices 2 and 3 are the south's.
class Networks : public testing::Test {
protected:
    [[nodiscard]] Site site() const { return Site({{"north", &north}, {"south", &south}}); }

    static void send_in_south(Bench& bench, const Transmission& transmission) {
        bench.radio(2 + number(transmission.frame.source)).transmit(transmission);
    }

    Plant north = huddle(2);
    Plant south = huddle(2);
};

TEST_F(Networks, ARadioNeitherTakesNorAcknowledgesAFrameOfAnotherNetwork) {
    Bench bench(site());
    bench.radio(1).listen(12);
    bench.radio(2).set_overhearing(true);
    EXPECT_EQ(bench.complete(acked(frame(0, address_of(1)))).outcome, Outcome::no_ack);
    bench.complete(frame(0, broadcast));
    EXPECT_THAT(bench.heard(2), IsEmpty());
    EXPECT_THAT(bench.heard(3), IsEmpty());
}

TEST_F(Networks, WithOnePanIdTheNeighbourAnswers) {
    north.radio.network = south.radio.network = 7;
    Bench bench(site());
    bench.radio(1).listen(12);
    EXPECT_EQ(bench.complete(acked(frame(0, address_of(1)))).outcome, Outcome::acknowledged);
    EXPECT_THAT(bench.heard(3), ElementsAre(0));
}

TEST_F(Networks, AFaintFrameOfAnotherNetworkStillHoldsTheReceiver) {
    Bench bench(site());
    send_in_south(bench, frame(0, address_of(1), -90));
    bench.run_for(500us);
    bench.complete(frame(0, address_of(1), -50));
    EXPECT_THAT(bench.heard(1), IsEmpty());
    EXPECT_EQ(bench.tries(TryFate::locked_on_other), 1);
}

TEST_F(Networks, AFrameOfAnotherNetworkInterferes) {
    Bench bench(site());
    bench.send(frame(0, address_of(1), -70));
    bench.run_for(500us);
    send_in_south(bench, frame(0, address_of(1), -50));
    bench.run_for(5ms);
    EXPECT_EQ(bench.tries(TryFate::bit_errors), 1);
}

TEST_F(Networks, OnlyAShortAcknowledgementCrossesNetworks) {
    for (const bool is_long : {false, true}) {
        Bench bench(site());
        bench.radio(1).listen(12);
        if (is_long) bench.radio(3).load_ack({1}, 0);
        // A byte longer and earlier, so that both frames end together.
        send_in_south(bench, acked(frame(0, address_of(1), -50, 21)));
        bench.run_for(32us);
        bench.complete(acked(frame(0, address_of(1), -90)));
        EXPECT_EQ(bench.outcome(2), Outcome::acknowledged);
        EXPECT_EQ(bench.outcome(0), is_long ? Outcome::no_ack : Outcome::acknowledged);
    }
}

TEST_F(Networks, EachAreaCountsItsOwnFrames) {
    Bench bench(site());
    send_in_south(bench, acked(frame(0, address_of(1))));
    bench.run_for(5ms);
    EXPECT_EQ(bench.air.counters(0).frames, 0);
    EXPECT_EQ(bench.air.counters(1).to_devices.at(number(TryFate::succeeded)), 1);
}

TEST_F(Networks, DevicesOfOneNameAreTwoDevices) {
    south.positions = {Position{10, 0}, Position{10, 0}};
    Bench bench(site());
    EXPECT_NE(bench.local(0, 0us), bench.local(2, 0us));
    send_in_south(bench, frame(0, broadcast, -40));
    bench.run_for(300us);
    EXPECT_NEAR(bench.energy_dbm(0, 11), -75, 0.5);
}

TEST_F(Networks, EachAreaKeepsItsOwnLinks) {
    north = plant_at({{0, 0}, {20, 0}});
    south = plant_at({{0, 50}, {25, 50}});
    south.radio.site_seed = 5;
    south.radio.path_loss_exponent = 3;
    south.radio.shadowing_db = 8;
    const auto strength = [](const Site& where, std::size_t sender) {
        Bench bench(where);
        bench.radio(sender).transmit(frame(0, address_of(1), -40));
        bench.run_for(5ms);
        return bench.hosts[sender + 1].frames.at(0).event.rssi_dbm;
    };
    EXPECT_EQ(strength(site(), 0), strength(north, 0));
    EXPECT_EQ(strength(site(), 2), strength(south, 0));
}

TEST_F(Networks, AnEventNamesItsOwnAreasDevices) {
    Bench bench(site());
    bench.air.schedule({.what = event::Loss{.drop = 1, .devices = {1}}}, 1);
    bench.complete(frame(0, address_of(1)));
    send_in_south(bench, frame(0, address_of(1)));
    bench.run_for(5ms);
    EXPECT_THAT(bench.heard(1), ElementsAre(0));
    EXPECT_THAT(bench.heard(3), IsEmpty());
}

TEST_F(Networks, InterferenceThatBothAreasListIsOneSource) {
    const Event jammer{.what = event::Interference{.power_dbm = -20, .channels = {11}}};
    Bench bench(site());
    bench.air.schedule(jammer, 0);
    EXPECT_EQ(bench.energy_dbm(2, 11), -60);
    bench.air.schedule(jammer, 1);
    EXPECT_EQ(bench.energy_dbm(2, 11), -60);
    bench.air.schedule(jammer, 1);
    EXPECT_EQ(bench.energy_dbm(2, 11), -57);
}

TEST_F(Networks, AnAreaWithoutAPanIdGetsAFreeOne) {
    south.radio.network = 0;
    EXPECT_EQ(site().areas()[0].network, 1);
    EXPECT_NO_THROW(check_networks(site()));
}

TEST_F(Networks, OnePanIdIsAMistakeOnlyInEarshot) {
    north.radio.network = south.radio.network = 7;
    EXPECT_THAT([&] { check_networks(site()); }, ThrowsMessage<BadInput>(HasSubstr("both have radio.network = 7")));
    south.positions = {Position{2000, 0}, Position{2010, 0}};
    EXPECT_NO_THROW(check_networks(site()));
}

TEST_F(Networks, AreasMustAgreeOnTheAirItself) {
    south.radio.noise_dbm = -90;
    EXPECT_THAT([&] { std::ignore = site(); }, ThrowsMessage<BadInput>(HasSubstr("south has radio.noise_dbm = -90")));
}

}  // namespace
}  // namespace punctual

#include "punctual/links/diagnosis.hpp"

#include <gmock/gmock.h>

#include "punctual/sim/plant_builder.hpp"

namespace punctual::links {
namespace {

using testing::ElementsAre;

/// Nodes 0 and 1 are gateways. All have reported a noise of -97 dBm at time 0.
class Surveyed : public testing::Test {
protected:
    Surveyed() {
        for (std::uint16_t node = 0; node < 6; ++node) {
            builder.add_device(node < 2 ? Role::gateway : Role::sensor, {});
            nodes.push_back({.node = Address{node}, .noise = wire::ChannelLevels(16, 97)});
            nodes.back().neighbours.emplace();
        }
    }
    void hear(std::uint16_t node, std::uint16_t neighbour, int dbm = -70, std::uint8_t beacons = 100) {
        nodes[node].neighbours.value().push_back({Address{neighbour}, 0s, beacons, wire::ChannelLevels(16, -dbm)});
    }
    Device device(std::uint16_t node, Duration at = 1s) {
        History history;
        for (const wire::NodeLinks& each : nodes) history.add({}, each);
        return Diagnosis(builder.plant.directory, history.at(TrueTime{at}), TrueTime{at}, troubles)
            .device(Address{node});
    }

    sim::PlantBuilder builder;
    std::vector<wire::NodeLinks> nodes;
    Troubles troubles;
};

TEST_F(Surveyed, AWeakLinkNamesItsCause) {
    hear(2, 0, -91);
    nodes[2].noise = wire::ChannelLevels(16, 96);
    hear(3, 0, -70, 40);
    hear(4, 1);
    nodes[1].noise = wire::ChannelLevels(16, 68);
    EXPECT_EQ(device(2).links.at(0).weakness, Weakness::signal);
    EXPECT_EQ(device(3).links.at(0).weakness, Weakness::missed_beacons);
    EXPECT_EQ(device(4).links.at(0).weakness, Weakness::noise);
}

TEST_F(Surveyed, NoiseOnOneChannelCostsThatChannelAndLeavesTheLinkGood) {
    hear(2, 0);
    nodes[2].noise[4] = 50;
    const Link link = device(2).links.at(0);
    EXPECT_EQ(link.state, LinkState::good);
    for (const ChannelFigures& each : link.channels) EXPECT_NEAR(each.loss, each.channel == 15 ? 1 : 0, 0.001);
}

TEST_F(Surveyed, TheWorseDirectionCounts) {
    hear(2, 3);
    hear(3, 2, -96);
    EXPECT_EQ(device(2).links.at(0).state, LinkState::weak);
}

TEST_F(Surveyed, AMeasurementIsNotGoodOnceItIsOldOrUndated) {
    hear(2, 0);
    EXPECT_EQ(device(2, measurement_life - 1s).links.at(0).state, LinkState::good);
    EXPECT_EQ(device(2, measurement_life).links.at(0).state, LinkState::stale);
    EXPECT_EQ(device(2, 5h).links.at(0).age, 5h);
    nodes[2].neighbours.value().at(0).age.reset();
    EXPECT_EQ(device(2).links.at(0).state, LinkState::stale);
}

TEST_F(Surveyed, AnOldMeasurementHoldsOnlyWhileAnAdmittedFlowRestsOnTheLink) {
    for (const auto& [node, parent] : {std::pair{2, 0}, {3, 2}, {4, 2}}) {
        hear(node, parent);
        nodes[node].ways_up = {static_cast<Address>(parent)};
    }
    hear(3, 4);
    troubles.add_admitted(Address{3});
    const auto states = [&](std::uint16_t node) {
        std::vector<LinkState> found;
        for (const Link& link : device(node, 5h).links) found.push_back(link.state);
        return found;
    };
    EXPECT_THAT(states(3), ElementsAre(LinkState::good, LinkState::stale));
    EXPECT_THAT(states(2), ElementsAre(LinkState::good, LinkState::good, LinkState::stale));
    nodes[2].lost.push_back({Address{0}, 0s});
    troubles.add_mark(Address{5}, "weak_link", Address{3});
    EXPECT_THAT(states(2), ElementsAre(LinkState::lost, LinkState::stale, LinkState::stale));
}

TEST_F(Surveyed, AMeasurementIsNotGoodWhileAMarkSpeaksAgainstEitherEnd) {
    hear(2, 3);
    troubles.add_mark(Address{2}, "shed", Address{3});
    EXPECT_EQ(device(2).links.at(0).state, LinkState::good);
    troubles.add_mark(Address{5}, "weak_link", Address{3});
    EXPECT_EQ(device(2).links.at(0).state, LinkState::stale);
}

TEST_F(Surveyed, AMeasurementIsNotGoodWhileAnEndIsMarkedAsTooSlowOrOnTrial) {
    hear(2, 0);
    for (const char* cause : {"path_too_slow", "on_trial"}) {
        troubles = {};
        troubles.add_mark(Address{2}, cause, Address{2});
        EXPECT_EQ(device(2).links.at(0).state, LinkState::stale) << cause;
    }
}

TEST_F(Surveyed, MeasurementsFromBeforeANodeLostLinksAreNotGoodEvenIfItsFlowIsAdmitted) {
    for (const auto& [node, neighbour] : {std::pair{2, 0}, {2, 3}, {2, 4}, {3, 0}, {3, 1}, {3, 4}, {3, 5}})
        hear(node, neighbour);
    for (const std::uint16_t node : {2, 3}) {
        nodes[node].ways_up = {Address{0}};
        troubles.add_admitted(Address{node});
        for (wire::HeardNeighbour& heard : nodes[node].neighbours.value()) heard.age = 90s;
    }
    nodes[2].lost = {{Address{3}, 40s}, {Address{4}, 40s}};
    EXPECT_EQ(device(2).links.at(0).state, LinkState::stale);
    EXPECT_EQ(device(3).links.at(0).state, LinkState::good) << "the other end explains the one that it has lost";
    nodes[2].neighbours.value().at(0).age = 10s;
    EXPECT_EQ(device(2).links.at(0).state, LinkState::good) << "it has been measured since";
}

TEST_F(Surveyed, ALinkThatIsLostToADeadNeighbourLeavesTheOthersGood) {
    hear(2, 0);
    hear(2, 3);
    nodes[2].neighbours.value().at(0).age = 90s;
    nodes[2].lost = {{Address{3}, 40s}};
    troubles.add_mark(Address{3}, "device_silent", Address{3});
    EXPECT_EQ(device(2).links.at(0).state, LinkState::good);
}

TEST_F(Surveyed, TwoNeighboursBehindOneRelayAreOnlyOneWay) {
    for (const auto& [node, neighbour] : {std::pair{2, 0}, {2, 1}, {3, 2}, {4, 2}, {5, 3}, {5, 4}})
        hear(node, neighbour);
    hear(5, 1, -96);
    EXPECT_EQ(device(2).only_way, std::nullopt);
    EXPECT_EQ(device(5).only_way, Address{2});

    hear(4, 1);
    EXPECT_EQ(device(5).only_way, std::nullopt);
    nodes[1].lost.push_back({Address{4}, 0s});
    EXPECT_EQ(device(5).only_way, Address{2});
    troubles.add_lost_gateway(Address{1});
    EXPECT_EQ(device(2).only_way, Address{0});

    hear(3, 0);
    EXPECT_EQ(device(2).only_way, std::nullopt);
    EXPECT_EQ(device(5).only_gateway, Address{0});
}

TEST(History, NeighboursKeepTheirOwnTimeWhenTheRestIsToldAgain) {
    History history;
    history.add(TrueTime{1s}, {.ways_up = {Address{1}}, .neighbours = std::vector<wire::HeardNeighbour>(1)});
    history.add(TrueTime{5s}, {.ways_up = {Address{2}}});
    EXPECT_THAT(way_up(history.at(TrueTime{4s}), {}), ElementsAre(Address{}, Address{1}));
    history.forget_before(TrueTime{9s});
    const Statement& now = *history.at(TrueTime{9s}).at({});
    EXPECT_EQ(now.neighbours->size(), 1U);
    EXPECT_EQ(now.neighbours_at, TrueTime{1s});
}

}  // namespace
}  // namespace punctual::links

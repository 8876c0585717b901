#include "punctual/mesh/old/graph/offers.hpp"

#include <gmock/gmock.h>

#include "mesh/fakes.hpp"

namespace punctual::mesh::old {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Address parent{10};
constexpr Address child{11};
constexpr Address other_child{12};
constexpr FlowId valve{1};
constexpr FlowId other_valve{2};

/// A relay on solid links, which has offered two valves for long enough that its rounds are rare.
class Relay : public testing::Test {
protected:
    Relay() {
        hear(parent, {.advert = {.rank = rank_per_hop}});
        uplinks.refresh(now);
        offer(child, valve, 8);
        offer(child, other_valve, 8);
        offers.hurry(now);
        told_within(50s);
    }

    void hear(Address from, Packet packet) {
        packet.counter = ++counter;
        packet.hello = Hello{.channels = 1};
        neighbours.greet(now, from, packet, now, 30, Need::best_way_down);
        neighbours.find(from)->heard_at = now;
        downlinks.on_offers(now, from, packet);
        offers.check_changes(now);
    }

    void offer(Address from, FlowId flow, Rank rank) {
        hear(from, {.advert = {.rank = 3 * rank_per_hop}, .offers = {{flow, {.rank = rank}}}});
    }

    std::vector<std::pair<FlowId, int>> told_within(Duration time, bool acknowledged = true) {
        std::vector<std::pair<FlowId, int>> told;
        sent.clear();
        for (const Instant end = now + time; now < end; now += 5ms) {
            Packet packet;
            if (now < offers.round_due() || offers.fill(now, packet) == nullptr) continue;
            for (const RouteOffer& one : packet.offers) told.emplace_back(one.flow, one.advert.rank);
            sent.insert(sent.end(), packet.offers.begin(), packet.offers.end());
            offers.on_try(now, acknowledged);
        }
        return told;
    }

    Instant now = start;
    std::vector<RouteOffer> sent;  ///< In the last `told_within`.
    std::uint32_t counter = 0;
    Random random{1};
    Neighbours neighbours{4};
    Uplinks uplinks{device_address, neighbours, random};
    Downlinks downlinks{neighbours, 8};
    Offers offers{neighbours, uplinks, downlinks, random, [](Instant, const Ways& ways) {
                      return ways.empty() ? Advert{} : Advert{.rank = static_cast<Rank>(rank_through(ways.front()))};
                  }};
};

TEST_F(Relay, PassesOnADearerRouteAtOnceAndLeavesTheOthersOut) {
    offer(child, valve, 20);
    EXPECT_THAT(told_within(50ms), ElementsAre(Pair(valve, 24)));
    EXPECT_THAT(told_within(5s), IsEmpty());
}

TEST_F(Relay, PassesOnAWithdrawalAtOnce) {
    offer(child, valve, no_rank);
    EXPECT_THAT(told_within(50ms), ElementsAre(Pair(valve, no_rank)));
}

TEST_F(Relay, PassesOnAWayThatComesBackBeforeARoundHasToldOfItsEnd) {
    downlinks.on_command(now, valve, child, {.returned = true, .expected_rank = no_way_left}, true);
    offer(child, valve, 8);
    EXPECT_THAT(told_within(1s), ElementsAre(Pair(valve, 12)));
}

TEST_F(Relay, RepeatsNewsThatNobodyHasAcknowledged) {
    offer(child, valve, 20);
    told_within(150ms, false);
    EXPECT_THAT(told_within(2s), testing::Contains(Pair(valve, 24)));
}

TEST_F(Relay, SoonRepeatsARoundThatOnlyTheSenderOfItsCommandsHasMissed) {
    hear(Address{20}, {.advert = {.rank = rank_per_hop}});
    hear(child, {.offers = {{.flow = valve, .advert = {.rank = 8}, .slack = 20}}});
    now = offers.round_due();
    neighbours.find(parent)->commanded_at = now;
    Packet packet;
    for (; const Neighbour* to = offers.fill(now, packet); packet = {}) offers.on_try(now, to->address != parent);
    EXPECT_THAT(told_within(10s), testing::Not(IsEmpty()));
    EXPECT_THAT(told_within(30s), IsEmpty());
}

TEST_F(Relay, PassesOnACheaperRouteWithinASecond) {
    offer(other_child, valve, 0);
    EXPECT_THAT(told_within(1010ms), ElementsAre(Pair(valve, 4)));
}

TEST_F(Relay, KeepsQuietAboutSmallChangesUntilTheyAddUp) {
    offer(child, valve, 10);
    EXPECT_THAT(told_within(2s), IsEmpty());
    offer(child, valve, 12);
    EXPECT_THAT(told_within(50ms), ElementsAre(Pair(valve, 16)));
}

TEST_F(Relay, KeepsQuietWhileAnotherWayIsAsGood) {
    offer(other_child, valve, 8);
    offer(child, valve, no_rank);
    EXPECT_THAT(told_within(2s), IsEmpty());
}

TEST_F(Relay, TellsEverLessOfARouteThatKeepsChangingButSoonOfItsEnd) {
    std::size_t frames = 0;
    for (int swing = 0; swing < 240; ++swing) {
        offer(child, valve, swing % 2 == 0 ? 20 : 40);
        frames += told_within(250ms).size();
    }
    EXPECT_LE(frames, 45);
    offer(child, other_valve, no_rank);
    EXPECT_THAT(told_within(800ms), testing::Contains(Pair(other_valve, no_rank)));
}

TEST_F(Relay, OffersFirstToAnIdleNeighbourAlthoughItIsAHopFurther) {
    constexpr Address idle{20};
    hear(idle, {.advert = {.rank = 2 * rank_per_hop}});
    neighbours.find(parent)->prospect.busy = ~Ticks{0} >> 24;
    offers.hurry(now);
    now = offers.round_due();
    Packet packet;
    EXPECT_EQ(offers.fill(now, packet), neighbours.find(idle));
}

TEST_F(Relay, OffersFirstToANeighbourThatSendsItCommands) {
    constexpr Address commander{20};
    hear(commander, {.advert = {.rank = 2 * rank_per_hop}});
    offers.hurry(now);
    now = offers.round_due();
    neighbours.find(commander)->commanded_at = now - 1s;
    Packet packet;
    EXPECT_EQ(offers.fill(now, packet), neighbours.find(commander));
}

TEST_F(Relay, TellsItsParentWhenTheChildThatOfferedHasRestarted) {
    downlinks.on_restart(now, child);
    offers.check_changes(now);
    EXPECT_THAT(told_within(50ms), testing::SizeIs(2));
    EXPECT_THAT(sent, testing::Each(testing::Field(&RouteOffer::last, true)));
    EXPECT_THAT(told_within(100s), IsEmpty());
}

TEST_F(Relay, UsesAWayForAFewSecondsAfterItsLastOffer) {
    hear(child, {.offers = {{.flow = valve, .advert = {.rank = 8}, .last = true}}});
    now += 5s;
    downlinks.tidy(now);
    EXPECT_THAT(downlinks.ways(now, *downlinks.find(valve)), ElementsAre(testing::Field(&Way::detour, true)));
    now += 10s;
    downlinks.tidy(now);
    EXPECT_THAT(downlinks.ways(now, *downlinks.find(valve)), IsEmpty());
}

TEST_F(Relay, KeepsOfferingAValveThatTakesItsCommandsButNoRelayThatDoes) {
    offer(other_child, valve, 0);
    for (const Instant end = now + 5min; now < end; now += 1s) {
        downlinks.on_taken(now, valve, other_child);
        downlinks.on_taken(now, other_valve, child);
    }
    EXPECT_THAT(downlinks.ways_to_offer(now, *downlinks.find(valve), parent), testing::SizeIs(1));
    EXPECT_THAT(downlinks.ways_to_offer(now, *downlinks.find(other_valve), parent), IsEmpty());
}

TEST_F(Relay, DoesNotKeepARouteCirclingAmongNodesOfItsOwnRank) {
    const auto reaches_peer = [&](std::uint8_t level_steps) {
        hear(child, {.offers = {{.flow = valve, .advert = {.rank = 8}, .slack = 20, .level_steps = level_steps}}});
        offers.hurry(now);
        told_within(1200ms);
        return std::ranges::any_of(sent, [](const RouteOffer& one) { return one.level_steps > 0 && !one.last; });
    };
    offer(child, other_valve, no_rank);
    hear(Address{20}, {.advert = {.rank = uplinks.rank()}});
    EXPECT_TRUE(reaches_peer(most_level_steps - 1));
    EXPECT_FALSE(reaches_peer(most_level_steps));
    EXPECT_TRUE(std::ranges::any_of(sent, &RouteOffer::last));
}

TEST_F(Relay, NeedsAMuchCheaperWayHoweverManyItHas) {
    offer(child, valve, 20);
    offer(other_child, valve, 20);
    EXPECT_EQ(downlinks.need_for(now, {.offers = {{valve, {.rank = 0}}}}), Need::best_way_down);
    EXPECT_EQ(downlinks.need_for(now, {.offers = {{valve, {.rank = 20}}}}), Need::spare_way_down);
}

class Forwarding : public Relay {
protected:
    /// False if it is taken for a copy.
    bool comes(Address from, bool seen, const Packet& packet = {}) {
        return downlinks.on_command(now, valve, from, packet, seen);
    }
    Way best() { return downlinks.ways(now, *downlinks.find(valve)).front(); }
    void goes_to(Address next) {
        EXPECT_EQ(best().next->address, next);
        downlinks.on_forwarded(valve, next);
    }
};

TEST_F(Forwarding, ACopyOfACommandThatReachedItsValveIsDroppedAndBlamesNobody) {
    offer(child, valve, 0);
    offer(other_child, valve, 4);
    comes(parent, false);
    goes_to(child);
    EXPECT_FALSE(comes(Address{20}, true));
    comes(parent, false);
    goes_to(child);
}

TEST_F(Forwarding, OneThatHasCircledGoesElsewhereAndTheNextGoesTheUsualWay) {
    offer(other_child, valve, 12);
    comes(parent, false);
    goes_to(child);
    EXPECT_FALSE(comes(parent, true));
    EXPECT_TRUE(comes(Address{20}, true));
    goes_to(other_child);
    comes(parent, false);
    goes_to(child);
}

TEST_F(Forwarding, ADeadEndIsShunnedForASecondAndAHalf) {
    offer(other_child, valve, 12);
    comes(parent, false);
    goes_to(child);
    EXPECT_TRUE(comes(child, true, {.returned = true, .expected_rank = all_ways_failing}));
    for (const Address next : {other_child, child}) {
        now += 1s;
        comes(parent, false);
        goes_to(next);
    }
}

TEST_F(Forwarding, ARelayWithNoWayLeftIsForgotten) {
    offer(other_child, valve, 12);
    comes(parent, false);
    goes_to(child);
    comes(child, true, {.returned = true, .expected_rank = no_way_left});
    now += 5s;
    comes(parent, false);
    goes_to(other_child);
}

TEST_F(Forwarding, OneThatIsReturnedByAStrangerDoesNotGoTheSameWayAgain) {
    offer(other_child, valve, 12);
    comes(parent, false);
    goes_to(child);
    comes(Address{20}, true, {.returned = true, .expected_rank = no_way_left});
    goes_to(other_child);
}

TEST_F(Forwarding, AGatewayKeepsOffAWayThatReturnedOneForTenSecondsOrUntilTheOthersFail) {
    offer(other_child, valve, 12);
    goes_to(child);
    comes(child, true, {.returned = true, .expected_rank = all_ways_visited});
    goes_to(other_child);
    downlinks.on_own_command(now + 5s, valve, true);
    goes_to(other_child);
    downlinks.on_own_command(now + 11s, valve, true);
    goes_to(child);
    comes(child, true, {.returned = true, .expected_rank = all_ways_visited});
    downlinks.on_own_command(now, valve, false);
    goes_to(child);
}

TEST_F(Forwarding, OneThatWasReturnedIsTakenAgain) {
    comes(parent, false);
    downlinks.on_forwarded(valve, parent);
    EXPECT_TRUE(comes(parent, true));
}

}  // namespace
}  // namespace punctual::mesh::old

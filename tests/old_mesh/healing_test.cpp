#include <gmock/gmock.h>

#include <set>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/graph/unrest.hpp"
#include "punctual/mesh/old/graph/uplinks.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Address relay{10};

/// A device one hop from a gateway, with room for three neighbours.
class AfterAFault : public testing::Test {
protected:
    AfterAFault() {
        hear(gateway_address, 0, 14);
        hear(relay, rank_per_hop, 20);
    }

    void hear(Address from, Rank rank, double margin_db) {
        const Packet packet{.counter = ++counter, .advert = {.rank = rank}, .hello = Hello{.channels = 1}};
        neighbours.greet(now, from, packet, now, margin_db, Need::none);
        if (Neighbour* neighbour = neighbours.find(from)) neighbour->heard_at = now;
        uplinks.refresh(now);
    }

    void jam(Address address) {
        LinkEstimate& link = neighbours.find(address)->link;
        for (const Instant end = now + 3s; now < end; now += 5ms) link.on_failure(now);
        uplinks.refresh(now);
    }

    Instant now = start;
    std::uint32_t counter = 0;
    Random random{1};
    Neighbours neighbours{3};
    Uplinks uplinks{device_address, neighbours, random};
};

TEST_F(AfterAFault, TheBestBrokenLinkKeepsItsPlaceInAFullTableAndIsAskedAgain) {
    jam(gateway_address);
    now += 1s;
    hear(relay, rank_per_hop, 20);
    for (const Address other : {Address{11}, Address{12}, Address{13}}) hear(other, rank_per_hop, 10);
    ASSERT_NE(neighbours.find(gateway_address), nullptr);
    EXPECT_EQ(uplinks.question().neighbour, neighbours.find(gateway_address));
    EXPECT_LT(uplinks.question().due, now + 2s);
}

TEST_F(AfterAFault, OneStrongAnswerClearsALinkAndAFaintOneDoesNot) {
    jam(gateway_address);
    LinkEstimate& link = neighbours.find(gateway_address)->link;
    LinkEstimate weak = link;
    ASSERT_LT(link.margin_db(), 6);
    link.on_success(now, 14);
    EXPECT_NEAR(link.margin_db(), 14, 0.1);
    weak.on_success(now, 2);
    EXPECT_LT(weak.margin_db(), 6);
}

TEST_F(AfterAFault, AnOrphanAsksEveryNeighbourInTurnHoweverSeldomItMay) {
    hear(Address{11}, 5 * rank_per_hop, 20);
    for (const Address other : {gateway_address, relay, Address{11}}) jam(other);
    std::set<Address> asked;
    for (int turn = 0; turn < 6; ++turn) {
        now += 3s;
        uplinks.refresh(now);
        asked.insert(uplinks.question().neighbour->address);
        uplinks.question().neighbour->link.on_failure(now);
    }
    EXPECT_THAT(asked, testing::SizeIs(3));
}

std::vector<int> seconds_of_looking(bool troubled, bool crowded) {
    Unrest unrest(start);
    std::vector<int> seconds;
    for (int second = 0; second < 900; ++second) {
        if (troubled) unrest.on_trouble();
        if (unrest.on_second(start + second * 1s, crowded)) seconds.push_back(second);
    }
    return seconds;
}

TEST(Unrest, AFailingFlowLooksForBetterEverMoreSeldomAndSoonGivesUpInACrowd) {
    EXPECT_THAT(seconds_of_looking(true, false), testing::ElementsAre(8, 16, 32, 64, 128, 256, 512, 812));
    EXPECT_THAT(seconds_of_looking(true, true), testing::ElementsAre(8, 16, 32));
    EXPECT_THAT(seconds_of_looking(false, false), testing::IsEmpty());
}

}  // namespace
}  // namespace punctual::mesh::old

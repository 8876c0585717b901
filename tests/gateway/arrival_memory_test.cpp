// What gateways remember of each flow's last arrival.
#include "punctual/gateway/arrival_memory.hpp"

#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

wire::LastArrivals memory_of(Cluster& cluster, std::size_t gateway) {
    cluster.received.clear();
    cluster.send(gateway, wire::LastArrivalsWanted{cluster.now()});
    cluster.run_for(10ms);
    for (const auto& [from, message] : cluster.received) {
        if (const auto* memory = std::get_if<wire::LastArrivals>(&message)) return *memory;
    }
    throw std::runtime_error("no answer");
}

TEST(ArrivalMemory, HasTheTrueAgeThoughEveryClockHasBeenSetBack) {
    Cluster cluster(3);
    cluster.hear(0);
    const Serial last = cluster.hear(0);
    cluster.run_for(1s);
    for (const std::size_t gateway : {0, 1, 2}) cluster[gateway].clock_step = -9s;
    cluster.run_for(9s);
    const wire::LastArrivals memory = memory_of(cluster, 0);
    ASSERT_EQ(memory.arrivals.size(), 1);
    EXPECT_EQ(memory.arrivals[0].serial, last);
    EXPECT_FALSE(memory.arrivals[0].is_copy);
    EXPECT_THAT(memory.answered_at - memory.arrivals[0].sent_after,
                ::testing::AllOf(::testing::Ge(10s), ::testing::Lt(10100ms)));
}

TEST(ArrivalMemory, OfAPeerHasWhatAGatewayForgetsAsItRestarts) {
    Cluster cluster(2);
    const Serial last = cluster.hear(0);
    cluster.run_for(1s);
    cluster.power_off(0);
    cluster.start(0);
    cluster.run_for(1s);
    const wire::LastArrivals restarted = memory_of(cluster, 0);
    EXPECT_TRUE(restarted.arrivals.empty());
    EXPECT_LT(restarted.answered_at - restarted.started, 1100ms);
    const wire::LastArrivals peer = memory_of(cluster, 1);
    ASSERT_EQ(peer.arrivals.size(), 1);
    EXPECT_EQ(peer.arrivals[0].serial, last);
    EXPECT_TRUE(peer.arrivals[0].is_copy);
}

TEST(ArrivalMemory, VouchesForNothingFromBeforeAGatewayLeft) {
    Directory lists;
    ArrivalMemory memory(Instant{1s}, lists);
    memory.on_directory(Instant{2s}, lists);
    EXPECT_EQ(memory.answer(Instant{2s}, {}).started, Instant{1s});
    lists.past.departures.push_back({Address{1}});
    memory.on_directory(Instant{3s}, lists);
    EXPECT_EQ(memory.answer(Instant{4s}, {}).started, Instant{3s});
}

TEST(ArrivalMemory, TakesNoCopyForLaterBecauseItCameLate) {
    const wire::LastArrival late_copy{.serial = 4, .sent_after = Instant{2min}, .is_copy = true};
    for (const bool is_copy : {false, true}) {
        const wire::LastArrival last{.serial = 5, .sent_after = Instant{1min}, .is_copy = is_copy};
        EXPECT_FALSE(late_copy.supersedes(last));
        EXPECT_TRUE(last.supersedes(late_copy));
    }
}

TEST(ArrivalMemory, GoesBySerialsUnlessTheyHaveGoneBack) {
    const wire::LastArrival held{.serial = 5, .sent_after = Instant{1min}};
    EXPECT_FALSE((wire::LastArrival{.serial = 4, .sent_after = Instant{61s}}).supersedes(held));
    EXPECT_TRUE((wire::LastArrival{.serial = 6, .sent_after = Instant{59s}}).supersedes(held));
    EXPECT_TRUE((wire::LastArrival{.serial = 0, .sent_after = Instant{2min}}).supersedes(held));
    EXPECT_FALSE((wire::LastArrival{.serial = 5, .sent_after = Instant{2min}, .is_copy = true}).supersedes(held));
}

}  // namespace
}  // namespace punctual::testing

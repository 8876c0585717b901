#include "punctual/bridge/broker_lag.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace punctual::bridge {
namespace {

/// The bridge has a message every 10 ms, and the broker takes messages and probes in their order.
class Probes : public testing::Test {
protected:
    struct Broker {
        Duration route = 1ms;  ///< There and back.
        Duration jitter{};     ///< Added to every second round trip.
        Duration work{};       ///< For each message.
    };

    /// Returns how many messages were dropped.
    int run(Duration length, const Broker& broker) {
        int dropped = 0;
        for (const net::MachineTime end = now + length; now < end; now += 10ms) {
            for (; !answers.empty() && answers.front().second <= now; answers.pop_front())
                lag.on_answer(answers.front().first, answers.front().second);
            busy_until = std::max(busy_until, now);
            if (lag.wants_probe(now)) {
                lag.on_probe(++id, now);
                answers.emplace_back(id, busy_until + broker.route + id % 2 * broker.jitter);
            }
            if (lag.stalled(now)) {
                ++dropped;
                continue;
            }
            busy_until += broker.work;
            longest_wait = std::max<Duration>(longest_wait, busy_until - now);
        }
        return dropped;
    }

    BrokerLag lag;
    net::MachineTime now;
    net::MachineTime busy_until;
    std::deque<std::pair<int, net::MachineTime>> answers;
    Duration longest_wait{};
    int id = 0;
};

TEST_F(Probes, OnARouteThatHasBecomeLongerSoonCountAsPromptAgain) {
    EXPECT_EQ(run(1s, {1ms}), 0);
    EXPECT_GT(run(2s, {400ms}), 0);
    EXPECT_EQ(run(10s, {400ms}), 0);
    EXPECT_GT(run(3s, {700ms}), 0);
    EXPECT_EQ(run(2s, {1ms}), 0);
    EXPECT_GT(run(1s, {400ms}), 0);
}

TEST_F(Probes, OnARouteThatHasBecomeAboutAQuarterSecondLongerDoSoToo) {
    EXPECT_EQ(run(1s, {1ms}), 0);
    EXPECT_EQ(run(2s, {240ms}), 0);
    EXPECT_GT(run(2s, {.route = 245ms, .jitter = 20ms}), 0);
    EXPECT_EQ(run(500s, {.route = 245ms, .jitter = 20ms}), 0);
}

TEST_F(Probes, OfABrokerWhoseBacklogDroppingKeepsShortNeverRaiseTheAllowance) {
    EXPECT_GT(run(5s, {.work = 12ms}), 0);
    const Duration at_first = longest_wait;
    // A probe finds the stall within about `most_lag`, and the backlog meanwhile grows by a fifth of that.
    EXPECT_LE(at_first, 322ms);
    EXPECT_GT(run(100s, {.work = 12ms}), 0);
    EXPECT_LE(longest_wait, at_first + 12ms);
}

}  // namespace
}  // namespace punctual::bridge

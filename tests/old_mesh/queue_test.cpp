#include "punctual/mesh/old/link/queue.hpp"

#include <gmock/gmock.h>

#include "mesh/fakes.hpp"
#include "old_mesh/random_packet.hpp"
#include "punctual/mesh/link/seen_messages.hpp"

namespace punctual::mesh::old {
namespace {

using testing::ElementsAre;

class Queues : public testing::Test {
protected:
    void push(std::uint16_t flow, Kind kind, Duration turn, std::uint8_t priority = 1) {
        queue.push(start, {.kind = kind, .priority = priority, .flow = FlowId{flow}, .expires = start + 100ms},
                   start + turn, broadcast);
    }

    std::vector<int> flows() {
        std::vector<int> found;
        for (const Queued& item : queue.items()) found.push_back(number(item.message.flow));
        return found;
    }

    Drops drops;
    Queue queue{4, drops};
};

TEST_F(Queues, ServeByTurnThenByArrivalAndSpareMessagesLast) {
    push(1, Kind::spare_reading, 0ms);
    push(2, Kind::reading, 9ms);
    push(3, Kind::reading, 9ms);
    push(4, Kind::reading, 5ms);
    EXPECT_THAT(flows(), ElementsAre(4, 2, 3, 1));
}

TEST_F(Queues, ServeSpareReadingsByPriority) {
    push(1, Kind::spare_reading, 0ms, 3);
    push(2, Kind::spare_reading, 9ms, 0);
    push(3, Kind::spare_reading, 1ms, 3);
    push(4, Kind::reading, 20ms, 3);
    EXPECT_THAT(flows(), ElementsAre(4, 2, 1, 3));
}

TEST_F(Queues, WhenFullDropWhatMattersLeastAndNeverWhatIsOnTheAir) {
    push(1, Kind::reading, 0ms, 3);
    queue.items()[0].radio = 0;
    push(2, Kind::reading, 1ms, 1);
    push(3, Kind::reading, 2ms, 2);
    push(4, Kind::spare_reading, 3ms, 0);
    for (std::uint16_t flow = 5; flow < 8; ++flow) push(flow, Kind::command, 4ms, 0);
    EXPECT_THAT(drops.flows, ElementsAre(FlowId{4}, FlowId{3}, FlowId{2}));
    EXPECT_THAT(flows(), ElementsAre(1, 5, 6, 7));
}

TEST_F(Queues, WhenFullDropLesserCommandsAndReceiptsBeforeAReading) {
    push(1, Kind::receipt, 0ms, 3);
    push(2, Kind::command, 1ms, 2);
    for (std::uint16_t flow = 3; flow < 7; ++flow) push(flow, Kind::reading, 2ms, 0);
    EXPECT_THAT(drops.flows, ElementsAre(FlowId{1}, FlowId{2}));
}

TEST_F(Queues, CountALateCommandOnTrialOnlyAgainstLowerPriorities) {
    const auto late = [&](std::uint8_t priority, bool on_trial) {
        queue.push(start, {.kind = Kind::command, .priority = priority, .on_trial = on_trial, .expires = start}, start,
                   broadcast);
        queue.expire(start);
        return queue.take_late_readings();
    };
    EXPECT_EQ(late(1, false).priority, 1);
    EXPECT_EQ(late(1, true).priority, 2);
    EXPECT_EQ(late(3, false).promised, 1);
    EXPECT_EQ(late(3, true).promised, 0);
}

TEST_F(Queues, AnExpiredVitalReadingGoesOnAsLateWithItsTrueAgeAndIsCountedOnce) {
    push(1, Kind::vital_reading, 0ms);
    push(2, Kind::reading, 0ms);
    queue.expire(start + 100ms);
    ASSERT_THAT(flows(), ElementsAre(1));
    const Message late = queue.items()[0].message;
    EXPECT_EQ(late.kind, Kind::late_reading);
    EXPECT_EQ(late.expires - life_of(late.kind, sensor_flow), start + 100ms - life_of(Kind::reading, sensor_flow));
    queue.expire(late.expires);
    EXPECT_EQ(queue.size(), 0);
    EXPECT_THAT(drops.flows, ElementsAre(FlowId{1}, FlowId{2}));
}

TEST_F(Queues, EveryReadingIsSentHeldOrCountedAsDropped) {
    Random random(1);
    std::size_t sent = 0;
    Instant now = start;
    for (std::size_t pushed = 1; pushed < 5000; ++pushed) {
        now += random.between(0ms, 50ms);
        Message message = random_message(random, now);
        message.kind = random.chance(0.5) ? Kind::reading : Kind::spare_reading;
        queue.push(now, message, message.expires, broadcast);
        const auto radio = static_cast<std::uint8_t>(random.below(2));
        Queued& chosen = queue.items()[random.below(queue.size())];
        if (chosen.radio == Queued::waiting) chosen.radio = radio;
        const bool acknowledged = random.chance(0.3);
        if (acknowledged) sent += std::ranges::count(queue.items(), 1 - radio, &Queued::radio);
        queue.finish(1 - radio, acknowledged);
        queue.expire(now);
        ASSERT_LE(queue.size(), 4);
        ASSERT_EQ(sent + queue.size() + drops.flows.size(), pushed);
    }
}

TEST(SeenMessages, KnowACopyOnlyWhileOneCouldBeAlive) {
    SeenMessages seen(16);
    Message message{.tag = 5, .expires = start + 1s};
    EXPECT_TRUE(seen.add(start, message));
    EXPECT_FALSE(seen.add(message.expires, message));
    seen.forget(message);
    EXPECT_TRUE(seen.add(start, message));
    EXPECT_TRUE(seen.add(start + 10s, message));
    message.tag += 16;
    EXPECT_TRUE(seen.add(start, message));
}

}  // namespace
}  // namespace punctual::mesh::old

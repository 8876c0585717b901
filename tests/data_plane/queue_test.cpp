#include "punctual/mesh/forward/queue.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "punctual/core/random.hpp"

namespace punctual::mesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Queues : public testing::Test, private DropSink {
protected:
    static constexpr std::size_t capacity = 4;

    void push(int flow, Kind kind, Duration life, std::uint8_t priority = 1) {
        queue.push(now, {.kind = kind, .priority = priority, .flow = static_cast<FlowId>(flow), .expires = now + life},
                   broadcast);
    }

    [[nodiscard]] std::vector<int> held() const {
        std::vector<int> flows;
        for (const Queued& item : queue.items()) flows.push_back(number(item.message.flow));
        return flows;
    }

    Instant now{10s};
    std::vector<int> dropped;  ///< As the report counts them.
    std::vector<int> lost;     ///< As the hop's statistics are told of them.
    Queue queue{capacity, *this, [this](Instant /*now*/, const Queued& item, DropReason /*reason*/) {
                    lost.push_back(number(item.message.flow));
                }};

private:
    void on_drop(FlowId flow, DropReason reason) override {
        if (reason != DropReason::no_bound_fits) dropped.push_back(number(flow));
    }
};

TEST_F(Queues, ServeByDeadlineThenByArrival) {
    push(1, Kind::reading, 90ms);
    push(2, Kind::reading, 90ms);
    push(3, Kind::reading, 50ms);
    EXPECT_THAT(held(), ElementsAre(3, 1, 2));
}

TEST_F(Queues, WhenFullDropWhatMattersLeastAndNeverWhatIsOnTheAir) {
    push(1, Kind::reading, 50ms, 3);
    queue.items()[0].radio = 0;
    push(2, Kind::reading, 51ms, 1);
    push(3, Kind::reading, 52ms, 2);
    push(4, Kind::spare_reading, 53ms, 0);
    for (int flow = 5; flow < 8; ++flow) push(flow, Kind::command, 54ms, 0);
    EXPECT_THAT(dropped, ElementsAre(4, 3, 2));
    EXPECT_THAT(held(), ElementsAre(1, 5, 6, 7));
}

TEST_F(Queues, WhenFullDropLesserCommandsAndReceiptsBeforeAReading) {
    push(1, Kind::receipt, 50ms, 3);
    push(2, Kind::command, 51ms, 2);
    for (int flow = 3; flow < 7; ++flow) push(flow, Kind::reading, 52ms, 0);
    EXPECT_THAT(dropped, ElementsAre(1, 2));
}

TEST_F(Queues, WhenFullDropARepeatUncountedThenWhatNoBoundFitsAndKeepAProofOfLife) {
    push(1, Kind::reading, 50ms, 0);
    queue.items()[0].radio = 0;
    queue.finish(0, true, 2);
    push(2, Kind::reading, 51ms, 0);
    queue.count_unfit(queue.items()[1]);
    push(3, Kind::vital_reading, 52ms, 3);
    push(4, Kind::reading, 53ms, 2);
    for (int flow = 5; flow < 8; ++flow) push(flow, Kind::reading, 54ms, 1);
    EXPECT_THAT(dropped, ElementsAre(2, 4));
    EXPECT_THAT(held(), ElementsAre(3, 5, 6, 7));
}

TEST_F(Queues, LesserProofsAndLateReadingsPushOutNothingOfPriority0) {
    for (int flow = 1; flow < 5; ++flow) push(flow, Kind::reading, 50ms, 0);
    push(5, Kind::proof, 1s, 3);
    push(6, Kind::late_reading, 1s, 3);
    EXPECT_THAT(held(), ElementsAre(1, 2, 3, 4));
    push(7, Kind::proof, 1s, 0);
    EXPECT_THAT(held(), testing::Contains(7));
}

TEST_F(Queues, AnExpiredVitalReadingGoesOnAsLateWithItsTrueAgeAndIsCountedOnce) {
    const FlowSpec flow{.deadline = 100ms};
    push(1, Kind::vital_reading, life_of(Kind::reading, flow));
    push(2, Kind::reading, life_of(Kind::reading, flow));
    queue.expire(now + flow.deadline);
    ASSERT_THAT(held(), ElementsAre(1));
    const Message late = queue.items()[0].message;
    EXPECT_EQ(late.kind, Kind::late_reading);
    EXPECT_EQ(late.expires - life_of(late.kind, flow), now);
    queue.expire(late.expires);
    EXPECT_THAT(held(), IsEmpty());
    EXPECT_THAT(dropped, ElementsAre(1, 2));
}

TEST_F(Queues, EveryReadingIsSentHeldOrCountedAsDropped) {
    Random random(1);
    std::set<int> sent;
    for (int pushed = 1; pushed < 5000; ++pushed) {
        now += random.between(0ms, 50ms);
        push(pushed, random.chance(0.5) ? Kind::reading : Kind::spare_reading, random.between(1ms, 300ms),
             static_cast<std::uint8_t>(random.below(lowest_priority + 1)));
        const auto radio = static_cast<std::uint8_t>(random.below(2));
        Queued& chosen = queue.items()[random.below(queue.size())];
        if (chosen.radio == Queued::waiting) chosen.radio = radio;
        const bool acknowledged = random.chance(0.3);
        for (const Queued& item : queue.items()) {
            if (acknowledged && item.radio == 1 - radio) sent.insert(number(item.message.flow));
        }
        queue.finish(1 - radio, acknowledged, 1 + static_cast<int>(random.below(3)));
        queue.expire(now);
        ASSERT_LE(queue.size(), capacity);
        const auto unsent = std::ranges::count(queue.items(), 0, &Queued::deliveries);
        ASSERT_EQ(std::ssize(sent) + unsent + std::ssize(dropped), pushed);
    }
    EXPECT_EQ(lost, dropped);
    EXPECT_TRUE(std::ranges::none_of(dropped, [&](int flow) { return sent.contains(flow); }));
    EXPECT_GT(std::min(sent.size(), dropped.size()), 500);
}

}  // namespace
}  // namespace punctual::mesh

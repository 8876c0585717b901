#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/admission/gate.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration step = 50ms;
constexpr Duration word_time = 1s;

/// Flows that each send a reading every step, behind a relay whose appointments carry so many in a step. Its word takes
/// a second to reach them. A reading is lost if it has not left by the second step after its own.
struct AppointedNeck : testing::Test {
    struct Sender {
        FlowSpec flow;
        Shedding shedding;
        bool shed = false;
        int times_shed = 0;
        int lost = 0;
    };

    void add(int count, std::uint8_t priority) {
        for (int added = 0; added < count; ++added) {
            FlowSpec flow = sensor_flow;
            flow.id = static_cast<FlowId>(senders.size());
            flow.priority = priority;
            senders.push_back({flow});
        }
    }

    void offer(Sender& sender) {
        const bool shed = sender.shedding.is_shed(now, sender.flow.id, standing_of(sender.flow, false), words[now][2]);
        if (!std::exchange(sender.shed, shed) && shed) ++sender.times_shed;
        if (shed) return;
        const Message reading{.priority = sender.flow.priority, .flow = sender.flow.id, .expires = now + 2 * step};
        queue.push_back({.yields = relay.yields(reading), .message = reading});
        relay.on_message(now, reading);
    }

    /// `served` leave in each step, where the relay reckons on `capacity`.
    void run(Duration time, std::size_t capacity, std::optional<std::size_t> served = {}) {
        for (const Instant end = now + time; now < end; now += step) {
            for (Sender& sender : senders) offer(sender);
            gateway.heard_at = now;
            const auto queued = static_cast<std::size_t>(std::ranges::count(queue, false, &Queued::yields));
            relay.set_outlet({static_cast<double>(capacity) / to_ms(step), queued}, grows);
            relay.advertise(now, &gateway, words[now + word_time]);
            std::ranges::stable_sort(queue, {}, &Queued::yields);
            for (std::size_t sent = 0; sent < served.value_or(capacity) && !queue.empty(); ++sent) queue.pop_front();
            std::erase_if(queue, [&](const Queued& item) {
                if (item.message.expires > now) return false;
                ++senders[number(item.message.flow)].lost;
                relay.on_late({item.yields ? 0U : 1U});
                return true;
            });
        }
    }

    [[nodiscard]] std::ptrdiff_t carried() const { return std::ranges::count(senders, false, &Sender::shed); }

    Instant now = start;
    std::vector<Sender> senders;
    std::deque<Queued> queue;
    Gate relay;
    Neighbour gateway;
    std::map<Instant, RouterState> words;
    bool grows = false;
};

TEST_F(AppointedNeck, ThoseThatFitLoseNextToNothingAsAGrossOverloadBegins) {
    add(60, 2);
    run(30s, 24);
    EXPECT_GE(carried(), 19);
    EXPECT_LE(carried(), 24);
    for (const Sender& sender : senders) {
        EXPECT_EQ(sender.times_shed, sender.shed ? 1 : 0);
        EXPECT_TRUE(sender.shed || sender.lost <= 2) << sender.lost;
    }
}

TEST_F(AppointedNeck, ALowerPriorityGoesFirst) {
    add(10, 3);
    add(20, 2);
    add(10, 1);
    run(10s, 24);
    for (const Sender& sender : senders) {
        if (sender.flow.priority == 2) continue;
        EXPECT_EQ(sender.shed, sender.flow.priority == 3);
    }
}

TEST_F(AppointedNeck, AnOutageOfHalfASecondShedsNoFlowThatFits) {
    add(20, 2);
    run(5s, 24);
    run(500ms, 24, 0);
    run(10s, 24);
    for (const Sender& sender : senders) EXPECT_EQ(sender.times_shed, 0);
}

TEST_F(AppointedNeck, NoneIsShedWhileMoreAppointmentsAreOnTheirWay) {
    add(20, 2);
    grows = true;
    run(1s, 10);
    grows = false;
    run(10s, 24);
    for (const Sender& sender : senders) EXPECT_EQ(sender.times_shed, 0);
}

TEST_F(AppointedNeck, AllReturnAsSoonAsThereIsRoom) {
    add(40, 2);
    run(10s, 12);
    ASSERT_LE(carried(), 12);
    run(word_time + 2 * step, 48);
    EXPECT_EQ(carried(), 40);
}

TEST_F(AppointedNeck, FailedTriesByContentionDoNotHideAnOverload) {
    for (int tries = 0; tries < 10; ++tries) gateway.link.on_failure(now);
    add(40, 2);
    run(3s, 20);
    EXPECT_LE(carried(), 20);
}

TEST(Gate, AGatewaysFailedTriesShedReadingsOnlyWhereTheyContend) {
    for (const bool contends : {false, true}) {
        Gate gateway;
        if (contends) gateway.heed_jams();
        RouterState state{};
        for (Instant now = start; now < start + 10s; now += step) {
            for (int flow = 0; flow < 10; ++flow)
                gateway.on_message(now, {.kind = Kind::command, .flow = static_cast<FlowId>(flow)});
            gateway.on_wasted(now, step / 3);
            gateway.advertise(now, nullptr, state);
        }
        EXPECT_EQ(state[2] > 0, contends);
    }
}

}  // namespace
}  // namespace punctual::mesh::old

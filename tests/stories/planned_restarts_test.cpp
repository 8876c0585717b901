#include "punctual/wire/message.hpp"
#include "punctual/wire/replication.hpp"
#include "stories/story.hpp"

namespace punctual {
namespace {

constexpr Duration stopping_time = sim::GatewayNode::stopping_time;

/// A line of devices that hangs on gateway 0 alone. Two more gateways are out of its earshot.
class PlannedRestart : public Story {
protected:
    PlannedRestart() {
        gateway(0, 0);
        gateway(0, 9);
        gateway(9, 9);
        flows = {flow(0.8, 0, fast_reading), flow(1.6, 0, fast_reading), flow(0, 0.8, command), flow(2.4, 0, command)};
    }

    void power_off(Duration at, Duration lasts) { happens(at, lasts, event::PowerOff{{0}}); }
    void play(Duration duration, const std::vector<Duration>& stops_begin) {
        sim::Simulation& simulation = begin(duration);
        for (const Duration at : stops_begin) {
            simulation.at(TrueTime{at}, [&simulation] { simulation.gateway(0).begin_planned_stop(); });
        }
    }

    std::vector<FlowId> flows;
};

TEST_F(PlannedRestart, LosesNoReadingAndMarksNoFlow) {
    std::vector<Duration> stops;
    for (Duration at = 40s; at < 50s; at += 2013ms) power_off(stops.emplace_back(at) + stopping_time, 10ms);
    play(63s, stops);
    EXPECT_EQ(end().tally.at("history_answers_unsure"), 0);
    for (const FlowId flow : flows) EXPECT_TRUE(held(flow, 39s, 60s));
    EXPECT_EQ(arrived(flows[0], 39s, 55s), 1);
}

TEST_F(PlannedRestart, IsNotOverUntilItsControllerAndEveryPeerAreBack) {
    power_off(40s + stopping_time, 10ms);
    happens(40s + stopping_time, 200ms, event::Partition{{{.gateways = {0, 1}}, {.controller = true}}});
    happens(40s + stopping_time, 800ms, event::Partition{{{.gateways = {0}}, {.gateways = {2}}}});
    play(45s, {40s});
    const sim::GatewayNode& node = run().simulation().gateway(0);
    run_until(40s + stopping_time + 190ms);
    const Instant without_controller = node.now();
    EXPECT_FALSE(node.gateway().back_at());
    run_until(40s + stopping_time + 700ms);
    EXPECT_GT(node.gateway().back_at(), without_controller);
    EXPECT_FALSE(node.gateway().has_recovered(node.now()));
    run_until(42s);
    EXPECT_TRUE(node.gateway().has_recovered(node.now()));
    end();
}

class RestartOnAGrid : public Story {};

TEST_F(RestartOnAGrid, PassesOnlyWhatHasChangedOnceTheRadiosHaveChangedHands) {
    grid(7);
    happens(40s + stopping_time, 10ms, event::PowerOff{{0}});
    sim::Simulation& simulation = begin(43s);
    run_until(40s);
    sim::GatewayNode& node = simulation.gateway(0);
    const std::size_t whole_place = node.gateway().leave(node.now()).size();
    EXPECT_LT(node.gateway().leave(node.now(), node.now() - stopping_time).size(), whole_place / 5);
    node.begin_planned_stop();
    std::size_t longest = 0;
    simulation.network().set_tap([&](const Peer& from, const Peer& to, const Buffer& bytes) {
        const auto message = from.gateway && to.gateway ? decode_message<wire::ToPeer>(bytes) : std::nullopt;
        if (message && std::holds_alternative<wire::MeshBytes>(*message)) longest = std::max(longest, bytes.size());
    });
    run_until(42s);
    simulation.network().set_tap({});
    EXPECT_LT(longest, whole_place / 10);
    EXPECT_GT(node.gateway().links(node.now(), {}).nodes.size(), 0);
    end();
}

TEST_F(PlannedRestart, MayBeKilledAtAnyPoint) {
    std::vector<Duration> stops;
    Duration at = 40s;
    for (const Duration into : {1us, 300us, 1000us, 4000us, 12000us, 60000us}) {
        power_off(stops.emplace_back(at) + into, 10ms);
        at += 5s;
        // Now the new start is killed, and the one after it finds a place that has been taken already.
        power_off(stops.emplace_back(at) + stopping_time, 10ms);
        power_off(at + stopping_time + 10ms + into, 10ms);
        at += 5s;
    }
    play(at + 33s, stops);
    end();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, at + 15s, at + 30s), 0.95);
}

}  // namespace
}  // namespace punctual

#include <gtest/gtest.h>

#include <numeric>

#include "join/rig/rig.hpp"
#include "punctual/mesh/frame/frame_kind.hpp"
#include "support/seed_gates.hpp"

namespace punctual::mesh {
namespace {

/// As large as may be, and unlike any with another label.
Parcel labelled(Parcel parcel, std::size_t label) {
    put_uint(parcel.sealed, label, 4);
    parcel.sealed.resize(sealed_room(parcel.route.size()));
    return parcel;
}

Parcel parcel_up(std::size_t device, std::size_t label = 0) {
    return labelled({.device = static_cast<Address>(device)}, label);
}

void survey(Rig& rig) {
    rig.run_until([&] { return rig.all_surveyed(); }, 20s);
}

TEST(Parcels, ACrowdsReportsEachArriveOnce) {
    Rig rig(grid(10));
    survey(rig);
    for (std::size_t part = 0; part < 3; ++part) {
        for (std::size_t device = 1; device < rig.size(); ++device) {
            rig.send(device, parcel_up(device, part));
            rig.run_for(3ms);
        }
    }
    rig.run_for(3s);
    std::set<std::pair<Address, Bytes<most_parcel_bytes>>> distinct;
    for (const Rig::Arrival& arrival : rig.arrivals) distinct.emplace(arrival.parcel.device, arrival.parcel.sealed);
    EXPECT_LE(rig.arrivals.size(), distinct.size() + 3);
    expect_on_most_seeds(static_cast<double>(distinct.size()), wrong_on_1_in_100,
                         {.right = 300, .at_worst = testing::AnyOf(298, 299)});
}

TEST(Parcels, GoDownTheirRouteThroughFullQueues) {
    Plant plant = chain(6);
    plant.radio.hardware.queue_messages = 4;
    Rig rig(plant);
    survey(rig);
    const Parcel parcel{.direction = Direction::down,
                        .device = Address{6},
                        .route = {Address{5}, Address{4}, Address{3}, Address{2}, Address{1}}};
    for (std::size_t label = 0; label < 50; ++label) rig.send(0, labelled(parcel, label));
    rig.run_for(5s);
    ASSERT_EQ(rig.arrivals.size(), 50);
    for (const Rig::Arrival& arrival : rig.arrivals) EXPECT_EQ(arrival.at, 6);
}

TEST(Parcels, SmallOnesShareFrames) {
    Rig rig(plant_of({{0, 0}}, {{5, 0}}));
    survey(rig);
    int frames = 0;
    rig.on_heard = [&](std::size_t /*node*/, const Reception& reception) {
        frames += kind_of(reception.frame) == FrameKind::joining ? 1 : 0;
    };
    for (std::uint8_t label = 0; label < 41; ++label) rig.send(1, {.device = Address{1}, .sealed = {label, 1, 2, 3}});
    rig.run_for(1s);
    EXPECT_EQ(rig.arrivals.size(), 41);
    EXPECT_LE(frames, 12);
}

TEST(Parcels, GoRoundADeadRelay) {
    Rig rig(plant_of({{0, 0}}, {{25, 0}, {25, 12}, {55, 0}}));
    rig.settle();
    const std::size_t parent = rig.tree()[3];
    if (parent != 0) rig.power_off(parent);
    rig.send(3, parcel_up(3));
    EXPECT_LT(rig.run_until([&] { return !rig.arrivals.empty(); }, 10s), 2s);
}

TEST(Parcels, PreferAGatewayThatServes) {
    Rig rig(plant_of({{0, 0}, {25, 0}}, {{5, 0}}));
    rig.nodes[0]->joining.set_serving(rig.local(0), false);
    survey(rig);
    rig.send(2, parcel_up(2));
    rig.run_for(1s);
    ASSERT_EQ(rig.arrivals.size(), 1);
    EXPECT_EQ(rig.arrivals.front().at, 1);
}

TEST(Parcels, TakeAPlannedSlotAndContendOnlyIfThatFails) {
    Rig rig(chain(1));
    rig.settle();
    FakeRunner& runner = rig.nodes[1]->runner;
    runner.carries = true;
    rig.send(1, parcel_up(1));
    rig.run_for(1s);
    ASSERT_EQ(runner.carried.size(), 1);
    EXPECT_TRUE(rig.arrivals.empty());

    rig.nodes[1]->joining.on_returned(rig.local(1), runner.carried.front());
    rig.touch(1);
    rig.run_for(1s);
    EXPECT_EQ(runner.carried.size(), 1);
    EXPECT_EQ(rig.arrivals.size(), 1);
}

TEST(Parcels, KeepToThePlansGaps) {
    Rig rig(chain(1));
    rig.settle();
    FakeRunner& runner = rig.nodes[1]->runner;
    runner.booked = 20ms;
    rig.on_heard = [&](std::size_t node, const Reception& reception) {
        if (node != 0 || kind_of(reception.frame) != FrameKind::joining) return;
        const NetworkTime start = rig.nodes[0]->runner.time->to_network(reception.started_at);
        const Duration into = start.time_since_epoch() % runner.period;
        EXPECT_GE(into, runner.booked);
        EXPECT_LE(into + Timing(Hardware()).frame_time(reception.frame.body.size()), runner.period);
    };
    for (std::size_t label = 0; label < 20; ++label) rig.send(1, parcel_up(1, label));
    rig.run_for(3s);
    EXPECT_EQ(rig.arrivals.size(), 20);
}

/// Gives the device's link to the gateway a window, and the gateway's link to the device another.
void plan_windows(Rig& rig, Channel channel) {
    for (const std::size_t node : {0, 1}) {
        const auto own = static_cast<Tick>(100 + 100 * node);
        const auto far = static_cast<Tick>(200 - 100 * node);
        Link& link = rig.nodes[node]->runner.assignment->plan.links.front();
        link.windows = {{.start = far, .channel = {channel}, .clear_length = 60}};
        if (node == 1) link.gateway = radio_group(0);
        const Timing timing(rig.plant.radio.hardware);
        const ClockMapping time = *rig.nodes[node]->runner.time;
        rig.air.radio({node, 0}).load_windows({time.to_local(NetworkTime()),
                                               timing.cycle(),
                                               {{channel, timing.window_opens(own), timing.window_length()}}});
    }
}

TEST(Parcels, TakeANeighboursWindowWhenItsHomeIsJammed) {
    Plant plant = plant_of({{0, 0}}, {{10, 0}});
    plant.radio.hardware.clock_ppm = 0;
    Rig rig(plant);
    rig.settle();
    rig.run_for(20s);
    plan_windows(rig, 26);
    std::vector<Channel> jammed = plant.radio.hardware.channels;
    jammed.resize(14);
    rig.air.schedule({.at = rig.now(), .what = event::Interference{{5, 3}, 0, jammed, 1s}});
    for (std::size_t label = 0; label < 10; ++label) {
        rig.send(1, parcel_up(1, label));
        rig.send(0, labelled({.direction = Direction::down, .device = Address{1}}, 100 + label));
        rig.run_for(500ms);
        EXPECT_EQ(rig.arrivals.size(), 2 * (label + 1));
    }
    // Calls and their answers do so too, and so the time lasts although most beacons are jammed.

    for (int second = 0; second < 600; ++second) {
        rig.run_for(1s);
        ASSERT_TRUE(rig.shares_one_time());
    }
}

TEST(Parcels, ReachARelayWhoseWindowsLeaveNoRoomForAFrame) {
    Rig rig(plant_of({{0, 0}}, {{10, 0}}));
    rig.settle();
    rig.run_for(20s);
    rig.air.radio({1, 0}).load_windows({rig.local(1), 3300us, {{26, 0us, 400us}}});
    for (std::size_t label = 0; label < 10; ++label) {
        rig.send(0, labelled({.direction = Direction::down, .device = Address{1}}, label));
        rig.run_for(2s);
    }
    EXPECT_EQ(rig.arrivals.size(), 10);
}

TEST(Parcels, RetrySlowlyWhileAPlanRuns) {
    Rig rig(chain(1));
    rig.settle();
    rig.run_for(30s);
    rig.power_off(0);
    const AirCounters before = rig.air.counters();
    for (std::size_t label = 0; label < 30; ++label) rig.send(1, parcel_up(1, label));
    rig.run_for(8s);
    const TryFates tries = (rig.air.counters() - before).to_gateways;
    const TryFates strays = (rig.air.counters() - before).to_devices;
    const std::uint64_t count = std::reduce(tries.begin(), tries.end()) + std::reduce(strays.begin(), strays.end());
    EXPECT_GE(count, 5);
    EXPECT_LE(count, 100);
}

TEST(Parcels, GoEvenIfThePlanHasNoGap) {
    Rig rig(chain(1));
    rig.settle();
    rig.nodes[1]->runner.booked = rig.nodes[1]->runner.period;
    rig.send(1, parcel_up(1));
    EXPECT_LT(rig.run_until([&] { return !rig.arrivals.empty(); }, 5s), 1s);
}

TEST(Parcels, AreDroppedForAReason) {
    Plant plant = chain(2);
    plant.radio.hardware.queue_messages = 4;
    Rig rig(plant);
    survey(rig);
    Joining& relay = rig.nodes[1]->joining;
    Parcel weary = parcel_up(2, 9);
    weary.hops = most_route_hops;
    relay.on_parcel(rig.local(1), weary);
    relay.on_parcel(rig.local(1), weary);
    relay.on_parcel(rig.local(1), {.direction = Direction::down, .device = Address{2}});
    EXPECT_EQ(relay.drops().astray, 2);
    EXPECT_EQ(relay.drops().copies, 1);

    rig.power_off(0);
    rig.power_off(2);
    for (std::size_t label = 0; label < 6; ++label) rig.send(1, parcel_up(1, label));
    EXPECT_EQ(relay.drops().no_room, 2);
    rig.run_for(15s);
    EXPECT_EQ(relay.backlog(), 0);
    EXPECT_EQ(relay.drops().unanswered + relay.drops().expired, 4);
}

}  // namespace
}  // namespace punctual::mesh

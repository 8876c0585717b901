// Forged acknowledgements and beacons, and jamming.

#include <set>

#include "punctual/mesh/join/join_frames.hpp"
#include "stories/story.hpp"
#include "support/known_issue.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

/// For 300 ms nobody hears a sensor whose readings have time to wait.
class ShortFade : public Story {
protected:
    double arrived_of_those_sent_in_it() {
        two_gateways();
        const FlowId sensor = flow(1, 0, {.period = 100ms, .deadline = 3s, .q = 0.9});
        happens(30s, 300ms, event::Obstruct{{device_of(sensor)}, 100});
        begin(40s);
        run_until(36s);
        return arrived(sensor, 30s, 30300ms);
    }

    void on_transmit_done(TrueTime now, RadioPlace /*place*/, TransmitResult& result) override {
        if (forged && now >= TrueTime{30s} && result.outcome == TransmitResult::Outcome::no_ack)
            result.outcome = TransmitResult::Outcome::acknowledged;
    }

    bool forged = false;
};

TEST_F(ShortFade, CostsNoReading) { EXPECT_EQ(arrived_of_those_sent_in_it(), 1); }

TEST_F(ShortFade, CostsNoReadingIfBareAcknowledgementsAreForged) {
    forged = true;
    expect_on_most_seeds(arrived_of_those_sent_in_it(), wrong_on_8_in_100, {.right = 1, .at_worst = testing::Ge(0)});
}

/// Every few seconds a node misses a frame with messages, whose sender takes another frame's acknowledgement.
class AnothersAcknowledgement : public Story {
protected:
    double arrived_with(Duration period, Duration deadline) {
        two_gateways();
        const std::size_t relay = repeater(1, 0);
        const FlowId sensor = flow(2, 0, {.period = period, .deadline = deadline, .q = 0.9});
        senders = {relay, device_of(sensor)};
        begin(103s);
        end();
        EXPECT_EQ(lost, 4);
        return arrived(sensor, 29s, 100s);
    }

    void on_hop(TrueTime now, RadioPlace place, Address /*to*/, const mesh::Message& message) override {
        if (now >= next && message.has_deadline() && place.device == senders[lost % senders.size()])
            unheard = trial.plant.directory.devices[place.device].address;
    }
    bool on_frame(TrueTime now, RadioPlace /*place*/, Reception& reception) override {
        if (reception.frame.source != unheard) return true;
        unheard.reset();
        next = now + 20s;
        ++lost;
        return false;
    }

    std::vector<std::size_t> senders;
    TrueTime next{30s};
    std::optional<Address> unheard;
    std::size_t lost = 0;
};

TEST_F(AnothersAcknowledgement, CostsNoReadingThatHasTimeForTwoMoreFrames) {
    expect_on_most_seeds(arrived_with(100ms, 1s), wrong_on_8_in_100, {.right = 1, .at_worst = testing::Ge(0.99)});
}

TEST_F(AnothersAcknowledgement, KnownIssueCostsAReadingThatHasNoSuchTime) {
    expect_known_issue(arrived_with(1s, 120ms), {.right = testing::Eq(1), .at_worst = testing::Ge(0.9)});
}

/// A revoked device still has the join key. It makes up an epoch, and offers it in the name of a gateway.
class ForgedEpoch : public Story {
protected:
    void forge(Duration from, Duration until) {
        sim::Simulation& simulation = run().simulation();
        const mesh::Timing timing(trial.plant.radio.hardware);
        const mesh::JoinCodec codec(simulation.device(device_of(sensor)).join_key(), timing);
        sim::Station& victim = simulation.station(device_of(sensor));
        for (Duration at = from; at < until; at += 3 * timing.cycle()) {
            run_until(at);
            const mesh::NetworkTime time{at - from + 100'000 * timing.cycle()};
            Reception reception{.frame = {trial.plant.directory.devices[0].address, broadcast}, .rssi_dbm = -50};
            reception.started_at = victim.now() - 1ms;
            codec.seal(mesh::Beacon{mesh::Epoch{5}, mesh::plant_size(3), time, mesh::stamp_at(time, timing), 0},
                       reception.frame);
            victim.on_frame(0, reception);
        }
    }

    FlowId sensor{};
};

TEST_F(ForgedEpoch, KeepsNoDeviceOffItsPlanOnceAFadeIsOver) {
    two_gateways();
    sensor = flow(1, 0, reading);
    happens(30s, 5s, event::Obstruct{{device_of(sensor)}, 100});
    begin(63s);
    forge(25s, 62s);
    end();
    EXPECT_GT(arrived(sensor, 38s, 60s), 0.98);
}

class JammedGateways : public Story {
protected:
    void on_transmit(TrueTime /*now*/, RadioPlace /*place*/, const Transmission& transmission) override {
        if (transmission.message_bytes > 0) in_use.insert(transmission.channel);
    }

    std::set<Channel> in_use;  ///< By frames with messages.
};

TEST_F(JammedGateways, WithOneRadioLeaveEveryChannelThatTheyWereUsing) {
    radio().gateway_radios = 1;
    two_gateways();
    const FlowId sensor = flow(1, 0, reading);
    begin(123s);
    run_until(120s);
    ASSERT_GT(arrived(sensor, 20s, 29s), 0.9);

    happens(30s, 100s, event::Interference{{0, 0}, 0, {in_use.begin(), in_use.end()}, 100s});
    begin(123s);
    run_until(120s);
    EXPECT_GT(arrived(sensor, 90s, 119s), 0.9);
}

}  // namespace
}  // namespace punctual

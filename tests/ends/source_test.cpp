#include <gtest/gtest.h>

#include "ends/rig.hpp"

namespace punctual::mesh {
namespace {

class Readings : public testing::Test, protected Rig {
protected:
    void join(const FlowSpec& spec) {
        open(spec);
        run_for(5s);
    }

    /// Offers readings `gap` apart, and returns how many arrived.
    std::size_t offer(int count, Duration gap) {
        const std::size_t before = gateway.arrivals.size();
        for (int i = 0; i < count; ++i) {
            device->send(now, sensor_flow.id, numbered(offered++));
            run_for(gap);
        }
        return gateway.arrivals.size() - before;
    }

    FlowSpec flow = sensor_flow;
    std::uint64_t offered = 0;
};

TEST_F(Readings, ArriveAtEverySizeAndAreNeverTakenForYoungerThanTheyAre) {
    join(flow);
    for (std::size_t size = min_payload_bytes; size <= max_payload_bytes; ++size) {
        const Payload payload(size, static_cast<std::uint8_t>(size));
        const Instant sampled = now;
        device->send(now, flow.id, payload);
        run_for(flow.period);
        ASSERT_EQ(gateway.arrivals.size(), size - min_payload_bytes + 1);
        const Arrival& arrival = gateway.arrivals.back();
        EXPECT_EQ(arrival.payload, payload);
        EXPECT_LE(arrival.sent_after, sampled);
        EXPECT_GE(arrival.sent_after + arrival.uncertainty, sampled);
    }
}

/// By q. Relays know none above the highest class, so a bound of theirs would be too low for such a flow.
class HighQ : public Readings, public testing::WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(AroundTheHighestClass, HighQ, testing::Values(0.999, 0.9991, 0.9995, 0.9999));

TEST_P(HighQ, NoReadingGoesByABoundAtALowerQ) {
    flow.q = GetParam();
    join(flow);
    EXPECT_EQ(offer(5, 1s), 5);
    EXPECT_EQ(bounded, flow.q <= q_classes.back() ? 5 : 0);
}

TEST_P(HighQ, NorDoesACommand) {
    flow = valve_flow;
    flow.q = GetParam();
    join(flow);
    root->send_command(now, flow.id, serial_block, numbered(1), now + flow.deadline, {});
    run_for(1s);
    EXPECT_GT(message_bytes, 0);
    EXPECT_EQ(bounded, flow.q <= q_classes.back() ? 1 : 0);
}

TEST_F(Readings, SerialsOnlyRiseThroughClosingRestartsAndTheEndOfABlock) {
    flow.min_period = 5ms;
    join(flow);
    EXPECT_EQ(offer(serial_block, 10ms) + offer(5, 1s), serial_block + 5);
    device->close(now, flow.id);
    EXPECT_EQ(offer(1, 1s), 0);
    join(flow);
    EXPECT_EQ(offer(5, 1s), 5);
    restart_device();
    run_for(5s);
    EXPECT_EQ(offer(5, 1s), 5);
    EXPECT_EQ(std::ranges::adjacent_find(gateway.arrivals, std::greater_equal(), &Arrival::serial),
              gateway.arrivals.end());
}

TEST_F(Readings, AreHeldToTheDeclaredRateAndTheGatewayIsTold) {
    join(flow);
    // A first burst may pass. After it, 100 periods let about 100 readings through.
    const std::size_t burst = offer(500, flow.min_period / 50);
    const std::size_t sustained = offer(5000, flow.min_period / 50);
    EXPECT_NEAR(sustained, 107, 8);
    EXPECT_NEAR(burst + sustained + drops.count(DropReason::over_rate), 5500, 1);
    EXPECT_EQ(gateway.proofs.back().path.value().verdict, Verdict::over_rate);
    offer(20, flow.period);
    EXPECT_TRUE(gateway.arrivals.back().fits);
}

TEST_F(Readings, OneThatComesTooSoonIsAccompaniedByItsGap) {
    join(flow);
    const auto gaps = [&] {
        return std::ranges::count_if(gateway.proofs, [](const Proof& proof) { return proof.short_gap.has_value(); });
    };
    offer(20, flow.min_period);
    offer(1, flow.min_period / 8);
    EXPECT_EQ(gaps(), 0);
    EXPECT_EQ(offer(1, flow.period), 1);
    ASSERT_EQ(gaps(), 1);
    const Proof& told = *std::ranges::find_if(gateway.proofs, [](const Proof& proof) { return !!proof.short_gap; });
    EXPECT_EQ(told.next_serial, gateway.arrivals.back().serial);
    EXPECT_LE(told.short_gap, flow.min_period / 8);
    EXPECT_GE(told.short_gap, flow.min_period / 9);
}

TEST_F(Readings, MayComeAtTheNewRateAsSoonAsTheFlowIsChanged) {
    flow.period = flow.min_period = 1h;
    join(flow);
    EXPECT_EQ(offer(1, 1s), 1);
    open(sensor_flow);
    EXPECT_EQ(offer(20, sensor_flow.period), 20);
}

TEST_F(Readings, AnIdleFlowKeepsItsLeaseAfterItsHeartbeatsBeginToRepeat) {
    flow.period = flow.min_period = 1h;
    join(flow);
    for (int lease = 0; lease < 500; ++lease) {
        run_for(250ms * 7);
        ASSERT_LT(now - gateway.proofs.back().sent_after, 2s) << lease;
    }
}

TEST_F(Readings, EachOfASlowFlowIsFollowedByNewsJustOverASecondLater) {
    flow.q = 0.8;
    for (const auto& [period, deadline] : {std::pair{1300ms, 120ms}, {2300ms, 120ms}, {3000ms, 25ms}}) {
        flow.period = flow.min_period = period;
        flow.deadline = deadline;
        join(flow);
        offer(10, period);
        for (int reading = 0; reading < 10; ++reading) {
            const Instant sent = now;
            offer(1, period);
            EXPECT_TRUE(std::ranges::any_of(gateway.proofs, [&](const Proof& proof) {
                return proof.sent_after > sent + 985ms && proof.sent_after < sent + 1100ms;
            })) << to_ms(period);
        }
    }
}

TEST_F(Readings, ArriveAfterARestartThatSkipsManyBlocks) {
    open(valve_flow);
    join(flow);
    device_flash.value += 40'000;
    restart_device();
    run_for(10s);
    EXPECT_EQ(offer(5, flow.period), 5);
    command(valve_flow, 1);
    run_for(1s);
    EXPECT_EQ(commands.size(), 1);
}

}  // namespace
}  // namespace punctual::mesh

#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/mesh/ends/sink.hpp"

namespace punctual::mesh {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

FlowSpec slow_flow(int id) {
    FlowSpec flow = sensor_flow;
    flow.id = static_cast<FlowId>(id);
    flow.period = flow.min_period = 1h;
    flow.deadline = 1s;
    return flow;
}

class RollCalls : public testing::Test, protected Rig {
protected:
    void join(int count) {
        for (int id = 10; id < 10 + count; ++id) open(flows.emplace_back(slow_flow(id)));
        run_for(100s);
        gateway.proofs.clear();
    }

    /// The longest that the gateway went without news of the flow, since `from`.
    [[nodiscard]] Duration longest_silence(FlowId flow, Instant from) const {
        Duration longest{};
        for (const Proof& proof : gateway.proofs) {
            if (proof.flow == flow)
                longest = std::max(longest, proof.sent_after - std::exchange(from, proof.sent_after));
        }
        return std::max(longest, now - from);
    }

    [[nodiscard]] std::size_t proofs_sent() const {
        std::set<Instant> heartbeats;
        std::size_t reports = 0;
        for (const Proof& proof : gateway.proofs)
            proof.path ? void(++reports) : void(heartbeats.insert(proof.sent_after));
        return reports + heartbeats.size();
    }

    std::vector<FlowSpec> flows;
};

TEST_F(RollCalls, KeepFiveLeasesForThePriceOfOne) {
    join(5);
    const Instant from = now;
    run_for(135s);
    for (const FlowSpec& flow : flows) EXPECT_LT(longest_silence(flow.id, from), 1500ms);
    EXPECT_LE(proofs_sent(), 120);
}

class BurstingFlow : public RollCalls {
protected:
    /// The proofs that the gateway gets of each flow in 13.5 s, of which this one is the last.
    std::vector<std::int64_t> proofs_at(double q, int siblings = 0) {
        FlowSpec flow = slow_flow(30);
        flow.min_period = 50ms;
        flow.q = q;
        open(flow);
        join(siblings);
        flows.push_back(flow);
        run_for(13500ms);
        std::vector<std::int64_t> counts;
        counts.reserve(flows.size());
        for (const FlowSpec& each : flows) counts.push_back(std::ranges::count(gateway.proofs, each.id, &Proof::flow));
        return counts;
    }
};

TEST_F(BurstingFlow, SendsOnlyWhatItsLeaseNeedsIfNoHeartbeatCouldSaveItsBudget) {
    EXPECT_THAT(proofs_at(0.998), ElementsAre(Le(11)));
}

TEST_F(BurstingFlow, SendsOnlyWhatItsLeaseNeedsIfItsBudgetOutlastsThat) {
    EXPECT_THAT(proofs_at(0.97), ElementsAre(Le(11)));
}

TEST_F(BurstingFlow, NamesItsSiblingsOnlyWhenTheyAreDue) {
    EXPECT_THAT(proofs_at(0.99, 2), ElementsAre(Le(12), Le(12), Ge(42)));
    for (const FlowSpec& flow : flows) EXPECT_LT(longest_silence(flow.id, now - 13500ms), 1400ms);
}

TEST_F(RollCalls, SpeakForEveryFlowOfADeviceWithMany) {
    join(13);
    const Instant from = now;
    run_for(30s);
    for (const FlowSpec& flow : flows) EXPECT_LT(longest_silence(flow.id, from), 1500ms);
}

TEST_F(RollCalls, CountEachFlowsReadingsThoughTheyWereLost) {
    join(3);
    run_for(2s);
    const Serial first = gateway.proofs.back().next_serial;
    swallows = true;
    for (const int flow : {1, 2, 2}) {
        device->send(now, flows[flow].id, numbered(1));
        run_for(3s);
    }
    swallows = false;
    run_for(10s);
    std::map<FlowId, Serial> offered;
    for (const Proof& proof : gateway.proofs) offered[proof.flow] = proof.next_serial - first;
    EXPECT_THAT(gateway.arrivals, IsEmpty());
    EXPECT_EQ(offered, (std::map<FlowId, Serial>{{flows[0].id, 0}, {flows[1].id, 1}, {flows[2].id, 2}}));
}

TEST_F(RollCalls, SayNothingOfAClosedFlow) {
    join(3);
    device->close(now, flows[1].id);
    run_for(10s);
    EXPECT_EQ(std::ranges::count(gateway.proofs, flows[1].id, &Proof::flow), 0);
    EXPECT_GT(std::ranges::count(gateway.proofs, flows[2].id, &Proof::flow), 5);
}

TEST_F(RollCalls, GoOnWhenAFlowLeavesTheDirectoryButStaysOpenAtItsDevice) {
    join(3);
    for (const FlowSpec& flow : flows) root->set_grant({flow.id, FlowState::admitted});
    run_for(10s);
    root->set_directory(directory_of({flows[1], flows[2]}));
    gateway.proofs.clear();
    const Instant from = now;
    run_for(30s);
    EXPECT_EQ(std::ranges::count(gateway.proofs, flows[0].id, &Proof::flow), 0);
    for (const int flow : {1, 2}) EXPECT_LT(longest_silence(flows[flow].id, from), 1500ms);
}

TEST_F(RollCalls, AreSoonNotSignedByAFlowThatTheGatewayNeverKnew) {
    join(2);
    device->open(now, slow_flow(9));
    for (const FlowSpec& flow : flows) root->set_grant({flow.id, FlowState::admitted});
    run_for(10s);
    gateway.proofs.clear();
    const Instant from = now;
    run_for(30s);
    for (const FlowSpec& flow : flows) EXPECT_LT(longest_silence(flow.id, from), 1500ms);
}

TEST(Siblings, KeepTheirWholeSerialsAndVerdicts) {
    constexpr Serial own = 7 * serial_block + 5;
    ProofBody body{.verdict = Verdict::busy_relay, .siblings = {{FlowId{295}, own + 9, Verdict::busy_relay}}};
    EXPECT_EQ(encode(body, own, FlowId{300}).size(), 1 + 3);
    EXPECT_EQ(decode_proof(encode(body, own, FlowId{300}), own, FlowId{300}).value().siblings, body.siblings);
    body.siblings.assign(ProofBody::most_siblings, {FlowId{65'000}, ~Serial{0}, Verdict::shed});
    for (const Serial serial : {own, Serial{0}}) {
        const ProofBody got = decode_proof(encode(body, serial), serial).value();
        EXPECT_EQ(got.verdict, body.verdict);
        EXPECT_EQ(got.siblings, body.siblings);
    }
}

TEST(Siblings, TakeUnderFourBytesEachHoweverTheirFlowsAreNumbered) {
    const ProofBody body{.siblings = {{FlowId{7}, 16'000}, {FlowId{2000}, 1}, {FlowId{292}, 9}, {FlowId{307}, 0}}};
    const Payload payload = encode(body, 5, FlowId{300});
    EXPECT_EQ(payload.size(), 1 + 12);
    EXPECT_EQ(decode_proof(payload, 5, FlowId{300}).value().siblings, body.siblings);
}

TEST(Siblings, OfAnotherDeviceOrChangedOnTheWayAreNotBelieved) {
    FlowSpec foreign = slow_flow(12);
    foreign.device = Address{77};
    Directory directory = directory_of({slow_flow(10), slow_flow(11), foreign, valve_flow});
    directory.devices.push_back({.address = foreign.device});
    GatewayLog log;
    Drops drops;
    Sink sink(plant_key, log, drops);
    sink.set_directory(directory);
    const ProofBody body{.siblings = {{FlowId{11}, 3}, {foreign.id, 3}, {valve_flow.id, 3}}};
    const Message heartbeat = make_message(Kind::proof, slow_flow(10), 1, encode(body, 1, FlowId{10}),
                                           start + notice_life, MessageKey(keys_of(device_address).device));
    for (std::size_t byte = 0; byte < heartbeat.payload.size(); ++byte) {
        Message changed = heartbeat;
        changed.payload[byte] ^= 1;
        sink.on_message(start, changed);
    }
    EXPECT_THAT(log.proofs, IsEmpty());
    sink.on_message(start, heartbeat);
    EXPECT_THAT(log.proofs, ElementsAre(Field(&Proof::flow, FlowId{10}), Field(&Proof::flow, FlowId{11})));
}

}  // namespace
}  // namespace punctual::mesh

#include <gtest/gtest.h>

#include "ends/rig.hpp"
#include "punctual/mesh/ends/sink.hpp"
#include "punctual/mesh/frame/proof_body.hpp"

namespace punctual::mesh {
namespace {

constexpr Serial term = 100'000 * serial_block;
constexpr Serial valves_serial = term + 7;

/// A gateway, and a valve that the commands of later terms have not reached.
class LaggingValve : public testing::Test {
protected:
    LaggingValve() { sink.set_directory(directory_of({valve_flow})); }

    /// Whether the gateway passes it on.
    bool proves(const ProofBody& body = {}) {
        Message proof = make_message(Kind::proof, valve_flow, valves_serial, encode(body, valves_serial),
                                     start + life_of(Kind::proof, valve_flow), key);
        proof.serial %= serial_block;
        log.proofs.clear();
        sink.on_message(start, proof);
        return !log.proofs.empty() && log.proofs.front().next_serial == valves_serial;
    }

    MessageKey key{keys_of(device_address).device};
    GatewayLog log;
    Drops drops;
    Sink sink{plant_key, log, drops};
};

TEST_F(LaggingValve, IsHeardInTheTermBeforeTheLatest) {
    sink.learn_serial(valve_flow.id, term);
    sink.note_serial(valve_flow.id, 2 * term);
    EXPECT_TRUE(proves());
}

TEST_F(LaggingValve, IsHeardWhereItLastWasHoweverManyTermsHavePassed) {
    sink.learn_serial(valve_flow.id, term);
    ASSERT_TRUE(proves());
    for (Serial later = 2; later < 5; ++later) sink.note_serial(valve_flow.id, later * term);
    EXPECT_TRUE(proves());
}

TEST_F(LaggingValve, IsFoundByItsReportAfterAnyNumberOfHeartbeatsThatFitNothing) {
    sink.learn_serial(valve_flow.id, 2 * term);
    for (int i = 0; i < 2 * KeyDoubt::longest_run; ++i) ASSERT_FALSE(proves());
    EXPECT_TRUE(proves({.report = ProofBody::Report{.next_serial = valves_serial}}));
    proves();
    EXPECT_TRUE(proves());
}

class UnknownSerial : public testing::Test, protected Rig {};

/// Routine reports have become rare by then, and could not meet each of three restarts.
TEST_F(UnknownSerial, IsAskedForByAGatewayThatHasKnownOnlyTheNewTerm) {
    open(valve_flow);
    run_for(5s);
    command(valve_flow, valves_serial);
    run_for(2min);
    ASSERT_EQ(commands.size(), 1);
    for (int restart = 0; restart < 3; ++restart) {
        restart_gateway();
        root->learn_serial(valve_flow.id, 2 * term);
        gateway.proofs.clear();
        run_for(5s);
        EXPECT_FALSE(gateway.proofs.empty()) << restart;
    }
}

}  // namespace
}  // namespace punctual::mesh

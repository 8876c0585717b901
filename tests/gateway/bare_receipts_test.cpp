#include <gmock/gmock.h>

#include "gateway/cluster.hpp"

namespace punctual::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

const Payload open_valve{1, 2, 3, 4, 5};
const Payload shut_valve{1, 2, 3, 4, 6};

/// Of six gateways, 1 and 2 get copies of the commands that 0 carries, and `far` does not.
class BareReceipt : public ::testing::Test {
protected:
    BareReceipt() { cluster.run_for(5s); }

    void command(std::size_t gateway, Serial serial, const Payload& payload) {
        const std::size_t before = cluster[gateway].commands.size();
        cluster.send(gateway, wire::Command{valve, serial, payload, cluster[gateway].now() + 60ms, true});
        while (cluster[gateway].commands.size() == before) cluster.run_for(50us);
    }
    /// The gateway hears that the valve has obeyed these, from serial 7 on.
    void hear(std::size_t gateway, const std::vector<Payload>& obeyed) {
        cluster.act(gateway, [&](WiredSide& logic, Instant now) {
            BareReceipts bare;
            PayloadCheck check;
            for (const Payload& payload : obeyed) {
                bare.receipts.push_back({valve, 7 + bare.receipts.size(), {}, now});
                check.add(payload);
            }
            bare.check = check.value();
            logic.on_bare_receipts(now, bare);
        });
        cluster.run_for(50ms);
    }
    [[nodiscard]] std::vector<Payload> confirmed() const {
        std::vector<Payload> payloads;
        for (const Cluster::Handover& each : cluster.handovers) payloads.push_back(each.arrival.payload);
        return payloads;
    }

    static constexpr std::size_t far = 4;
    Cluster cluster{6};
};

TEST_F(BareReceipt, IsStoredWithItsPayloadByTheGatewayThatCarriedItsCommand) {
    command(0, 7, open_valve);
    hear(0, {open_valve});
    EXPECT_THAT(confirmed(), ElementsAre(open_valve));
    EXPECT_GE(cluster.handovers.at(0).disks, 2);
    EXPECT_EQ(cluster.history(1, valve).rows.at(0).payload, open_valve);
}

TEST_F(BareReceipt, IsCompletedOnceByAGatewayThatHasToAskForCommandsOfSeveralOthers) {
    command(0, 7, open_valve);
    command(1, 8, shut_valve);
    hear(far, {open_valve, shut_valve});
    EXPECT_THAT(confirmed(), ElementsAre(open_valve, shut_valve));
}

TEST_F(BareReceipt, OutlastsTheGatewayThatCarriedItsCommand) {
    command(0, 7, open_valve);
    cluster.run_for(1ms);
    cluster.power_off(0);
    cluster.run_for(2s);
    hear(far, {open_valve});
    EXPECT_THAT(confirmed(), ElementsAre(open_valve));
}

TEST_F(BareReceipt, ReachesHistoryThoughItsControllerIsCutOffWithThatGateway) {
    command(0, 7, open_valve);
    cluster.run_for(1ms);
    cluster.partition({0, cluster.client()});
    cluster.run_for(2s);
    hear(far, {open_valve});
    cluster.run_for(1s);
    EXPECT_THAT(cluster.on_disk(far), ElementsAre(7));
}

TEST_F(BareReceipt, IsCompletedFromTheDiskAfterAllGatewaysHaveRestarted) {
    command(0, 7, open_valve);
    for (std::size_t gateway = 0; gateway < 6; ++gateway) cluster.stop(gateway);
    for (const std::size_t gateway : {far, far + 1}) cluster.start(gateway);
    cluster.run_for(500ms);
    hear(far, {open_valve});
    cluster.start(0);
    cluster.run_for(1s);
    EXPECT_THAT(cluster.on_disk(far), ElementsAre(7));
}

TEST_F(BareReceipt, WaitsForACopyThatTheWireHasHeldUp) {
    cluster.partition({0, cluster.client()});
    command(0, 7, open_valve);
    hear(1, {open_valve});
    ASSERT_THAT(cluster.on_disk(1), IsEmpty());
    cluster.partition({});
    cluster.run_for(100ms);
    EXPECT_THAT(confirmed(), ElementsAre(open_valve));
}

TEST_F(BareReceipt, ConfirmsNoOtherCommandWithItsSerialAndIsDroppedInTheEnd) {
    command(0, 7, shut_valve);
    hear(0, {open_valve});
    EXPECT_THAT(cluster.proofs, ElementsAre(::testing::Field(&Proof::next_serial, 8))) << "the valve is alive";
    cluster.run_for(10s);
    EXPECT_THAT(confirmed(), IsEmpty());
    EXPECT_THAT(cluster.on_disk(0), IsEmpty());
    EXPECT_EQ(cluster[0].drops[DropReason::not_replicated], 1);
}

TEST_F(BareReceipt, FindsTheCommandThatWasObeyedOfTwoWithOneSerial) {
    command(0, 7, shut_valve);
    command(3, 7, open_valve);
    hear(0, {open_valve});
    EXPECT_THAT(confirmed(), ElementsAre(open_valve));
}

}  // namespace
}  // namespace punctual::testing

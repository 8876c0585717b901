#include <set>

#include "punctual/wire/checkpoint_digest.hpp"
#include "stories/story.hpp"

namespace punctual {
namespace {

/// Nine gateways, a primary and a standby. It counts the lists of checkpoints that reach the standby.
class CheckpointTraffic : public Story {
protected:
    static constexpr std::size_t gateways = 9;

    void start(Duration duration) {
        for (std::size_t i = 0; i < gateways; ++i) gateway(0, 0);
        for (int i = 0; i < 4; ++i) flow(1, 0, reading);
        flow(0, 1, command);
        trial.standby = true;
        begin(duration);
    }
    void on_wire_message(TrueTime /*now*/, const Peer& from, const Peer& to, Buffer& bytes) override {
        if (!from.gateway && from.name != "standby") {
            const wire::ToGateway message = decode_message<wire::ToGateway>(bytes).value();
            if (const auto* list = std::get_if<wire::Checkpoints>(&message)) written.insert(wire::digest_of(*list));
        } else if (to.name == "standby") {
            const wire::ToController message = decode_message<wire::ToController>(bytes).value();
            if (const auto* list = std::get_if<wire::Checkpoints>(&message)) copies.insert(wire::digest_of(*list));
        }
    }
    void expect_each_list_about_once(Duration by) {
        const std::set<wire::CheckpointDigest> so_far = written;
        run_until(by);
        ASSERT_GE(so_far.size(), 3);
        std::size_t all = 0;
        for (const wire::CheckpointDigest digest : so_far) {
            EXPECT_TRUE(copies.contains(digest));
            all += copies.count(digest);
        }
        // An offer may overtake the relay's copy.
        EXPECT_LE(all, 2 * so_far.size());
    }

    std::set<wire::CheckpointDigest> written;
    std::multiset<wire::CheckpointDigest> copies;
};

TEST_F(CheckpointTraffic, AStandbyIsSentEachListAboutOnce) {
    start(25s);
    run_until(20s);
    expect_each_list_about_once(21s);
    end();
}

TEST_F(CheckpointTraffic, AStandbyThatCannotReachMostRelaysMissesNoList) {
    trial.mishaps.push_back({swarm::Mishap::Kind::standby_apart, 1s, 21s, 0, {0, 1, 2, 3, 4, 5, 6}});
    start(25s);
    run_until(20s);
    expect_each_list_about_once(21s);
    end();
}

using SlowCheckpoints = Story;

// Commands need no disk, and their receipts have a second.
TEST_F(SlowCheckpoints, MarkNoValveThatIsOnTime) {
    for (int i = 0; i < 3; ++i) gateway(0, 0);
    const FlowId valve = flow(1, 0, command);
    happens(20s, 40s, event::SlowDisk{{0, 1, 2}, 350ms});
    begin(63s);
    end();
    EXPECT_TRUE(held(valve, 25s, 60s));
}

// Each promise ends for want of a checkpoint's answer, and all its readings miss.
TEST_F(SlowCheckpoints, ExcuseOnlyThreeMarksOfASensorThatKeepsMissing) {
    for (int i = 0; i < 3; ++i) gateway(0, 0);
    std::vector<FlowId> sensors;
    for (int i = 0; i < 8; ++i)
        sensors.push_back(flow(0.9, 0, {.period = 1s, .deadline = 1100ms + i * 100ms, .q = 0.98}));
    happens(25s, 150s, event::SlowDisk{{0, 1, 2}, 900ms});
    begin(243s);
    end();
    EXPECT_LT(held_from(sensors, 240s), 235);
}

}  // namespace
}  // namespace punctual

#include <gmock/gmock.h>

#include "stories/story.hpp"

namespace punctual {
namespace {

using enum GatewayState;
using testing::ElementsAre;
using testing::HasSubstr;

/// Gateways 0, 1 and 2, and flows between them.
class GatewayStates : public Story {
protected:
    std::vector<GatewayStatus> gateways() {
        std::vector<GatewayStatus> found;
        run().simulation().controller().act([&](ControlPort& port) { found = port.gateways(); });
        return found;
    }
    std::vector<GatewayState> states_at(Duration time) {
        run_until(time);
        std::vector<GatewayState> states;
        for (const GatewayStatus& gateway : gateways()) states.push_back(gateway.state);
        return states;
    }
    std::vector<GatewayState> history_of(std::size_t gateway) {
        std::vector<GatewayState> states;
        const HistoryQuery query{.flow = FlowId{number(gateways().at(gateway).gateway)}, .kind = RowKind::gateway};
        run().simulation().controller().act([&](ControlPort& port) {
            port.history(query, [&](const History& history) {
                for (const HistoryRow& row : history.rows) states.push_back(static_cast<GatewayState>(row.code));
            });
        });
        run().simulation().run_for(1s);
        return states;
    }

    std::vector<FlowId> flows = grid(3);
};

TEST_F(GatewayStates, ALossLastsAsLongAsItLastsAndTheLastGatewayIsNotAtFault) {
    happens(40s, 100s, event::PowerOff{{0}});
    happens(100s, 20s, event::Pause{{1}});
    begin(180s);

    EXPECT_THAT(states_at(39s), ElementsAre(working, working, working));
    EXPECT_THAT(states_at(41500ms), ElementsAre(lost, working, working));
    EXPECT_THAT(states_at(99s), ElementsAre(lost, working, working));
    EXPECT_THAT(states_at(110s), ElementsAre(lost, lost, alone));
    EXPECT_THAT(states_at(150s), ElementsAre(working, working, working));
    EXPECT_THAT(history_of(0), ElementsAre(working, lost, working));
    EXPECT_THAT(history_of(2), ElementsAre(working, alone, working));
    end();
}

TEST_F(GatewayStates, ASlowOrFullDiskIsItsOwnGatewaysState) {
    happens(40s, 10s, event::SlowDisk{{1}, 25ms});
    sim::Simulation& simulation = begin(90s);

    EXPECT_THAT(states_at(49s), ElementsAre(working, slow_disk, working));
    EXPECT_NEAR(to_ms(gateways()[1].sync), 25, 1);
    EXPECT_THAT(states_at(60s), ElementsAre(working, working, working));
    simulation.gateway(2).disk().fill();
    EXPECT_THAT(states_at(65s), ElementsAre(working, working, disk_failed));
    EXPECT_THAT(gateways()[2].reason, HasSubstr("the disk of"));
}

TEST_F(GatewayStates, AControllerThatWasPausedFindsNoGatewayLost) {
    sim::Simulation& simulation = begin(70s);
    run_until(40s);
    simulation.controller().pause();
    run_until(45s);
    simulation.controller().resume();
    run_until(55s);
    EXPECT_THAT(history_of(0), ElementsAre(working));
}

}  // namespace
}  // namespace punctual

// A gateway that is stopped in order and is soon back, as under `punctual restart` or `systemctl restart`.
#include "stories/story.hpp"

namespace punctual {
namespace {

/// The valves hang on gateway 0 alone.
class QuickStart : public Story {
protected:
    static constexpr Duration first_stop = 30s;
    static constexpr Duration gap = 4007ms;

    void play(double q, Duration away, int stops) {
        gateway(0, 0);
        gateway(0, 9);
        gateway(9, 9);
        for (int i = 0; i < 4; ++i)
            valves.push_back(
                flow(0.2 * i, 0.5, {.direction = Direction::down, .period = 100ms, .deadline = 100ms, .q = q}));
        for (int stop = 0; stop < stops; ++stop) happens(first_stop + stop * gap, away, event::PowerOff{{0}});
        until = first_stop + stops * gap;
        sim::Simulation& simulation = begin(until + 5s);
        for (int stop = 0; stop < stops; ++stop) {
            simulation.at(TrueTime{first_stop + stop * gap - sim::GatewayNode::stopping_time},
                          [&simulation] { simulation.gateway(0).begin_planned_stop(); });
        }
        end();
    }
    [[nodiscard]] std::ptrdiff_t marked() const {
        for (const FlowId valve : valves) EXPECT_TRUE(held(valve, first_stop - 2s, first_stop - 1s));
        return std::ranges::count_if(valves, [this](FlowId valve) { return !held(valve, first_stop - 1s, until); });
    }

    std::vector<FlowId> valves;
    Duration until{};
};

TEST_F(QuickStart, AGatewayThatIsBackWithin200MsKeepsItsCell) {
    play(0.9, 180ms, 15);
    EXPECT_EQ(marked(), 0);
    for (const FlowId valve : valves) EXPECT_GE(arrived(valve, first_stop, until), 0.5);
}

TEST_F(QuickStart, MarksNoValveWithAHighQ) {
    play(0.995, 20ms, 8);
    EXPECT_EQ(marked(), 0);
}

TEST_F(QuickStart, MarksNoValveWithOneGatewayOfThreeOff) {
    happens(20s, 1h, event::PowerOff{{2}});
    play(0.99, 20ms, 15);
    EXPECT_EQ(marked(), 0);
}

TEST_F(QuickStart, AHundredMarkNoValve) {
    play(0.99, 20ms, 100);
    EXPECT_EQ(marked(), 0);
}

}  // namespace
}  // namespace punctual

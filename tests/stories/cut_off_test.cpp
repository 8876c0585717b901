#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual::cut_off_test {
namespace {

constexpr Duration period = 10ms;
constexpr Duration cut_at = 20s;

/// The parameter is how many messages are lost. The air carries 14 bits of a serial, and the MAC header has 8.
class CutOff : public Story, public testing::WithParamInterface<std::size_t> {
protected:
    /// The gateways' radios go on acknowledging, so the sensor keeps its route and the count is exact.
    bool on_frame(TrueTime /*now*/, RadioPlace place, Reception& /*reception*/) override {
        return place.device > 1 || !first_lost || messages(FlowId{0}).size() > *first_lost + GetParam();
    }

    std::optional<std::size_t> first_lost;
    const Duration cut = period * static_cast<int>(GetParam());
};

TEST_P(CutOff, TheNextReadingIsDelivered) {
    // A deadline within the period keeps the count exact. In the longest cut, clocks of 40 ppm may part by more.
    if (cut > 1min) hardware().clock_ppm = 0;
    two_gateways();
    const FlowId sensor = flow(1, 0, {.period = period, .deadline = 9ms, .q = 0.5});
    // One reading decides, so no sync may take longer by chance. Each takes the mean.
    happens(cut_at, cut + 10s, event::SlowDisk{{0, 1}, 1500us});
    sim::Simulation& simulation = begin(cut_at + cut + 10s);
    run_until(cut_at);
    while (!messages(sensor).back().arrived() && simulation.now() < TrueTime{cut_at + 1s}) simulation.run_for(100us);
    first_lost = messages(sensor).size();
    end();
    const auto lost = std::span(messages(sensor)).subspan(*first_lost - 1, GetParam() + 2);
    EXPECT_EQ(std::ranges::count_if(lost, &swarm::Ledger::Message::arrived), 2);
    EXPECT_TRUE(lost.front().arrived());
    EXPECT_TRUE(lost.back().arrived());
}

TEST_P(CutOff, ReadingsAndCommandsReturnFromBehindAWall) {
    two_gateways();
    const FlowId sensor = flow(1, 0, {.period = period, .deadline = 100ms, .q = 0.8});
    const FlowId valve = flow(0, 1, {.direction = Direction::down, .period = period, .deadline = 100ms, .q = 0.8});
    happens(cut_at, cut, event::Obstruct{{device_of(sensor), device_of(valve)}, 120});
    const Duration back = cut_at + cut;
    begin(back + 40s);
    end();
    const bool is_long = cut > 1min;
    expect_on_most_seeds(held_from({sensor, valve}, back + 37s) - to_seconds(back),
                         is_long ? wrong_on_1_in_100 : Gate{}, {.right = testing::Le(30), .at_worst = testing::Le(38)});
    expect_on_most_seeds(least_arrived({sensor, valve}, back + 10s, back + 40s), is_long ? wrong_on_3_in_100 : Gate{},
                         {.right = testing::Ge(0.99), .at_worst = testing::Ge(0.25)});
}

INSTANTIATE_TEST_SUITE_P(ForAWholeField, CutOff, testing::Values(255, 256, serial_block - 1, serial_block));

}  // namespace
}  // namespace punctual::cut_off_test

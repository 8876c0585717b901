#include <gmock/gmock.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "punctual/wire/link_sweep.hpp"

namespace punctual::links {
namespace {

constexpr std::size_t gateways = 3;
constexpr std::size_t nodes = wire::LinksWanted::page_size + 2;
constexpr std::size_t last = nodes - 1;

Plant two_pages() {
    sim::PlantBuilder builder;
    for (std::size_t i = 0; i < nodes; ++i) {
        const auto [row, column] = std::div(static_cast<int>(i), 8);
        builder.add_device(i < gateways ? Role::gateway : Role::sensor, {3.0 * column, 3.0 * row});
    }
    builder.add_flow(last, {.period = 1s, .deadline = 1s, .q = 0.9});
    return builder.plant;
}

class Sweeping : public testing::Test {
protected:
    /// What the client is told in one sweep at that time.
    std::map<std::size_t, wire::NodeLinks> sweep_at(Duration time) {
        simulation.run_until(TrueTime{time});
        for (auto progress = wire::LinkSweep::Progress::more; progress == wire::LinkSweep::Progress::more;)
            progress = sweep.take(page_from(sweep.gateway(gateways), sweep.request()), gateways);
        return std::exchange(told, {});
    }
    wire::LinkPage page_from(std::size_t gateway, const wire::LinksWanted& wanted) {
        const sim::GatewayNode& node = simulation.gateway(gateway);
        return node.running() ? node.gateway().links(node.now(), wanted) : wire::LinkPage{};
    }

    sim::Simulation simulation{
        two_pages(), {.events = {{25s, 1s, event::PowerOff{{last}}}, {40s, 2s, event::PowerOff{{0}}}}}, {}};
    std::map<std::size_t, wire::NodeLinks> told;
    wire::LinkSweep sweep{[this](const wire::NodeLinks& node) { told[number(node.node)] = node; }};
};

TEST_F(Sweeping, AClientIsToldEverythingOnceWhicheverGatewayAnswers) {
    const auto first = sweep_at(39999ms);
    ASSERT_EQ(first.size(), nodes);
    EXPECT_FALSE(first.at(last).neighbours.value().empty());
    EXPECT_TRUE(sweep_at(39999ms).empty());
    // Each gateway dates the others' own surveys by their arrival.
    EXPECT_THAT(sweep_at(40001ms), testing::Each(testing::Key(testing::Lt(gateways))));
    EXPECT_EQ(sweep.gateway(gateways), 1U);
}

TEST_F(Sweeping, AGatewayThatRestartsLearnsTheJoinsAndTheTrueAges) {
    simulation.run_until(TrueTime{50s});
    const wire::LinkPage page = page_from(0, {1});
    ASSERT_EQ(page.nodes.size(), 2U);
    EXPECT_EQ(page.nodes[0].joins, 1U);
    EXPECT_EQ(page.nodes[1].joins, 2U);
    EXPECT_THAT(page.nodes[1].join_age.value(), testing::AllOf(testing::Gt(10s), testing::Lt(24s)));
    const std::vector<wire::HeardNeighbour> usual = page_from(1, {1}).nodes.at(0).neighbours.value();
    ASSERT_FALSE(usual.empty());
    for (std::size_t i = 0; i < usual.size(); ++i)
        EXPECT_NEAR(to_seconds(page.nodes[0].neighbours.value().at(i).age.value()), to_seconds(usual[i].age.value()),
                    0.1);
}

}  // namespace
}  // namespace punctual::links

#include <set>

#include "punctual/mesh/frame/poll.hpp"
#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

/// Two gateways with one radio each, amid so many valves that they poll.
class PollingGateways : public Story {
protected:
    PollingGateways() {
        radio().gateway_radios = 1;
        two_gateways();
        for (int place = 0; place < 24; ++place) {
            const double angle = place * 0.7;
            const double steps = 0.5 + 0.04 * place;
            const bool is_valve = place % 3 > 0;
            flows.push_back(flow(steps * std::cos(angle), steps * std::sin(angle), is_valve ? quick_command : reading));
        }
    }

    void on_transmit(TrueTime /*now*/, RadioPlace /*place*/, const Transmission& transmission) override {
        Frame frame = transmission.frame;
        if (mesh::take_poll(frame) && frame.body.empty()) polled.insert(frame.destination);
    }

    static constexpr FlowSpec quick_command{
        .direction = Direction::down, .period = 250ms, .min_period = 25ms, .deadline = 120ms, .q = 0.95};
    std::vector<FlowId> flows;
    std::set<Address> polled;
};

TEST_F(PollingGateways, RecoverFromAPowerCutOfOneAndThenOfItsNearestDevices) {
    happens(20s, 3s, event::PowerOff{{0}});
    happens(35s, 3s, event::PowerOff{{2, 3, 4, 5, 6, 7}});
    begin(63s);
    run_until(50s);
    polled.clear();
    end();
    // The gateway that has returned may be left with no child to poll.
    expect_on_most_seeds(static_cast<double>(polled.size()), {.seeds = 16, .most_wrong = 14, .more_per_wrong = 11},
                         {.right = testing::Ge(2), .at_worst = 1});
    double mean = 0;
    for (const FlowId flow : flows) mean += arrived(flow, 50s, 60s) / static_cast<double>(flows.size());
    expect_on_most_seeds(mean, wrong_on_1_in_100, {.right = testing::Ge(0.95), .at_worst = testing::Ge(0.5)});
}

TEST_F(PollingGateways, KnownIssueTheirNeighboursCanTakeOverTwelveSecondsToReturn) {
    happens(20s, 3s, event::PowerOff{{2, 3, 4, 5, 6, 7}});
    begin(41s);
    end();
    expect_on_some_seeds(least_arrived(flows, 35s, 38s), wrong_on_8_in_100,
                         {.right = testing::Ge(0.9), .at_worst = testing::Ge(0)}, 200);
}

}  // namespace
}  // namespace punctual

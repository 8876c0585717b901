#include "stories/links.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

constexpr FlowSpec busy_reading{.period = 50ms, .deadline = 400ms, .q = 0.9};

/// Two busy gateways carry a plant, and the third gets power after 20 s.
class LateGateway : public Links {
protected:
    static constexpr std::size_t late = 2;
    using Parents = std::map<std::size_t, std::size_t>;

    LateGateway() {
        hardware().channels = {11, 18, 26};
        gateway(0, 0);
        gateway(0, 5);
        gateway(7, 2.5);
        for (int x = 0; x < 8; ++x) {
            for (int y = 0; y < 6; ++y)
                flows.push_back(flow(x + 0.1, y, flows.size() % 8 == 3 ? command : busy_reading));
        }
        happens(0s, 20s, event::PowerOff{{late}});
    }

    bool on_frame(TrueTime now, RadioPlace place, Reception& reception) override {
        if (place.device <= late) gateway_of_radio[number(reception.frame.destination)] = place.device;
        return Links::on_frame(now, place, reception);
    }

    /// Where each sensor sends most of its readings in the next 4 s.
    Parents parents_from(Duration time) {
        run_until(time);
        frames.clear();
        run_until(time + 4s);
        Parents parents;
        for (const FlowId flow : flows) {
            const std::size_t device = device_of(flow);
            double most = 0;
            for (const auto& [link, count] : frames) {
                const auto [from, to] = link;
                if (from == device && count > most)
                    std::tie(most, parents[device]) =
                        std::pair(count, gateway_of_radio.contains(to) ? gateway_of_radio.at(to) : to);
            }
        }
        return parents;
    }

    static bool leads_to_late(const Parents& parents, std::size_t node) {
        for (std::size_t hops = 0; hops < parents.size() && parents.contains(node); ++hops) node = parents.at(node);
        return node == late;
    }

    std::vector<FlowId> flows;
    Parents gateway_of_radio;
};

TEST_F(LateGateway, TakesACellAndLeavesTheOtherDevicesTheirParents) {
    begin(48s);
    const Parents before = parents_from(16s);
    const Parents after = parents_from(40s);
    double annexed = 0;
    double disturbed = 0;
    for (const auto& [device, parent] : after) {
        const bool is_annexed = leads_to_late(after, device);
        annexed += is_annexed ? 1 : 0;
        disturbed += !is_annexed && before.contains(device) && before.at(device) != parent ? 1 : 0;
    }
    end();
    expect_on_most_seeds(annexed, wrong_on_3_in_100, {.right = testing::Ge(10), .at_worst = testing::Ge(0)});
    expect_on_most_seeds(disturbed, wrong_on_8_in_100, {.right = testing::Le(1), .at_worst = testing::Le(48)});
    expect_on_most_seeds(least_arrived(flows, 36s, 45s), wrong_on_8_in_100,
                         {.right = testing::Ge(0.8), .at_worst = testing::Ge(0)});
}

}  // namespace
}  // namespace punctual

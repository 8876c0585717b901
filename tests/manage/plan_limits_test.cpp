// Plans that outgrow their format on the air. See journal/review-of-the-planned-link-layer.md.
#include <gtest/gtest.h>

#include "punctual/mesh/manage/plan_order.hpp"

namespace punctual::mesh::plan_limits_test {
namespace {

constexpr Address gateway{0};
constexpr Address relay{1};
constexpr int valves_on_an_actuator = 64;

/// Plans for actuators that all reach the gateway through one relay.
std::vector<EncodedPlan> plan_behind_a_relay(std::uint16_t actuators) {
    const Hardware hardware;
    Survey survey{{.at = {gateway}}, {.at = {relay}}};
    const auto link = [&](Address one, Address other) {
        for (const auto& [hearer, sender] : {std::pair{one, other}, std::pair{other, one}})
            survey[number(hearer)].heard.emplace_back(HeardLink{sender}).signal_dbm.values.fill(-70);
    };
    link(gateway, relay);
    PlanOrder order{{{{gateway}}, {relay}}};
    for (std::uint16_t count = 0; count < actuators; ++count) {
        const auto actuator = static_cast<Address>(survey.size());
        survey.push_back({.at = {actuator}});
        link(relay, actuator);
        order.members.devices.push_back(actuator);
        for (int valve = 0; valve < valves_on_an_actuator; ++valve) {
            order.flows.push_back({.id = static_cast<FlowId>(order.flows.size()),
                                   .device = actuator,
                                   .direction = Direction::down,
                                   .period = 10min,
                                   .min_period = 10min,
                                   .deadline = 1s,
                                   .q = 0.9});
        }
    }
    for (RadioSurvey& radio : survey) {
        radio.noise_dbm.values.fill(-98);
        order.survey.push_back(to_report(radio, hardware));
    }
    return fulfil(order, hardware).result;
}

TEST(PlanLimits, ARelayGetsRoutesToAlmostAThousandValves) { EXPECT_EQ(plan_behind_a_relay(15).size(), 17); }

TEST(PlanLimits, ValvesBeyondARelaysRoutesLeaveEveryDeviceItsPlan) { EXPECT_EQ(plan_behind_a_relay(17).size(), 19); }

}  // namespace
}  // namespace punctual::mesh::plan_limits_test

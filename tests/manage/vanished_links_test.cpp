#include <gtest/gtest.h>

#include "punctual/mesh/manage/plan_order.hpp"

namespace punctual::mesh {
namespace {

TEST(VanishedLinks, APlanIsPatchedAlthoughTheSurveyHasDroppedOneOfItsLinks) {
    const Hardware hardware;
    const Address gateway{0};
    PlanOrder order{{{{gateway}}, {Address{1}, Address{2}, Address{3}}}};
    for (const Address node : order.members.nodes()) {
        RadioSurvey radio{.at = {node}};
        radio.noise_dbm.values.fill(-98);
        for (const Address other : order.members.nodes()) {
            if (other != node) radio.heard.emplace_back(HeardLink{other}).signal_dbm.values.fill(-70);
        }
        order.survey.push_back(to_report(radio, hardware));
    }
    PlanOrder without_the_last = order;
    without_the_last.members.devices.pop_back();
    order.running = fulfil(without_the_last, hardware).result;
    ASSERT_EQ(order.running.size(), 3);

    // The devices' ways round each other go.
    for (RadioReport& radio : order.survey)
        std::erase_if(radio.links,
                      [&](const LinkReport& link) { return radio.node != gateway && link.from != gateway; });
    EXPECT_EQ(fulfil(order, hardware).result.size(), 4);
}

}  // namespace
}  // namespace punctual::mesh

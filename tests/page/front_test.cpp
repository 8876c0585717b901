#include "punctual/page/front.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "punctual/sim/plant_builder.hpp"

namespace punctual::page {
namespace {

Directory sensors_in_loops(std::size_t count) {
    sim::PlantBuilder builder;
    for (std::size_t i = 0; i < count; ++i) {
        builder.add_flow(builder.add_device(Role::sensor, {}), {.period = 1s});
        builder.plant.directory.flows.back().loop = fmt::format("PIC-{}", 1000 + i / 8);
    }
    return builder.plant.directory;
}

TEST(FrontPage, TakesUnder100KilobytesASecondWhenEveryFlowOfTenPlantsIsMarked) {
    const Directory lists = sensors_in_loops(2580);
    const std::string reason(300, 'x');
    std::deque<Source> sources;
    Front front{"estuary"};
    for (int area = 0; area < 10; ++area) {
        Source& source = sources.emplace_back(Plant{}, Board(lists, 1s, 3));
        source.board.advance(TrueTime{2s});
        for (std::size_t flow = 0; flow < lists.flows.size(); ++flow) {
            const char* cause = std::array{"missing", "weak_link", "busy_relay", "budget_spent", "on_trial"}[flow % 5];
            const auto blame = static_cast<Address>(flow / 100);
            source.board.add_change(flow, report::change_of({{}, TrueTime{1s}, "degraded", reason, cause, blame}));
        }
        front.areas.emplace_back(fmt::format("area-{}", area), lists).set({&source});
    }
    const std::string text = front_document(front);
    const auto document = nlohmann::json::parse(text);
    EXPECT_EQ(document["loops_across"], 323);
    EXPECT_EQ(document["areas"][9]["now"]["flows"]["degraded"], 2580);
    EXPECT_EQ(document["areas"][9]["now"]["alarms"].size(), 4);
    // The page asks twice a second.
    EXPECT_LT(2 * text.size(), 100'000);
}

}  // namespace
}  // namespace punctual::page

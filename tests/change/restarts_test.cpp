#include "change/restarts.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/first_seed.hpp"

namespace punctual {
namespace {

Plant pilot() { return load_plant(PUNCTUAL_SOURCE_DIR "/plants/pilot"); }

TEST(GatewayRestarts, CostThePilotNoLoop) {
    for (std::uint64_t seed = first_seed(); seed < first_seed() + 3; ++seed) {
        const Report report = restart_in_turn(pilot(), Stop::planned, 20ms, seed);
        const auto summary = nlohmann::json::parse(report.json);
        EXPECT_TRUE(report.promises_kept) << report.text;
        EXPECT_EQ(summary.at("loops_held"), 3) << report.text;
        EXPECT_EQ(summary.at("valves").at("valves_with_triple_misses"), 0) << report.text;
    }
}

TEST(GatewayRestarts, BreakNoPromiseWhenTheyAreSlow) {
    for (const Stop stop : {Stop::planned, Stop::abrupt}) {
        for (const Duration gap : {500ms, 2000ms, 4000ms}) {
            const Report report = restart_in_turn(pilot(), stop, gap, first_seed());
            EXPECT_TRUE(report.promises_kept) << report.text;
        }
    }
}

}  // namespace
}  // namespace punctual

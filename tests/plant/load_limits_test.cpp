#include "punctual/plant/load_limits.hpp"

#include <gtest/gtest.h>

#include "punctual/plant/plant.hpp"
#include "punctual/plant/plant_copy.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

TEST(LoadLimits, HoldUntilTheGatewaysOrTheirRadiosChange) {
    const ScratchFolder scratch;
    const std::filesystem::path folder = scratch.path() / "plant";
    std::filesystem::copy(PUNCTUAL_SOURCE_DIR "/plants/pilot", folder);
    LoadLimits limits{.gateway_radios = 8,
                      .gateways = {{"GW-1", {100, 120}}, {"GW-2", {200}}, {"GW-3", {300}}},
                      .relay = {40, 50},
                      .largest_alarm = 7,
                      .loops_beyond = {"PIC-101", "it's \"odd\""}};
    const auto loaded = [&](const std::vector<std::string>& overrides = {}) {
        replace_text(folder / load_limits_file, to_toml(limits));
        return load_plant(folder, overrides).load_limits;
    };
    EXPECT_EQ(loaded(), limits);
    EXPECT_FALSE(loaded({"radio.gateway_radios=4"}));
    limits.gateways["GW-4"] = {};
    EXPECT_FALSE(loaded());
    limits.gateways.erase("GW-1");
    EXPECT_FALSE(loaded());
}

}  // namespace
}  // namespace punctual

#include "punctual/planner/split.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "punctual/planner/cell_groups.hpp"
#include "punctual/sim/plant_builder.hpp"

namespace punctual::planner {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Rows of cells, 100 m wide, each a gateway amid 25 sensors. A link reaches about 45 m.
class Splitting : public testing::Test {
protected:
    Splitting() {
        site.plant.radio.shadowing_db = site.plant.radio.channel_spread_db = site.plant.radio.receiver_spread_db = 0;
    }

    void cells(int count, double west_m) {
        for (int cell = 0; cell < count; ++cell) {
            const double centre_m = west_m + 100 * cell + 50;
            gateways.push_back(site.add_device(Role::gateway, {centre_m, 5}));
            for (int i = 0; i < 25; ++i)
                site.add_device(Role::sensor, {centre_m + 20 * (i % 5 - 2), 20.0 * std::floor(i / 5.0) - 40});
        }
    }
    DeviceIndexes loop(const std::string& name, const std::vector<double>& places_m) {
        DeviceIndexes devices;
        for (const double x_m : places_m) {
            devices.push_back(site.add_device(Role::sensor, {x_m, 10}));
            site.plant.directory.flows.at(site.add_flow(devices.back(), {.period = 1s})).loop = name;
        }
        return devices;
    }
    [[nodiscard]] static std::vector<std::size_t> areas_of(const DeviceIndexes& devices, const Split& split) {
        std::vector<std::size_t> areas;
        for (const std::size_t device : devices) areas.push_back(split.area_of[device]);
        return areas;
    }

    sim::PlantBuilder site;
    DeviceIndexes gateways;
};

TEST_F(Splitting, AnEvenSiteIsHalved) {
    cells(8, 0);
    EXPECT_THAT(areas_of(gateways, split_plant(site.plant, {})), ElementsAre(0, 0, 0, 0, 1, 1, 1, 1));
}

TEST_F(Splitting, TheBorderGoesWhereFewLinksCross) {
    cells(3, 0);
    cells(5, 320);
    EXPECT_THAT(areas_of(gateways, split_plant(site.plant, {})), ElementsAre(0, 0, 0, 1, 1, 1, 1, 1));
}

TEST_F(Splitting, PartsThatOnlyAWireJoinsAreAreasWhateverTheirSizes) {
    cells(9, 0);
    cells(3, 5000);
    EXPECT_THAT(areas_of(gateways, split_plant(site.plant, {})), ElementsAre(0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1));
}

TEST_F(Splitting, APartWithTooFewGatewaysJoinsTheNearest) {
    cells(1, 6000);
    cells(4, 0);
    cells(4, 5000);
    EXPECT_THAT(areas_of(gateways, split_plant(site.plant, {})), ElementsAre(0, 1, 1, 1, 1, 0, 0, 0, 0));
}

TEST_F(Splitting, ALoopOnTheBorderStaysWhole) {
    cells(6, 0);
    const DeviceIndexes devices = loop("near", {275, 285, 318});
    const Split split = split_plant(site.plant, {});
    EXPECT_THAT(areas_of(devices, split), ElementsAre(0, 0, 0));
    EXPECT_THAT(split.parted_loops, IsEmpty());
}

TEST_F(Splitting, ALoopAcrossTheSiteIsNamed) {
    cells(3, 0);
    cells(3, 5000);
    loop("far", {150, 5150});
    EXPECT_THAT(split_plant(site.plant, {}).parted_loops, ElementsAre("far"));
}

TEST_F(Splitting, ADeviceOutOfReachGoesWithItsNearestNeighbour) {
    cells(6, 0);
    const std::size_t lonely = site.add_device(Role::sensor, {900, 0});
    const Split split = split_plant(site.plant, {});
    EXPECT_EQ(split.area_of[lonely], 1);
    EXPECT_THAT(split.unreached, ElementsAre(lonely));
}

TEST_F(Splitting, AnAreaNeedsThreeGateways) {
    cells(2, 0);
    EXPECT_THROW(split_plant(site.plant, {}), BadInput);
    cells(3, 200);
    EXPECT_EQ(split_plant(site.plant, {}).areas, 1);
    EXPECT_THROW(split_plant(site.plant, 2), BadInput);
}

TEST(CellGroups, AGridOfSixtyIsCutAsWellAsIntoBlocks) {
    constexpr std::size_t columns = 10;
    CellTies ties(60, std::vector<double>(60));
    for (std::size_t cell = 0; cell < 60; ++cell) {
        if (cell % columns > 0) ties[cell][cell - 1] = ties[cell - 1][cell] = 1;
        if (cell >= columns) ties[cell][cell - columns] = ties[cell - columns][cell] = 1;
    }
    const std::vector<std::size_t> groups = group_cells(ties, 10);
    double cut = 0;
    std::map<std::size_t, std::size_t> sizes;
    for (std::size_t cell = 0; cell < 60; ++cell) {
        ++sizes[groups[cell]];
        for (std::size_t other = 0; other < cell; ++other) cut += groups[cell] != groups[other] ? ties[cell][other] : 0;
    }
    EXPECT_LE(cut, 4 * 6 + 10);
    EXPECT_EQ(sizes.size(), 10);
    for (const auto& [group, size] : sizes) EXPECT_GE(size, least_area_gateways);
}

}  // namespace
}  // namespace punctual::planner

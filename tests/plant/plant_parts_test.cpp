#include "punctual/plant/plant_parts.hpp"

#include "plant/plant_folder.hpp"

namespace punctual {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PlantParts : public PlantFolder {
protected:
    /// Only the first area's row shows that the list has decimal commas.
    std::vector<std::string> split_with(const std::string& column, const std::string& cell) {
        write("flows.csv", "flow,device,direction,period_ms,deadline_ms,q,loop," + column +
                               "\n"
                               "PT-1.PV,PT-1,up,1000,\"120,5\",95%,pic-1,\n"
                               "PV-1.OUT,PV-1,down,250,100,95%,PIC-1," +
                               cell + "\n");
        const Plant plant = load_plant(folder);
        return mistakes_of([&] { write_as_complex(folder, {}, plant, {"one", "two"}, {0, 1, 0, 1}, out.path()); });
    }

    ScratchFolder out;
};

TEST_F(PlantParts, AreNotWrittenIfAnyNumberWouldReadOtherwise) {
    for (const char* column : {"min", "max", "fail_safe_value"}) {
        EXPECT_THAT(split_with(column, "\"1,250\""), ElementsAre(HasSubstr("\"PV-1.OUT\" reads otherwise"))) << column;
        EXPECT_TRUE(is_empty(out.path()));
    }
}

TEST_F(PlantParts, AreWrittenIfEveryNumberReadsTheSame) {
    EXPECT_THAT(split_with("max", "\"1,25\""), ElementsAre());
    EXPECT_EQ(load_plant(out.path() / "two").directory.ranges.at(0).range.max, 1.25F);
}

}  // namespace
}  // namespace punctual

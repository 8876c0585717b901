#include "punctual/plant/complex.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class ComplexFile : public testing::Test {
protected:
    Complex read(const std::string& text) {
        std::ofstream(scratch_.path() / complex_file) << text;
        return read_complex(scratch_.path());
    }
    void expect_mistake(const std::string& text, const std::string& cause) {
        EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr(cause)));
    }

    ScratchFolder scratch_;
};

TEST_F(ComplexFile, KeepsTheOrderOfItsLinesAsAnEditorOnWindowsSavesThem) {
    const Complex complex =
        read("\xef\xbb\xbfname = 'estuary'\r\n[areas]\r\nsouth = 's'\r\n\"Süd 2\" = '/srv/two'\r\nnorth = 'n'\r\n");
    EXPECT_EQ(complex.name, "estuary");
    EXPECT_THAT(complex.area_names(), ElementsAre("south", "Süd 2", "north"));
    EXPECT_EQ(complex.areas[0].folder, scratch_.path() / "s");
    EXPECT_EQ(folder_of_area(scratch_.path(), "SÜD 2"), "/srv/two");
}

TEST_F(ComplexFile, ReadsWhatItWrites) {
    const std::vector<std::string_view> areas{"b", "it's \"a\""};
    EXPECT_EQ(read(complex_text("x \"y\"", areas)).area_names(), areas);
}

TEST_F(ComplexFile, NamesTheLineOfEachMistake) {
    expect_mistake("name = 'x'", "areas is missing");
    expect_mistake("[areas]", "there are 0 areas");
    expect_mistake("[area]\na = 'a'", "did you mean \"areas\"?");
    expect_mistake("[areas]\na = 1", "complex.toml:2: a must be text");
    expect_mistake("[areas]\na = 'a'\nA = 'b'", "complex.toml:3: area \"A\" is listed twice");
    expect_mistake("[areas]\na = 'p'\nb = './p/'", "complex.toml:3: areas \"a\" and \"b\" have the same folder");
    expect_mistake("[areas]\na = '.'", "needs a folder of its own");
    expect_mistake("[areas]\n'a:b' = 'a'", "have a colon");
    expect_mistake("[areas]\n'../a' = 'a'", "also names files");
    expect_mistake("[areas]\nclients = 'a'", "is kept for");
}

TEST(AreaNames, OnlyAnAreaEndsAtTheFirstColon) {
    const std::vector<std::string_view> areas{"north", "south"};
    const auto parts = [&](std::string_view text) {
        const AreaName split = split_name(areas, text);
        return std::pair(split.area.value_or(9), split.name);
    };
    EXPECT_THAT(parts("South:PT-1"), testing::Pair(1, "PT-1"));
    EXPECT_THAT(parts("south:north:PT-1"), testing::Pair(1, "north:PT-1"));
    EXPECT_THAT(parts("U1:PT-1"), testing::Pair(9, "U1:PT-1"));
    EXPECT_THAT(parts("north:"), testing::Pair(0, ""));
    EXPECT_THAT(parts("north"), testing::Pair(9, "north"));
}

}  // namespace
}  // namespace punctual

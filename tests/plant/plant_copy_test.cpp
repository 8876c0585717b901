#include "punctual/plant/plant_copy.hpp"

#include "plant/plant_folder.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

class PlantCopy : public PlantFolder {
protected:
    void copy_with_a_repeater() {
        Plant grown = load_plant(folder);
        grown.directory.devices.push_back({"RP-1", Address{4}, Role::repeater});
        grown.positions.emplace_back(Position{1, 2});
        copy_plant(folder, {}, grown, out.path());
    }

    ScratchFolder out;
};

TEST_F(PlantCopy, KeepsTheByteOrderMark) {
    const std::string devices = "\xef\xbb\xbf" + std::string(clean_devices);
    write("devices.csv", devices);
    copy_with_a_repeater();
    std::ifstream copy(out.path() / "devices.csv", std::ios::binary);
    EXPECT_EQ(std::string(std::istreambuf_iterator(copy), {}), devices + "RP-1,repeater,1,2\n");
}

TEST_F(PlantCopy, IsNotKeptUnlessItLoadsAsMeant) {
    Plant grown = load_plant(folder);
    grown.directory.flows.front().spec.priority = 0;
    EXPECT_THROW(copy_plant(folder, {}, grown, out.path()), BadInput);
    EXPECT_TRUE(is_empty(out.path()));
}

TEST_F(PlantCopy, NamesATraceOutsideThePlantByItsLink) {
    const ScratchFolder beside;
    std::ofstream(beside.path() / "noise-2027.txt") << "-98\n";
    fs::create_symlink("noise-2027.txt", beside.path() / "current.txt");
    write("plant.toml", "[radio]\nnoise_trace = '" + (beside.path() / "current.txt").string() + "'\n");
    copy_with_a_repeater();
    EXPECT_EQ(load_plant(out.path()).radio.noise_trace.value_or("").filename(), "current.txt");
}

TEST_F(PlantCopy, KeepsALinkThatLeadsNowhereAndFollowsTheOthers) {
    fs::create_directory(folder / "notes");
    fs::create_symlink("gone.pdf", folder / "notes/drawing.pdf");
    fs::create_symlink("../flows.csv", folder / "notes/list.csv");
    copy_with_a_repeater();
    EXPECT_EQ(fs::read_symlink(out.path() / "notes/drawing.pdf"), "gone.pdf");
    EXPECT_TRUE(fs::is_regular_file(fs::symlink_status(out.path() / "notes/list.csv")));
}

}  // namespace
}  // namespace punctual

#include <gmock/gmock.h>

#include <future>

#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

TEST(RevokedList, LosesNoNameThatIsAddedAtTheSameTimeAsAnother) {
    const ScratchFolder scratch;
    const Path file = scratch.path() / revoked_file;
    std::vector<std::future<void>> adding;
    adding.reserve(16);
    for (int i = 0; i < 16; ++i)
        adding.push_back(std::async(std::launch::async, [&file, i] { add_revoked(file, {std::to_string(i)}); }));
    for (auto& one : adding) one.get();
    EXPECT_EQ(read_revoked(file).size(), 16);
}

TEST(RevokedList, HasTheNamesBeforeACommentAndNoneInIt) {
    const ScratchFolder scratch;
    const Path file = scratch.path() / revoked_file;
    net::write_private_file(file, "\"a\" # stolen; x\n\"b\", c # ask \"x\", y\nd, e; f\n");
    add_revoked(file, {"g\u00a0h,i"});
    const std::set<std::string> names = read_revoked(file);
    EXPECT_THAT(names, testing::IsSupersetOf({"a", "b", "c", "d", "e", "f", "g\u00a0h,i"}));
    EXPECT_FALSE(names.contains("x") || names.contains("y"));
}

TEST(FolderMark, ShowsAFolderThatWasCopiedOrPutBackInPlace) {
    const ScratchFolder scratch;
    const Path folder = scratch.path() / "GW-1";
    const Path backup = scratch.path() / "backup";
    fs::create_directory(folder);
    EXPECT_EQ(read_folder_mark(folder, false).folder, wire::Folder::fresh);
    EXPECT_EQ(read_folder_mark(folder, true).folder, wire::Folder::own);
    const wire::Revoked revoked{{"ann"}, wire::Folder::own};
    write_folder_mark(folder, revoked);
    EXPECT_EQ(read_folder_mark(folder, true), revoked);
    fs::copy(folder, backup);
    EXPECT_EQ(read_folder_mark(backup, true), (wire::Revoked{{"ann"}, wire::Folder::copied}));
    write_folder_mark(folder, revoked);
    fs::copy(backup, folder, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    EXPECT_EQ(read_folder_mark(folder, true).folder, wire::Folder::copied);
}

// 0.1.0 wrote no mark, so its backup has the very bytes of its folder. `RestoredPair.Limit*` shows whom two serve.
TEST(FolderMark, LimitShowsNoCopyOfAFolderOfTheFirstRelease) {
    const ScratchFolder scratch;
    const Path backup = scratch.path() / "backup";
    fs::create_directory(scratch.path() / "GW-1");
    fs::copy(scratch.path() / "GW-1", backup);
    EXPECT_EQ(read_folder_mark(backup, true).folder, wire::Folder::own);
}

}  // namespace
}  // namespace punctual::live

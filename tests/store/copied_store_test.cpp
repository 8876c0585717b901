#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <set>

#include "punctual/store/sqlite_disk.hpp"
#include "store/running_log.hpp"
#include "support/scratch_folder.hpp"

namespace {
thread_local std::multiset<std::filesystem::path>* synced_files = nullptr;
}

// It takes the place of the C library's in this program.
extern "C" int fdatasync(int fildes) {
    if (synced_files != nullptr)
        synced_files->insert(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fildes)).filename());
    return static_cast<int>(syscall(SYS_fdatasync, fildes));
}

namespace punctual {
namespace {

TEST(CopiedStore, IsSyncedBeforeItTakesARow) {
    const ScratchFolder scratch;
    ASSERT_EQ(RunningLog(scratch.path() / "first", 0).add(10, 1), 10);
    std::filesystem::copy(scratch.path() / "first", scratch.path() / "copy");
    std::multiset<std::filesystem::path> synced;
    synced_files = &synced;
    const DiskWriter writer(scratch.path() / "copy");
    synced_files = nullptr;
    EXPECT_TRUE(synced.contains("store.sqlite"));
}

TEST(RefilledStore, TakesFewSyncsBesidesThoseOfItsWrites) {
    const ScratchFolder scratch;
    DiskWriter writer(scratch.path());
    constexpr std::size_t writes = 30;
    std::multiset<std::filesystem::path> synced;
    synced_files = &synced;
    for (std::size_t count = 0; count < writes; count += 2) {
        EXPECT_FALSE(writer.write({.entry = Buffer(768 << 10, 1)}));
        EXPECT_FALSE(writer.write({.entry = {1}}));
    }
    synced_files = nullptr;
    EXPECT_GE(synced.size(), writes);
    EXPECT_LE(synced.size(), writes + 10);
}

}  // namespace
}  // namespace punctual

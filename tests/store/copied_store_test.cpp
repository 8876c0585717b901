#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <set>

#include "punctual/store/sqlite_disk.hpp"
#include "store/running_log.hpp"
#include "support/scratch_folder.hpp"

namespace {
thread_local std::set<std::filesystem::path>* synced_files = nullptr;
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
    std::set<std::filesystem::path> synced;
    synced_files = &synced;
    const DiskWriter writer(scratch.path() / "copy");
    synced_files = nullptr;
    EXPECT_TRUE(synced.contains("store.sqlite"));
}

}  // namespace
}  // namespace punctual

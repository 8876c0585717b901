// A store on a file system whose copies share blocks, as XFS's do.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "punctual/store/sqlite_disk.hpp"
#include "support/scratch_folder.hpp"

namespace {

/// Answers each request to unshare blocks with an error, or with 0. Without it, the real file system answers.
std::function<int()> on_unshare;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
/// The next look at the extents of the file of this name finds one shared.
std::string copied_file;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp): as the library declares it.
extern "C" int ioctl(int file, unsigned long request, ...) {
    va_list arguments;
    va_start(arguments, request);
    auto* map = va_arg(arguments, fiemap*);
    va_end(arguments);
    std::error_code closed;
    if (request != FS_IOC_FIEMAP || copied_file.empty() ||
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), closed).filename() != copied_file)
        return static_cast<int>(syscall(SYS_ioctl, file, request, map));
    copied_file.clear();
    map->fm_mapped_extents = 1;
    map->fm_extents[0].fe_flags = FIEMAP_EXTENT_SHARED;
    return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's own names are reserved.
extern "C" int fallocate(int file, int mode, off_t from, off_t bytes) {
    if (!on_unshare || (mode & FALLOC_FL_UNSHARE_RANGE) == 0)
        return static_cast<int>(syscall(SYS_fallocate, file, mode, from, bytes));
    errno = on_unshare();
    return errno == 0 ? 0 : -1;
}

namespace punctual {
namespace {

class SharedBlocks : public ::testing::Test {
protected:
    SharedBlocks() {
        on_unshare = [this] {
            ++requests;
            return error;
        };
    }
    void TearDown() override { on_unshare = nullptr; }

    /// Returns how often it asked to unshare blocks.
    int commit() {
        requests = 0;
        EXPECT_EQ(writer.write({.entry = {1}}), std::nullopt);
        return requests;
    }

    int error = 0;
    int requests = 0;
    ScratchFolder scratch;
    DiskWriter writer{scratch.path()};
};

TEST_F(SharedBlocks, AreAskedForAgainAfterAPassingFailure) {
    for (const int passing : {ENOSPC, EINTR}) {
        error = passing;
        EXPECT_GT(commit(), 0);
    }
    error = 0;
    EXPECT_EQ(commit(), 2) << "for the log and for the database";
    EXPECT_EQ(commit(), 0);
}

TEST_F(SharedBlocks, AreAskedForAgainAfterACopyOfTheRunningStore) {
    commit();
    for (const char* file : {"store.sqlite", "store.sqlite-wal"}) {
        EXPECT_EQ(commit(), 0);
        copied_file = file;
        EXPECT_EQ(commit(), 2) << file;
    }
}

TEST_F(SharedBlocks, AreNotAskedForAgainWhereTheFileSystemHasNone) {
    error = EOPNOTSUPP;
    commit();
    EXPECT_EQ(commit(), 0);
}

TEST_F(SharedBlocks, NeedNoWriteAheadLog) {
    ASSERT_TRUE(remove(scratch.path() / "store.sqlite-wal"));
    EXPECT_EQ(commit(), 1);
}

}  // namespace
}  // namespace punctual

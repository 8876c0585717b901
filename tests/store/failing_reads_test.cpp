// A store whose bytes are sound, on a disk that fails to read them.
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "punctual/store/database.hpp"
#include "punctual/store/sqlite_disk.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

std::atomic<bool> reads_fail = false;

ssize_t read_or_fail(int file, void* bytes, std::size_t size, off_t at) {
    if (!reads_fail) return pread(file, bytes, size, at);
    errno = EIO;
    return -1;
}

class FailingReads : public ::testing::Test {
protected:
    FailingReads() {
        for (const char* call : {"pread", "pread64"})
            files->xSetSystemCall(files, call, reinterpret_cast<sqlite3_syscall_ptr>(read_or_fail));
        EXPECT_FALSE(DiskWriter(folder).write(entry));
    }
    void TearDown() override {
        reads_fail = false;
        files->xSetSystemCall(files, nullptr, nullptr);
    }

    /// Another connection's change empties the writer's cache.
    void begin_to_fail() const {
        sql::Database(folder / "store.sqlite", sql::Database::Access::write)
            .execute("INSERT INTO notes VALUES ('a', 'b')");
        reads_fail = true;
    }

    sqlite3_vfs* files = sqlite3_vfs_find(nullptr);
    ScratchFolder scratch;
    std::filesystem::path folder = scratch.path() / "disk";
    StoreWrite entry{.entry = {1, 2, 3}};
};

TEST_F(FailingReads, ThatPassCostNoRow) {
    DiskWriter writer(folder);
    begin_to_fail();
    for (int i = 0; i < 3; ++i) EXPECT_TRUE(writer.write(entry));
    reads_fail = false;
    EXPECT_FALSE(writer.write(entry));
    EXPECT_EQ(DiskReader(folder).read({0, 2}).size(), 2);
}

TEST_F(FailingReads, ThatPassAtAStartCostNoRow) {
    reads_fail = true;
    const std::jthread disk([] {
        std::this_thread::sleep_for(200ms);
        reads_fail = false;
    });
    EXPECT_EQ(DiskWriter(folder, 30s).contents().end, 1);
}

TEST_F(FailingReads, ThatLastAreDamageOnlyOnADiskThatTakesWrites) {
    DiskWriter writer(folder, 0s);
    begin_to_fail();
    create_directories(folder / "probe" / "in the way");
    EXPECT_TRUE(writer.write(entry));
    EXPECT_FALSE(writer.spoilt());
    remove_all(folder / "probe");
    EXPECT_TRUE(writer.write(entry));
    EXPECT_TRUE(writer.spoilt());
}

TEST_F(FailingReads, OfTheFirstSectorGetTheStoreSetAside) {
    reads_fail = true;
    // Its successor can't be read either.
    EXPECT_THROW(DiskWriter(folder, 0s), sql::Error);
    EXPECT_TRUE(exists(folder / "damaged-1" / "store.sqlite"));
}

}  // namespace
}  // namespace punctual

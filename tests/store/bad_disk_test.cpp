// A gateway's log on a real store, whose file is damaged or whose disk is full.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <set>

#include "punctual/store/database.hpp"
#include "punctual/store/sqlite_disk.hpp"
#include "store/running_log.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t mib = 1 << 20;
constexpr std::size_t page_bytes = 1024;
/// Of the file system.
constexpr std::size_t block_bytes = 4096;

class BadDisk : public ::testing::Test {
protected:
    void zero_pages(std::size_t first, std::size_t count) const {
        std::fstream out(file, std::ios::in | std::ios::out | std::ios::binary);
        out.seekp(static_cast<std::streamoff>((first - 1) * page_bytes)) << std::string(count * page_bytes, '\0');
    }
    /// Bytes 32 to 35 of the file name the first page of the list of free pages, from which each new row takes its own.
    void zero_free_list() const {
        sql::Database(file, sql::Database::Access::write)
            .execute("INSERT INTO notes VALUES ('room', zeroblob(100000)); DELETE FROM notes WHERE name = 'room'");
        std::ifstream header(file, std::ios::binary);
        header.seekg(32);
        std::size_t trunk = 0;
        for (int count = 0; count < 4; ++count) trunk = trunk << 8 | static_cast<std::size_t>(header.get());
        zero_pages(trunk, 1);
    }
    [[nodiscard]] std::uint64_t query(const char* text) const {
        return sql::Statement(sql::Database(file, sql::Database::Access::write), text).number();
    }
    [[nodiscard]] std::set<Serial> readable() const {
        std::set<Serial> serials;
        read_back(folder, [&](FlowId, Serial serial, const Payload&) { serials.insert(serial); });
        return serials;
    }

    ScratchFolder scratch;
    fs::path folder = scratch.path() / "disk";
    fs::path file = folder / "store.sqlite";
};

/// The parameter is the readings in a batch: many rows to a page, or many pages to a row.
class ZeroedPages : public BadDisk, public ::testing::WithParamInterface<std::size_t> {
protected:
    void SetUp() override {
        ASSERT_EQ(RunningLog(folder, 0).add(batches, GetParam()), batches);
        zero_pages(query("PRAGMA page_count") / 2, 2 * block_bytes / page_bytes);
    }
    std::size_t batches = 20'000 / GetParam();
};
INSTANTIATE_TEST_SUITE_P(BadDisk, ZeroedPages, ::testing::Values(20, 200));

TEST_P(ZeroedPages, DoNotStopWritesWhenRetentionReachesThem) {
    RunningLog running(folder, batches, {.bytes = mib});
    EXPECT_EQ(running.add(3 * batches, GetParam()), 3 * batches);
    EXPECT_EQ(running.counters.failed_syncs, 0);
    EXPECT_LT(fs::file_size(file), 4 * mib);
}

TEST_P(ZeroedPages, AreFoundUnaskedAndCostOnlyTheirOwnRows) {
    const std::set<Serial> left = readable();
    EXPECT_GE(left.size(), batches - 6);
    EXPECT_FALSE(read_back(folder, [](FlowId, Serial, const Payload&) {}));
    {
        RunningLog running(folder, batches);
        running.scrub();
        EXPECT_EQ(running.log.holdings().size(), left.size());
    }
    const RunningLog again(folder, batches);
    EXPECT_EQ(again.log.damaged().size(), batches - left.size());
    EXPECT_FALSE(again.log.damaged().empty());
}

TEST_P(ZeroedPages, DoNotStopABackup) {
    const std::set<Serial> left = readable();
    const fs::path copy = scratch.path() / "copy";
    copy_disk(folder, copy);
    folder = copy;
    EXPECT_EQ(readable(), left);
}

TEST_P(ZeroedPages, LeaveAListingWholeOnceTheirRowsAreBack) {
    RunningLog running(folder, 0);
    running.scrub();
    EXPECT_FALSE(read_back(folder, [](FlowId, Serial, const Payload&) {}));
    running.add(batches, GetParam());
    EXPECT_TRUE(running.log.damaged().empty());
    EXPECT_TRUE(read_back(folder, [](FlowId, Serial, const Payload&) {}));
}

TEST_F(BadDisk, AZeroedPageOfAPackCostsOnlyItsSegmentAndStopsNoTrim) {
    {
        RunningLog running(folder, 0);
        running.can_be_packed = true;
        ASSERT_EQ(running.add(100), 100);
        running.pack_all();
    }
    // The third page of the first row's overflow.
    zero_pages(query("SELECT pageno FROM dbstat WHERE name = 'entries' AND path LIKE '%+000002' ORDER BY path LIMIT 1"),
               1);
    const LogPosition lost = query("SELECT min(position) + 1 FROM entries");
    EXPECT_EQ(readable().size(), 100 - lost);
    {
        RunningLog running(folder, 100);
        running.scrub();
        EXPECT_EQ(running.log.damaged().size(), lost);
    }
    RunningLog running(folder, 100, {.bytes = mib});
    running.can_be_packed = true;
    EXPECT_EQ(running.add(400), 400);
    running.pack_all();
    EXPECT_EQ(running.counters.failed_syncs, 0);
}

TEST_F(BadDisk, AStoreThatCanTakeNoEntryIsReplacedAndItsNotesAreKept) {
    {
        RunningLog running(folder, 0);
        running.log.set_note("kept", to_note(7));
        ASSERT_EQ(running.add(200), 200);
    }
    ASSERT_EQ(RunningLog(folder, 200, {.bytes = mib}).add(1), 1);
    zero_free_list();
    {
        RunningLog running(folder, 201);
        EXPECT_EQ(running.add(20), 19);
        EXPECT_TRUE(exists(running.store.take_set_aside().value() / "store.sqlite"));
        EXPECT_TRUE(DiskReader(folder).read({190, 195, FlowId{}}).at(0).bytes.empty());
        running.scrub();
        EXPECT_EQ(running.log.holdings().size(), 19);
        EXPECT_TRUE(running.log.damaged().contains({{}, 200}));
    }
    const RunningLog again(folder, 221);
    EXPECT_EQ(find_note<int>(again.notes, "kept"), 7);
    EXPECT_EQ(again.log.holdings().size(), 19);
    EXPECT_EQ(readable().size(), 19);
}

TEST_F(BadDisk, AReplacedStoreClaimsNoneOfItsOldBatchesEvenBeforeItIsRead) {
    // Each batch fills a segment, so the entry that marks the log's end takes the place of a whole one.
    ASSERT_EQ(RunningLog(folder, 0).add(3, 4000), 3);
    zero_free_list();
    {
        RunningLog running(folder, 3);
        ASSERT_EQ(running.add(1), 0);
        ASSERT_TRUE(running.store.take_set_aside());
        EXPECT_TRUE(running.log.holdings().empty());
    }
    const RunningLog again(folder, 4);
    EXPECT_TRUE(again.log.holdings().empty());
    EXPECT_EQ(again.log.damaged().size(), 3);
}

// As in a store that 0.3.0 has replaced.
TEST_F(BadDisk, ASoundEntryThatLacksItsBatchesIsDamage) {
    ASSERT_EQ(RunningLog(folder, 0).add(3, 4000), 3);
    Buffer blank = blank_record();
    seal_record(blank);
    sql::Statement(sql::Database(file, sql::Database::Access::write), "UPDATE entries SET bytes = ? WHERE position = 2")
        .run(view(blank));
    RunningLog running(folder, 3);
    running.scrub();
    EXPECT_EQ(running.log.holdings().size(), 2);
    EXPECT_TRUE(running.log.damaged().contains({{}, 2}));
}

/// The parameter names the table or index whose first page is zeroed.
class ZeroedRoot : public BadDisk, public ::testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(BadDisk, ZeroedRoot,
                         ::testing::Values("entries", "notes", "sqlite_autoindex_notes_1", "flow_index"));

TEST_P(ZeroedRoot, StopsNeitherAListingNorTheNextStart) {
    ASSERT_EQ(RunningLog(folder, 0).add(100), 100);
    zero_pages(query(("SELECT rootpage FROM sqlite_schema WHERE name = '" + GetParam() + "'").c_str()), 1);
    EXPECT_TRUE(stored_flow_names(folder).empty());
    EXPECT_EQ(readable().size(), GetParam() == "entries" ? 0 : 100);
    RunningLog running(folder, 100, {.bytes = mib});
    running.add(20);
    EXPECT_EQ(running.add(200), 200);
    running.scrub();
    EXPECT_LT(fs::file_size(file), 4 * mib);
}

/// The disk is 24 MiB of memory, which only this process sees.
class FullDisk : public BadDisk {
protected:
    void SetUp() override {
        const std::string user = "0 " + std::to_string(getuid()) + " 1";
        const std::string group = "0 " + std::to_string(getgid()) + " 1";
        if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) GTEST_SKIP() << "this process can't have mounts of its own";
        std::ofstream("/proc/self/setgroups") << "deny";
        std::ofstream("/proc/self/uid_map") << user;
        std::ofstream("/proc/self/gid_map") << group;
        if (mount("none", scratch.path().c_str(), "tmpfs", 0, "size=24m") != 0) GTEST_SKIP() << "no tmpfs";
    }
    void TearDown() override { umount2(scratch.path().c_str(), MNT_DETACH); }

    void fill() const {
        std::ofstream filler(scratch.path() / "filler", std::ios::app);
        while (filler << std::string(block_bytes, 'x') << std::flush) continue;
        ASSERT_EQ(fs::space(folder).available, 0);
    }
    /// The disk then has no blocks for those of the mapped index, as a full Btrfs has none for a page that changes.
    void take_blocks_of_index(off_t first, off_t count) const {
        const net::Descriptor index(open((folder / "store.sqlite-shm").c_str(), O_RDWR | O_CLOEXEC));
        ASSERT_EQ(fallocate(index.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, first * off_t{block_bytes},
                            count * off_t{block_bytes}),
                  0);
        fill();
    }
    void remount(unsigned long flags, const char* options) const {
        ASSERT_EQ(mount("none", scratch.path().c_str(), "tmpfs", MS_REMOUNT | flags, options), 0);
    }
};

TEST_F(FullDisk, ByDefaultTheStoreStopsGrowingBeforeTheDiskIsFull) {
    RunningLog running(folder, 0);
    EXPECT_EQ(running.add(3000), 3000);
    EXPECT_EQ(running.counters.failed_syncs, 0);
    EXPECT_GT(running.counters.trims_for_room, 0);
    EXPECT_GT(fs::space(folder).available, 8 * mib);
    EXPECT_GT(running.counters.stored_bytes, 7 * mib);
}

TEST_F(FullDisk, AStoreGoesOnWithinItsOwnRoomAcrossRestarts) {
    {
        RunningLog running(folder, 0);
        running.add(200);
        fill();
        EXPECT_EQ(running.add(1000), 1000);
        EXPECT_GT(running.counters.stored_bytes, 2 * mib);
    }
    fill();
    RunningLog again(folder, 1200);
    fill();
    EXPECT_EQ(again.add(1000), 1000);
    fs::remove(scratch.path() / "filler");
    EXPECT_GT(again.counters.stored_bytes, 2 * mib);
    const std::size_t held = again.log.holdings().size();
    again.add(200);
    EXPECT_EQ(again.log.holdings().size(), held + 200);
}

TEST_F(FullDisk, CostsNoRowOfAnHourEvenAcrossRestarts) {
    const std::vector<FlowEntry> flows{{.spec = {.min_period = 200ms, .payload_bytes = 64}}};
    constexpr std::size_t half_an_hour = 900;
    {
        RunningLog running(folder, 0);
        running.log.reserve_room_for(flows);
        running.add(1, 1);
        fill();
        EXPECT_EQ(running.add(half_an_hour, 10), half_an_hour);
    }
    fill();
    RunningLog again(folder, half_an_hour + 1);
    again.log.reserve_room_for(flows);
    fill();
    again.add(half_an_hour, 10);
    EXPECT_EQ(again.log.holdings().size(), 2 * half_an_hour + 1);
    EXPECT_EQ(again.counters.failed_syncs, 0);
}

TEST_F(FullDisk, AStoreIsPackedWithinItsOwnRoomAndThenHoldsMore) {
    std::size_t held_unpacked = 0;
    {
        RunningLog running(folder, 0);
        running.add(200);
        fill();
        running.add(200);
        held_unpacked = running.log.holdings().size();
    }
    fill();
    {
        RunningLog running(folder, 400);
        running.can_be_packed = true;
        fill();
        // These close the last segment with batches that can't be packed.
        ASSERT_EQ(running.add(20), 20);
        for (int round = 0; round < 39; ++round) {
            ASSERT_EQ(running.add(20), 20);
            running.pack_all(running.log.end() - 20);
        }
        EXPECT_EQ(running.counters.failed_syncs, 0);
        EXPECT_GT(running.counters.trims_for_room, 0);
    }
    RunningLog again(folder, 1200);
    again.scrub();
    EXPECT_EQ(again.counters.torn_entries, 0);
    EXPECT_GT(again.log.holdings().size(), 2 * held_unpacked);
}

TEST_F(FullDisk, AReserveLeavesAsMuchOfASmallDiskFreeAsItTakes) {
    RunningLog running(folder, 0);
    running.log.reserve_room_for({{.spec = {.min_period = 1ms}}});
    EXPECT_EQ(running.add(3000), 3000);
    EXPECT_GT(fs::space(folder).available, 8 * mib);
    EXPECT_GT(running.counters.stored_bytes, 7 * mib);
}

TEST_F(FullDisk, AStoreThatIsRestoredWithHolesGetsItsReserve) {
    ASSERT_FALSE(DiskWriter(folder).write({.entry = {1}}));
    fs::resize_file(folder / "store.sqlite", 12 * mib);
    const std::uint64_t before = fs::space(folder).available;
    ASSERT_FALSE(DiskWriter(folder).write({.entry = {1}, .reserve = 8 * mib}));
    EXPECT_LE(fs::space(folder).available + 7 * mib, before);
}

TEST_F(FullDisk, AStoreThatIsSetAsideGivesUpItsReserve) {
    ASSERT_FALSE(DiskWriter(folder).write({.entry = {1}, .reserve = 4 * mib}));
    zero_pages(1, 1);
    const fs::path aside = DiskWriter(folder).set_aside().value();
    const std::uint64_t before = fs::space(folder).available;
    fs::remove(aside / "store.sqlite");
    EXPECT_LE(fs::space(folder).available - before, mib);
}

TEST_F(FullDisk, ALogLeavesTheLastBlocksForAnotherStoreToOpenWith) {
    RunningLog(folder, 0).add(10);
    fill();
    RunningLog again(folder, 10);
    fill();
    const fs::path filler = scratch.path() / "filler";
    fs::resize_file(filler, fs::file_size(filler) - 8 * block_bytes);
    const std::uint64_t freed = fs::space(folder).available;
    EXPECT_EQ(again.add(1), 1);
    EXPECT_EQ(fs::space(folder).available, freed);
}

TEST_F(FullDisk, AStoreOpensAfterACrashThoughItsSharedMemoryWasTaken) {
    const fs::path crashed = scratch.path() / "crashed";
    {
        RunningLog running(folder, 0);
        running.add(10);
        fs::copy(folder, crashed);
    }
    fs::remove(crashed / "store.sqlite-shm");
    fill();
    RunningLog again(crashed, 10);
    EXPECT_EQ(again.log.holdings().size(), 10);
    EXPECT_EQ(again.add(10), 10);
}

TEST_F(FullDisk, ThatCannotBackTheMappedIndexFailsAWriteWithAnError) {
    DiskWriter writer(folder);
    ASSERT_FALSE(writer.write({.entry = {1}, .reserve = 4 * mib}));
    // A log of over 1,000 pages reaches these.
    take_blocks_of_index(1, 3);
    const StoreWrite large{.entry = Buffer(2 * mib, 1)};
    EXPECT_TRUE(writer.write(large));
    EXPECT_FALSE(writer.spoilt());
    fs::remove(scratch.path() / "filler");
    EXPECT_FALSE(writer.write(large));
    EXPECT_EQ(DiskReader(folder).read({0, 2}).size(), 2);
}

TEST_F(FullDisk, ThatFailsAPageOfTheMappedIndexInUseHoldsTheWriteUpUntilItWorks) {
    DiskWriter writer(folder);
    ASSERT_FALSE(writer.write({.entry = {1}}));
    // SQLite reads the first page before it takes any lock.
    take_blocks_of_index(0, 1);
    auto written = std::async(std::launch::async, [&] { return writer.write({.entry = {2}}); });
    EXPECT_EQ(written.wait_for(200ms), std::future_status::timeout);
    fs::remove(scratch.path() / "filler");
    EXPECT_EQ(written.get(), std::nullopt);
    EXPECT_EQ(DiskReader(folder).read({0, 2}).size(), 2);
}

TEST_F(BadDisk, AnyOtherBusErrorStillEndsTheProgram) {
    const DiskWriter writer(folder);
    EXPECT_DEATH(std::ignore = raise(SIGBUS), "");
}

TEST_F(FullDisk, AStoreOpensThoughEveryInodeWasTakenAfterItsClose) {
    remount(0, "nr_inodes=32");
    ASSERT_EQ(RunningLog(folder, 0).add(10), 10);
    for (int count = 0; std::ofstream(scratch.path() / std::to_string(count)); ++count) ASSERT_LT(count, 32);
    EXPECT_EQ(RunningLog(folder, 10).add(10), 10);
}

/// The parameter says how many of its other files the store lacks: the index, as after 0.4.0, and then the log.
class ReadOnlyDisk : public FullDisk, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(BadDisk, ReadOnlyDisk, ::testing::Range(0, 3));

TEST_P(ReadOnlyDisk, IsListed) {
    folder = scratch.path() / "odd ?#%41";
    ASSERT_EQ(RunningLog(folder, 0).add(10), 10);
    if (GetParam() > 0) fs::remove(folder / "store.sqlite-shm");
    if (GetParam() > 1) fs::remove(folder / "store.sqlite-wal");
    remount(MS_RDONLY, "");
    EXPECT_EQ(readable().size(), 10);
    EXPECT_EQ(read_contents(folder).end, 10);
}

TEST_F(FullDisk, ThatIsReadOnlyIsListedWithTheCommitsOfItsLog) {
    const fs::path copy = scratch.path() / "copy";
    {
        RunningLog running(folder, 0);
        running.add(10);
        fs::copy(folder, copy);
    }
    folder = copy;
    fs::remove(folder / "store.sqlite-shm");
    remount(MS_RDONLY, "");
    EXPECT_EQ(readable().size(), 10);
}

TEST_F(FullDisk, RepairDoesNotWaitForASegmentThatDamageKeepsFromBeingPacked) {
    {
        RunningLog running(folder, 0);
        running.can_be_packed = true;
        ASSERT_EQ(running.add(10), 10);
    }
    zero_pages(query("SELECT pageno FROM dbstat WHERE name = 'entries' AND path LIKE '%+000002' ORDER BY path LIMIT 1"),
               1);
    fill();
    RunningLog running(folder, 10);
    running.scrub();
    ASSERT_EQ(running.log.holdings().size(), 9);
    ASSERT_TRUE(running.log.is_crowded());
    EXPECT_FALSE(running.log.awaits_packing());
}

TEST_F(FullDisk, RoomIsMadeForANoteThatDoesNotFit) {
    RunningLog running(folder, 0);
    running.add(300);
    fill();
    running.log.set_note("large", Buffer(2 * mib, 1));
    running.settle();
    EXPECT_TRUE(running.log.has_saved("large"));
    EXPECT_EQ(running.add(100), 100);
}

}  // namespace
}  // namespace punctual

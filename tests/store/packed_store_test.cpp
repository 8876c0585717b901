// A real store whose closed segments are packed, while it is read, trimmed, copied, damaged and killed.
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <sys/wait.h>
#include <unistd.h>

#include <numeric>

#include "punctual/store/database.hpp"
#include "punctual/store/packer.hpp"
#include "store/running_log.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

using ::testing::ElementsAre;

/// Ten flows take turns.
Buffer entry_at(LogPosition position) {
    const Buffer payload{1, 2, 3, 4};
    Buffer rows;
    for (Serial serial = 0; serial < 40; ++serial)
        put_row(rows,
                {.flow = static_cast<FlowId>(position % 10), .serial = 40 * position + serial, .payload = payload});
    return to_note(wire::Batch{{{}, position}, {}, rows});
}

Notes note_of(LogPosition from, LogPosition to, bool is_packed = false) {
    return {{std::string(segment_note_prefix) + std::to_string(from),
             to_note(Segment{.from = from, .to = to, .form = {is_packed}})}};
}

class PackedStore : public ::testing::Test {
protected:
    /// Two closed segments of 30 entries each, and five more entries.
    void fill() const {
        DiskWriter writer(folder);
        for (LogPosition position = 0; position < 65; ++position) writer.write({entry_at(position)});
        for (const LogPosition from : {0, 30}) writer.write({{}, note_of(from, from + 30)});
    }
    /// Gives what the gateway would be told.
    [[nodiscard]] std::vector<PackedSegment> pack_all() const {
        DiskWriter writer(folder);
        DiskReader reader(folder);
        Packer packer(writer.contents().notes);
        while (packer.has_work()) {
            packer.prepare(reader);
            EXPECT_FALSE(packer.write(writer, {}));
        }
        return packer.take_packed();
    }
    [[nodiscard]] std::vector<LogPosition> sound_positions(LogPosition from = 0, LogPosition to = 65) const {
        std::vector<LogPosition> positions;
        for (const StoreEntry& entry : DiskReader(folder).read({from, to})) {
            EXPECT_EQ(entry.bytes, entry_at(entry.position));
            positions.push_back(entry.position);
        }
        return positions;
    }
    static std::vector<LogPosition> range(LogPosition from, LogPosition to) {
        std::vector<LogPosition> positions(to - from);
        std::iota(positions.begin(), positions.end(), from);
        return positions;
    }
    [[nodiscard]] sql::Database database() const { return {folder / "store.sqlite", sql::Database::Access::write}; }

    ScratchFolder scratch;
    std::filesystem::path folder = scratch.path() / "disk";
};

TEST_F(PackedStore, ReadsAsBeforeFromAnyPositionToAny) {
    fill();
    ASSERT_EQ(pack_all().size(), 2);
    EXPECT_EQ(DiskReader(folder).read_as_stored(0, 65).value().size(), 2 + 5);
    for (const LogPosition from : {0, 1, 29, 30, 45}) {
        for (const LogPosition to : {46, 59, 60, 61, 65}) EXPECT_EQ(sound_positions(from, to), range(from, to));
    }
    std::vector<Serial> serials;
    EXPECT_TRUE(read_back(folder, [&](FlowId, Serial serial, const Payload&) { serials.push_back(serial); }));
    EXPECT_EQ(serials, range(0, 65 * 40));
}

TEST_F(PackedStore, GivesAFlowItsOwnRowsAlone) {
    fill();
    ASSERT_EQ(pack_all().size(), 2);
    std::set<LogPosition> sources;
    for (const StoreEntry& entry : DiskReader(folder).read({0, 60, FlowId{7}}))
        EXPECT_TRUE(
            for_each_stored_message(entry.bytes, [&](FlowId, Serial serial, auto&) { sources.insert(serial / 40); }));
    EXPECT_THAT(sources, ElementsAre(7, 17, 27, 37, 47, 57));
    EXPECT_TRUE(DiskReader(folder).read({0, 60, FlowId{10}}).empty());
}

/// The parameter is what damage does to the first pack.
class DamagedPack : public PackedStore, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(
    PackedStore, DamagedPack,
    ::testing::Values("UPDATE entries SET bytes = zeroblob(length(bytes)) WHERE position = 29",
                      "UPDATE entries SET bytes = substr(bytes, 1, 9) WHERE position = 29",
                      "UPDATE entries SET bytes = substr(bytes, 1, 99) || zeroblob(9999) WHERE position = 29",
                      "DELETE FROM entries WHERE position = 29"));

TEST_P(DamagedPack, CostsOnlyItsOwnSegmentAndIsNoticedByAFlowsRead) {
    fill();
    ASSERT_EQ(pack_all().size(), 2);
    database().execute(GetParam());
    for (const StoreEntry& entry : DiskReader(folder).read({0, 30})) EXPECT_FALSE(open_record(entry.bytes));
    EXPECT_TRUE(DiskReader(folder).read({0, 30, FlowId{7}}).back().bytes.empty());
    EXPECT_EQ(sound_positions(30), range(30, 65));
}

TEST_F(PackedStore, GetsNoPackOfASegmentThatWasTrimmedMeanwhile) {
    fill();
    DiskWriter writer(folder);
    DiskReader reader(folder);
    Packer packer(writer.contents().notes);
    packer.prepare(reader);
    ASSERT_FALSE(packer.write(writer, {entry_at(65), {}, 30, 60}));
    EXPECT_TRUE(packer.take_packed().empty());
    EXPECT_EQ(sound_positions(30, 66), range(60, 66));
}

TEST_F(PackedStore, TellsOfAPackAgainIfItsNoteWasNotWritten) {
    fill();
    const std::vector<PackedSegment> first = pack_all();
    const std::vector<PackedSegment> again = pack_all();
    EXPECT_TRUE(std::ranges::equal(first, again, {}, &PackedSegment::bytes, &PackedSegment::bytes));
    EXPECT_EQ(sound_positions(), range(0, 65));
}

// 0.4.0 wrote the first after reads that failed for a moment, and the second if peers had mended the segment.
TEST_F(PackedStore, OpensWithTheSizesThatItsFileHolds) {
    fill();
    const std::uint64_t bytes = pack_all().back().bytes.value();
    for (const std::uint64_t wrong : {1 << 20, 0}) {
        Notes notes = note_of(0, 30);
        notes.begin()->second = to_note(Segment{.from = 0, .to = 30, .bytes = wrong, .form = {true}});
        ASSERT_FALSE(DiskWriter(folder).write({{}, notes}));
        SqliteStore store(folder, {});
        EXPECT_EQ(find_note<Segment>(store.contents().notes, notes.begin()->first).value().bytes, bytes);
    }
}

TEST_F(PackedStore, GivesUpTheIndexOfAnEarlierVersion) {
    constexpr LogPosition block = 16384;
    fill();
    sql::Database open = database();
    sql::Statement(open, "INSERT INTO entries VALUES (?, ?)").run(block - 1, view(entry_at(block - 1)));
    open.execute("INSERT INTO flow_index VALUES (65535, x'00'), (65536, x'00')");
    ASSERT_FALSE(DiskWriter(folder).write({entry_at(block), note_of(block - 1, block + 1)}));
    ASSERT_EQ(pack_all().size(), 3);
    EXPECT_EQ(sql::Statement(open, "SELECT count(*) FROM flow_index").number(), 0);
}

int writes_before_death = 0;

ssize_t write_or_die(int file, const void* bytes, std::size_t size, off_t at) {
    // SQLite writes single bytes only to have blocks allotted.
    const bool is_last = size > 1 && writes_before_death-- == 0;
    const ssize_t written = pwrite(file, bytes, is_last ? size / 2 : size, at);
    if (is_last) _exit(1);
    return written;
}

TEST_F(PackedStore, LosesNothingToADeathHalfwayThroughAnyWriteToItsFiles) {
    fill();
    const std::filesystem::path plain = std::exchange(folder, scratch.path() / "killed");
    std::set<std::size_t> rows_left;
    for (int writes = 0, status = 1; status != 0; ++writes) {
        copy_disk(plain, folder);
        const pid_t child = fork();
        if (child == 0) {
            writes_before_death = writes;
            sqlite3_vfs* files = sqlite3_vfs_find(nullptr);
            for (const char* call : {"pwrite", "pwrite64"})
                files->xSetSystemCall(files, call, reinterpret_cast<sqlite3_syscall_ptr>(write_or_die));
            std::ignore = pack_all();
            _exit(0);
        }
        ASSERT_EQ(waitpid(child, &status, 0), child);
        ASSERT_TRUE(WIFEXITED(status));
        ASSERT_EQ(DiskWriter(folder).contents().end, 65);
        ASSERT_EQ(sound_positions(), range(0, 65)) << writes;
        rows_left.insert(DiskReader(folder).read_as_stored(0, 65).value().size());
        ASSERT_EQ(pack_all().size(), 2);
    }
    EXPECT_THAT(rows_left, ElementsAre(2 + 5, 1 + 35, 65));
}

TEST_F(PackedStore, IsCopiedWholeThoughItIsPackedBetweenThePages) {
    ASSERT_EQ(DiskWriter(folder).contents().end, 0);
    // One transaction, since 2,000 syncs would take long.
    constexpr LogPosition end = 2001;
    sql::Database open = database();
    open.execute("BEGIN");
    for (LogPosition position = 0; position < end; ++position)
        sql::Statement(open, "INSERT INTO entries VALUES (?, ?)").run(position, view(entry_at(position)));
    open.execute("COMMIT");
    const auto list_segments = [&](bool as_packed) {
        for (LogPosition from = 0; from + 250 < end; from += 250)
            DiskWriter(folder).write({{}, note_of(from, from + 250, as_packed)});
    };
    list_segments(false);

    DiskReader reader(folder);
    CopyPage page = reader.read_page({});
    const LogPosition copied = page.next.value().entry;
    ASSERT_TRUE(copied > 250 && copied % 250 != 0);
    {
        DiskCopy copy(scratch.path() / "copy");
        copy.add(page);
        ASSERT_EQ(pack_all().size(), 8);
        list_segments(true);
        while (page.next) copy.add(page = reader.read_page(*page.next));
    }
    folder = scratch.path() / "copy";
    EXPECT_EQ(sound_positions(0, end), range(0, end));
    EXPECT_EQ(pack_all().size(), copied / 250);
    EXPECT_EQ(DiskReader(folder).read_as_stored(0, end).value().size(), 8 + 1);
}

TEST_F(PackedStore, KeepsMoreRowsWithinItsLimitAndItsFileStaysNearThat) {
    const Retention retention{.bytes = 2 << 20};
    Holdings held;
    {
        RunningLog running(folder, 0, retention);
        running.can_be_packed = true;
        for (int round = 0; round < 30; ++round) {
            ASSERT_EQ(running.add(20), 20);
            running.pack_all();
        }
        held = running.log.holdings();
    }
    // Unpacked, 145 batches would fit.
    EXPECT_THAT(held.size(), ::testing::AllOf(::testing::Gt(300), ::testing::Lt(450)));
    EXPECT_LT(
        sql::Statement(database(), "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").number(),
        3 << 20);
    RunningLog again(folder, 600, retention);
    again.scrub();
    EXPECT_EQ(again.log.holdings(), held);
    EXPECT_EQ(again.counters.torn_entries, 0);
}

TEST_F(PackedStore, HasTheBatchesOfADamagedPackFetchedAgain) {
    {
        RunningLog running(folder, 0);
        running.can_be_packed = true;
        running.add(50);
        running.pack_all();
    }
    const LogPosition lost = sql::Statement(database(), "SELECT min(position) + 1 FROM entries").number();
    sql::Statement(database(), "UPDATE entries SET bytes = substr(bytes, 1, 999) WHERE position < ?").run(lost);
    RunningLog again(folder, 0);
    again.scrub();
    EXPECT_EQ(again.log.damaged().size(), lost);
    EXPECT_EQ(again.log.holdings().size(), 50 - lost);
    EXPECT_FALSE(read_back(folder, [](FlowId, Serial, const Payload&) {}));
    again.add(lost);
    EXPECT_TRUE(read_back(folder, [](FlowId, Serial, const Payload&) {}));
}

}  // namespace
}  // namespace punctual

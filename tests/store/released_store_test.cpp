// format-1.sqlite is a gateway's store as 0.1.0 left it, after four runs of a small plant. In the first a controller
// commanded the valve, and flow 0 was removed with `apply`. The second ended in a kill of every process.
#include <gmock/gmock.h>

#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/flow_notes.hpp"
#include "punctual/gateway/store_tracker.hpp"
#include "punctual/store/database.hpp"
#include "punctual/store/mended.hpp"
#include "punctual/store/sqlite_disk.hpp"
#include "store/running_log.hpp"
#include "support/scratch_folder.hpp"

namespace punctual {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::Truly;

class ReleasedStore : public ::testing::Test {
protected:
    ReleasedStore() {
        std::filesystem::copy(PUNCTUAL_SOURCE_DIR "/tests/store/format-1.sqlite", folder / "store.sqlite");
    }

    [[nodiscard]] std::vector<std::size_t> rows_by_flow() const {
        std::vector<std::size_t> counts(4);
        EXPECT_TRUE(read_back(folder, [&](FlowId flow, Serial, const Payload&) { ++counts.at(number(flow)); }));
        return counts;
    }

    ScratchFolder scratch;
    std::filesystem::path folder = scratch.path();
};

TEST_F(ReleasedStore, HasAllItsRowsAndTakesMore) {
    EXPECT_THAT(rows_by_flow(), ElementsAre(64, 7253, 7242, 20));
    {
        RunningLog running(folder, 0);
        const Holdings listed = running.log.holdings();
        EXPECT_EQ(listed.size(), 3928);
        running.scrub();
        EXPECT_EQ(running.log.holdings(), listed);
        EXPECT_EQ(running.counters.torn_entries, 0);
        EXPECT_FALSE(running.store.take_set_aside());
        EXPECT_EQ(running.add(30), 30);
    }
    EXPECT_THAT(rows_by_flow(), ElementsAre(64 + 30 * 200, 7253, 7242, 20));
}

// This one is as f5a17a5 left it after a clean stop. Twelve sensors had filled its limit of 1 MiB.
TEST_F(ReleasedStore, ThatWasTrimmedHasAllItsRowsAndKnowsWhatWent) {
    copy_file(PUNCTUAL_SOURCE_DIR "/tests/store/format-1-trimmed.sqlite", folder / "store.sqlite",
              std::filesystem::copy_options::overwrite_existing);
    for (int start = 0; start < 2; ++start) {
        RunningLog running(folder, 0);
        const auto horizon = find_note<UtcTime>(running.notes, "horizon");
        ASSERT_TRUE(horizon);
        EXPECT_TRUE(running.log.is_past_retention(*horizon));
        EXPECT_FALSE(running.log.is_past_retention(*horizon + 1s));
        running.scrub();
        EXPECT_FALSE(running.log.flawed());
        EXPECT_EQ(running.counters.torn_entries, 0);
    }
    std::size_t rows = 0;
    EXPECT_TRUE(read_back(folder, [&](FlowId, Serial, const Payload&) { ++rows; }));
    EXPECT_EQ(rows, 9329);
}

// Earlier releases refuse any version after their own.
TEST_F(ReleasedStore, IsOfANewVersionFromItsFirstChange) {
    const auto version = [&] {
        const sql::Database database(folder / "store.sqlite", sql::Database::Access::read);
        return sql::Statement(database, "PRAGMA user_version").number();
    };
    DiskWriter writer(folder);
    EXPECT_EQ(version(), 1);
    ASSERT_FALSE(writer.write({{}, {{"any", to_note(1)}}}));
    EXPECT_EQ(version(), 5);
}

TEST_F(ReleasedStore, HasAllItsNotes) {
    RunningLog running(folder, 0);
    const DirectoryKeeper keeper(std::make_shared<const Directory>(), running.notes, running.log);
    EXPECT_EQ(keeper.directory().version, 2);
    EXPECT_EQ(keeper.directory().devices.size(), 6);
    const auto named = [](const char* name) { return Field(&FlowEntry::name, name); };
    EXPECT_THAT(keeper.directory().flows, ElementsAre(named("PT-2.PV"), named("PT-3.PV"), named("PV-1.OUT")));
    EXPECT_EQ(FlowNotes("checkpoints/", running.notes, running.log).all().at(0).size(), 4);
    EXPECT_EQ(FlowNotes("serials/", running.notes, running.log).all().at(0).size(), 4);
    EXPECT_TRUE(find_note<std::uint64_t>(running.notes, "stopped"));
    EXPECT_TRUE(find_note<Segment>(running.notes, "segment/0000000000000000"));
}

struct Release {
    std::string file;
    std::uint16_t gateway = 0;
    std::size_t rows = 0;
    std::size_t losses = 0;
    std::uint16_t peers = 0;  ///< Those in its table of stores.
};

class AdoptedStore : public ReleasedStore, public ::testing::WithParamInterface<Release>, Wire, WallClock {
protected:
    /// One start, with no other peer on its lists. Gives the store's id.
    StoreId start() {
        RunningLog running(folder, 0);
        const Address address{GetParam().gateway};
        Directory lists{.devices = {{"GW", address, Role::gateway}}};
        for (std::uint16_t peer = 1; peer <= GetParam().peers; ++peer)
            lists.devices.push_back({"GW-" + std::to_string(peer + 1), Address{peer}, Role::gateway});
        Outlet<wire::ToPeer> outlet(*this, running.counters);
        Ring ring(address, outlet);
        const PlantClock clock(Instant{}, *this, 100);
        StoreTracker stores(Instant{}, {.address = address, .life = ++life_}, lists, running.notes,
                            {running.log, ring, clock});
        stores.on_offer(Instant{}, Address{99}, {});
        running.scrub();
        EXPECT_TRUE(stores.born_whole());
        EXPECT_TRUE(stores.caught_up()) << stores.trouble() << stores.repair_trouble();
        EXPECT_EQ(stores.possible_losses(), GetParam().losses);
        return stores.id();
    }

private:
    void send(LinkId /*link*/, ByteView /*message*/) override {}
    void close(LinkId /*link*/) override {}
    [[nodiscard]] UtcTime utc(Instant /*now*/) const override { return UtcTime{std::chrono::days{30'000}}; }

    std::uint64_t life_ = 0;
};

// format-2.sqlite is as bb34710 left it after four runs. A gateway was renamed after the first, and the third ended in
// a kill of every process, which that release put on record as a possible loss. format-3.sqlite is from
// two runs of 2f959196, between which a peer lost its disk. format-4.sqlite is from d484781b, with commands, changes of
// the lists and an audit trail, while gateways were killed and frozen.
INSTANTIATE_TEST_SUITE_P(Releases, AdoptedStore,
                         ::testing::Values(Release{"format-1.sqlite", 0, 14579, 1},
                                           Release{"format-1-trimmed.sqlite", 0, 9329, 0},
                                           Release{"format-2.sqlite", 0, 424, 1},
                                           Release{"format-3.sqlite", 0, 382, 0, 2},
                                           Release{"format-4.sqlite", 0, 3174, 0, 2}));

TEST_P(AdoptedStore, KeepsItsRowsItsLossesAndItsNewId) {
    copy_file(PUNCTUAL_SOURCE_DIR "/tests/store/" + GetParam().file, folder / "store.sqlite",
              std::filesystem::copy_options::overwrite_existing);
    const StoreId id = start();
    EXPECT_EQ(start(), id);
    EXPECT_TRUE(is_mended(folder));
    std::size_t rows = 0;
    EXPECT_TRUE(read_back(folder, [&](FlowId, Serial, const Payload&) { ++rows; }));
    EXPECT_EQ(rows, GetParam().rows);
}

TEST_P(AdoptedStore, GivesTheSameEntriesOnceItIsPacked) {
    copy_file(PUNCTUAL_SOURCE_DIR "/tests/store/" + GetParam().file, folder / "store.sqlite",
              std::filesystem::copy_options::overwrite_existing);
    const LogPosition end = read_contents(folder).end;
    const std::vector<StoreEntry> before = DiskReader(folder).read({0, end});
    {
        RunningLog running(folder, 0);
        running.can_be_packed = true;
        // These close the segment that the release had left open.
        running.add(20);
        running.pack_all();
    }
    EXPECT_THAT(DiskReader(folder).read_as_stored(0, end).value(), Each(Field(&StoreEntry::bytes, Truly(is_pack))));
    const std::vector<StoreEntry> after = DiskReader(folder).read({0, end});
    EXPECT_TRUE(std::ranges::equal(before, after, {}, &StoreEntry::bytes, &StoreEntry::bytes));
    EXPECT_TRUE(is_mended(folder));
}

}  // namespace
}  // namespace punctual

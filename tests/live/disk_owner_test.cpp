#include "punctual/live/provisioning/disk_owner.hpp"

#include <gmock/gmock.h>

#include "punctual/gateway/stored_messages.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/store/sqlite_store.hpp"
#include "support/known_issue.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

struct GatewayFolder {
    explicit GatewayFolder(std::uint8_t key) { setup.plant_key.fill(key); }

    /// What keeps it from starting, if anything.
    [[nodiscard]] std::string start(bool with_check = true) const {
        try {
            const DiskOwner owner(settings, setup);
            if (with_check) owner.check();
            count_boot();
            const SqliteStore store(disk, {}, [&](DiskWriter& writer) { return owner.take(writer); });
            return "";
        } catch (const BadInput& error) {
            return error.what();
        }
    }

    void count_boot() const { host::BootCounterFile(host::boot_counter_path(settings.folder, setup.gateway.address)); }

    void put_in(const fs::path& store) const {
        fs::remove_all(disk);
        fs::create_directory(disk);
        fs::copy(store, file);
    }

    ScratchFolder scratch;
    GatewaySettings settings{.folder = scratch.path()};
    GatewaySetup setup;
    fs::path disk = scratch.path() / disk_folder;
    fs::path file = disk / "store.sqlite";
};

class DiskOwners : public testing::Test {
protected:
    const fs::path released = PUNCTUAL_SOURCE_DIR "/tests/store/format-1.sqlite";
    GatewayFolder own{1};
};

TEST_F(DiskOwners, RefuseAnotherPlantsStoreUnchanged) {
    const GatewayFolder other(2);
    ASSERT_EQ(other.start(), "");
    fs::copy(other.disk, own.disk);
    own.settings.adopt_disk = true;
    EXPECT_THAT(own.start(), HasSubstr("another plant"));
    EXPECT_EQ(net::read_file(own.file), net::read_file(other.file));
    EXPECT_THAT(own.start(false), HasSubstr("another plant"));

    fs::remove_all(own.disk);
    EXPECT_EQ(own.start(), "");
}

TEST_F(DiskOwners, TakeTheirPlantsStoreIntoANewFolder) {
    const GatewayFolder earlier(1);
    ASSERT_EQ(earlier.start(), "");
    fs::copy(earlier.disk, own.disk);
    EXPECT_EQ(own.start(), "");
}

TEST_F(DiskOwners, NameThePlantInAStoreThatReplacesADamagedOne) {
    ASSERT_EQ(own.start(), "");
    erase_disk(own.disk);
    net::write_private_file(own.file, std::string(8192, 'x'));
    ASSERT_EQ(own.start(), "");
    const GatewayFolder other(2);
    copy_disk(own.disk, other.disk);
    EXPECT_THAT(other.start(), HasSubstr("another plant"));
}

TEST_F(DiskOwners, TakeAReleasedStoreAtTheUpgradeAndNoLater) {
    own.count_boot();
    own.put_in(released);
    const LogPosition end = read_contents(own.disk).end;
    EXPECT_EQ(own.start(), "");
    EXPECT_EQ(own.start(), "");
    EXPECT_EQ(read_contents(own.disk).end, end);

    own.put_in(released);
    EXPECT_THAT(own.start(), HasSubstr("names no plant"));
    EXPECT_EQ(net::read_file(own.file), net::read_file(released));
}

TEST_F(DiskOwners, TakeAReleasedStoreIntoANewFolderOnlyWhenTold) {
    own.put_in(released);
    for (int start = 0; start < 2; ++start) EXPECT_THAT(own.start(), HasSubstr(std::string(adopt_option)));
    own.settings.adopt_disk = true;
    EXPECT_EQ(own.start(), "");
    own.settings.adopt_disk = false;
    EXPECT_EQ(own.start(), "");
}

TEST_F(DiskOwners, RefuseAReleasedStoreWhoseNumbersMeanOtherNames) {
    own.count_boot();
    own.setup.directory.flows = {{"PT-1.PV", "", {}}};
    ASSERT_FALSE(
        DiskWriter(own.disk).write({.notes = {{flow_names_note, to_flow_names_note({{FlowId{0}, "BENCH"}})}}}));
    EXPECT_THAT(own.start(), HasSubstr("BENCH"));
}

// Nothing in a store of 0.1.0 depends on a key, so these bytes could be this plant's own. Only a peer's store
// can show that they are not.
TEST_F(DiskOwners, LimitCannotRefuseAnotherPlantsReleasedStoreWithoutAPeer) {
    own.count_boot();
    own.put_in(released);
    expect_known_issue(own.start(), {.right = testing::Ne(""), .at_worst = testing::IsEmpty()});
}

TEST(SqliteStoreOpening, PutsWhatItOwesIntoTheFirstWrite) {
    const ScratchFolder scratch;
    const Notes owed{{"plant", {1}}};
    std::promise<void> answered;
    const std::future<void> written = answered.get_future();
    SqliteStore store(
        scratch.path(), [&](const SqliteStore::Answer&) { answered.set_value(); },
        [&](DiskWriter&) { return Notes(owed); });
    store.write({.entry = {2}});
    written.wait();
    EXPECT_EQ(read_contents(scratch.path()).notes, owed);
}

}  // namespace
}  // namespace punctual::live

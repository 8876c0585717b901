#include <gmock/gmock.h>

#include "gateway/lost_disks.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "support/known_issue.hpp"

namespace punctual::testing {
namespace {

struct Custody : ::testing::Test {
    explicit Custody(std::size_t gateways = 3) : cluster(gateways) {}

    Cluster cluster;

    /// What the client has had of this kind from a gateway.
    template <class Message>
    std::vector<Message> from(std::size_t gateway) {
        std::vector<Message> found;
        for (const auto& [sender, message] : cluster.received) {
            if (sender == gateway && std::holds_alternative<Message>(message))
                found.push_back(std::get<Message>(message));
        }
        return found;
    }
    wire::Custody custody(std::size_t gateway) {
        const std::vector<wire::Custody> all = from<wire::Custody>(gateway);
        return all.at(all.size() - 1);
    }
    bool gave(std::size_t gateway, Serial serial) {
        return std::ranges::any_of(from<wire::Checkpoints>(gateway), [&](const wire::Checkpoints& list) {
            return std::ranges::count(list.checkpoints, serial, &wire::Checkpoint::next_serial) > 0;
        });
    }
    /// A host names the plant in a new store before the gateway sees it.
    void lose_disks(std::initializer_list<std::size_t> gateways) {
        for (const std::size_t gateway : gateways) cluster.power_off(gateway);
        for (const std::size_t gateway : gateways) cluster[gateway].disk = {.notes = {{"plant", to_note(1)}}};
        for (const std::size_t gateway : gateways) cluster.start(gateway);
        cluster.run_for(500ms);
    }
    void replace(std::size_t gateway, Provisioned folder = Provisioned::for_founding) {
        replace_machine(cluster, gateway, folder);
        cluster.start(gateway);
    }
    /// All are off, and the client forgets their stores, so that the next machines found a new plant.
    void forget_plant() {
        for (std::size_t gateway = 0; gateway < cluster.client(); ++gateway) cluster.power_off(gateway);
        // Their last pulses are still on the wire.
        cluster.run_for(10ms);
        cluster.known_lives.clear();
    }
    void restart(std::size_t gateway) {
        cluster.power_off(gateway);
        cluster.start(gateway);
        cluster.run_for(500ms);
    }
};

TEST_F(Custody, AFirstStartAndARestartAreWhole) {
    EXPECT_EQ(custody(0), wire::Custody{});
    cluster.power_off(1);
    cluster.power_off(2);
    restart(0);
    EXPECT_EQ(custody(0), wire::Custody{});
}

TEST_F(Custody, KnownIssueFoundersThatGetNewFoldersBeforeTheirFirstStartSpendTheBudgets) {
    forget_plant();
    replace(0);
    cluster.run_for(1s);
    for (const std::size_t gateway : {1, 2}) replace(gateway, Provisioned::later);
    cluster.run_for(5s);
    expect_known_issue(custody(0).loss.count, {.right = ::testing::Eq(0U), .at_worst = ::testing::Le(1U)});
}

TEST_F(Custody, AnEmptyDiskIsWholeOnlyWithTheCheckpointsOfEveryMajority) {
    for (const std::size_t gateway : {0, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    cluster.power_off(2);
    lose_disks({0});
    EXPECT_FALSE(custody(0).whole);
    restart(0);
    EXPECT_FALSE(custody(0).whole);
    cluster.start(2);
    cluster.run_for(500ms);
    EXPECT_EQ(custody(0), wire::Custody{});
    EXPECT_TRUE(gave(0, 9));
}

TEST_F(Custody, ADamagedNoteIsMendedLikeAnEmptyDisk) {
    for (const char* note : {"checkpoints/0", "checkpoint-custody"}) {
        cluster.send(0, wire::Checkpoints{{{sensor, 9, {1}}}});
        cluster.run_for(200ms);
        cluster.power_off(2);
        cluster.power_off(0);
        cluster[0].disk.notes.at(note).back() ^= 1;
        cluster.start(0);
        cluster.run_for(500ms);
        EXPECT_FALSE(custody(0).whole) << note;
        cluster.start(2);
        cluster.run_for(500ms);
        cluster.power_off(2);
        restart(0);
        EXPECT_EQ(custody(0), wire::Custody{}) << note;
        cluster.start(2);
    }
}

TEST_F(Custody, TheDiskOfAReleaseThatKeptNoSuchNoteIsWhole) {
    cluster.run_with_readings(500ms, 50ms);
    forget_plant();
    cluster[0].disk.notes.erase("checkpoint-custody");
    make_released(cluster[0].disk);
    Buffer released{1, 0};
    seal_record(released);
    cluster[1].disk = {.notes = {{"checkpoints/0", released}}};
    for (const std::size_t gateway : {0, 1}) cluster.start(gateway);
    cluster.run_for(500ms);
    for (const std::size_t gateway : {0, 1}) EXPECT_EQ(custody(gateway), wire::Custody{});
}

TEST_F(Custody, ThatTheLastReleaseNotedStillCounts) {
    cluster.run_with_readings(500ms, 50ms);
    forget_plant();
    const std::array<wire::Custody, 2> noted{{{true, {2, 3}}, {false, {2, 3}}}};
    for (const std::size_t gateway : {0, 1}) {
        cluster[gateway].disk.notes.erase("checkpoint-custody");
        cluster[gateway].disk.notes["custody"] = to_note(noted.at(gateway));
        make_released(cluster[gateway].disk);
        for (int start = 0; start < 2; ++start) {
            restart(gateway);
            EXPECT_EQ(custody(gateway), noted.at(gateway));
        }
    }
}

TEST_F(Custody, ARestartIsSentNoCheckpointsByPeers) {
    const wire::Checkpoints large{{{sensor, 9, std::vector<std::uint8_t>(wire::max_checkpoint_bytes)}}};
    for (const std::size_t gateway : {0, 1, 2}) cluster.send(gateway, large);
    cluster.run_for(200ms);
    const std::uint64_t before = cluster[0].counters().wire_bytes_sent;
    restart(1);
    EXPECT_LT(cluster[0].counters().wire_bytes_sent - before, wire::max_checkpoint_bytes);
}

TEST_F(Custody, ANewMachineThatRestartsBeforeItMeetsAPeerStillLearnsOfTheOldOne) {
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
    replace(0);
    cluster.run_for(500ms);
    restart(0);
    cluster.start(1);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(0).whole);
}

TEST_F(Custody, AGatewayFromABackupIsWholeOnlyWithTheCheckpointsOfEveryMajority) {
    const DiskImage backup = cluster[0].disk;
    for (const std::size_t gateway : {0, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    for (const std::size_t gateway : {0, 2}) cluster.power_off(gateway);
    cluster[0].disk = backup;
    cluster[0].folder = wire::Folder::copied;
    cluster.start(0);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(0).whole);
    cluster.start(2);
    cluster.run_for(500ms);
    EXPECT_EQ(custody(0), wire::Custody{});
    EXPECT_TRUE(gave(0, 9));
}

TEST_F(Custody, TwoNewMachinesThatMeetEachOtherFirstDoNotVouchForEachOther) {
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
    for (const std::size_t gateway : {0, 1}) replace(gateway);
    cluster.run_for(500ms);
    cluster.start(2);
    cluster.run_for(2s);
    EXPECT_GT(custody(0).loss.count, 0);
}

TEST_F(Custody, ANewMachinesFirstWordDoesNotMakeAnEmptyDiskWhole) {
    cluster.power_off(0);
    lose_disks({1});
    cluster.partition({2});
    replace(0);
    cluster.run_for(200ms);
    cluster.partition({});
    cluster.run_for(2s);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) EXPECT_GT(custody(gateway).loss.count, 0);
}

TEST_F(Custody, ANewMachineThatHasMetOnlyAnEmptyDiskIsNotWhole) {
    for (const std::size_t gateway : {0, 2}) cluster.power_off(gateway);
    lose_disks({1});
    replace(0);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(0).whole);
}

TEST_F(Custody, AGatewayThatIsAddedIsWholeOnlyWithTheCheckpointsOfEveryMajority) {
    // A new plant, which has never known the third.
    forget_plant();
    for (const std::size_t gateway : {0, 1}) replace(gateway);
    cluster.run_for(2s);
    cluster.send(0, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    cluster.directory.past.named_from = Address{2};
    ++cluster.directory.version;
    replace(2, Provisioned::later);
    cluster.start(1);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(2).whole);
    cluster.start(0);
    cluster.run_for(500ms);
    EXPECT_EQ(custody(2), wire::Custody{});
    EXPECT_TRUE(gave(2, 9));
}

TEST_F(Custody, GatewaysThatAreAddedBeforeThePlantHasRunLoseNothing) {
    for (const std::uint16_t first_added : {0, 1, 2}) {
        std::array<std::size_t, 3> order{0, 1, 2};
        for (int turn = 0; turn < 6; ++turn, std::ranges::next_permutation(order)) {
            forget_plant();
            cluster.directory.past.named_from = Address{first_added};
            for (const std::size_t gateway : order) {
                replace(gateway);
                cluster.run_for(300ms);
            }
            for (const std::size_t gateway : order) EXPECT_EQ(custody(gateway), wire::Custody{}) << first_added << turn;
        }
    }
}

/// Only GW-1 and GW-2 have a checkpoint. All are stopped, and GW-2 is taken off the list.
struct ShorterList : Custody {
    ShorterList() {
        cluster.power_off(0);
        for (const std::size_t gateway : {1, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
        cluster.run_for(200ms);
        cluster.power_off(1);
        cluster.remove(2);
        cluster.received.clear();
    }

    Directory longer = cluster.directory;
};

TEST_F(ShorterList, BesideAnEmptyDiskIsALossBeforeAnyGatewayVouches) {
    restart(0);
    lose_disks({1});
    for (const std::size_t gateway : {0, 1}) {
        EXPECT_TRUE(custody(gateway).whole);
        for (const wire::Custody& word : from<wire::Custody>(gateway)) EXPECT_EQ(word.whole, word.loss.count > 0);
    }
}

TEST_F(ShorterList, BesideAnEmptyDiskIsALossIfTheOtherLearnsOfItLate) {
    std::swap(cluster.directory, longer);
    restart(0);
    std::swap(cluster.directory, longer);
    lose_disks({1});
    for (const std::size_t gateway : {0, 1}) EXPECT_GT(custody(gateway).loss.count, 0);
}

TEST_F(ShorterList, IsWholeOnceTheOthersHaveMergedTheirCheckpoints) {
    restart(0);
    EXPECT_FALSE(custody(0).whole);
    restart(1);
    for (const std::size_t gateway : {0, 1}) EXPECT_EQ(custody(gateway), wire::Custody{});
    EXPECT_TRUE(gave(0, 9));

    cluster.power_off(1);
    restart(0);
    EXPECT_EQ(custody(0), wire::Custody{});
    lose_disks({1});
    EXPECT_EQ(custody(1), wire::Custody{});
}

/// A new plant of this many gateways, which is stopped. The next two addresses are free.
struct Renaming : Custody {
    explicit Renaming(std::size_t gateways) : Custody(gateways + 2) {
        forget_plant();
        const auto free = cluster.directory.devices.begin() + static_cast<std::ptrdiff_t>(gateways);
        cluster.directory.devices.erase(free, free + 2);
        cluster.directory.past.named_from = static_cast<Address>(gateways);
        for (std::size_t gateway = 0; gateway < gateways; ++gateway) replace(gateway);
        cluster.run_for(2s);
    }

    /// Stops the plant, and takes one gateway off the list, or puts one on it, or both.
    void relist(std::optional<std::size_t> old, std::optional<std::size_t> next) {
        for (const DeviceEntry& node : cluster.directory.devices) {
            if (node.role == Role::gateway) cluster.power_off(number(node.address));
        }
        Directory lists = cluster.directory;
        std::erase_if(lists.devices, [&](const DeviceEntry& node) { return number(node.address) == old; });
        if (next) lists.devices.push_back({"GW-" + std::to_string(*next), static_cast<Address>(*next), Role::gateway});
        ++lists.version;
        inherit_departures(lists, cluster.directory);
        cluster.directory = lists;
        cluster.received.clear();
    }
    /// Starts only the new one.
    void rename(std::size_t old, std::size_t next, bool keeps_its_disk = false) {
        relist(old, next);
        keeps_its_disk ? cluster.start(next) : replace(next, Provisioned::later);
    }
};

struct RenamingOneOfFour : Renaming {
    RenamingOneOfFour() : Renaming(4) {
        for (const std::size_t gateway : {0, 2, 3}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
        cluster.run_for(200ms);
        rename(3, 4);
    }
};

TEST_F(RenamingOneOfFour, NeedsTwoOfTheOthers) {
    restart(1);
    EXPECT_FALSE(custody(4).whole);
    restart(2);
    for (const std::size_t gateway : {1, 2, 4}) EXPECT_EQ(custody(gateway), wire::Custody{}) << gateway;
    EXPECT_TRUE(gave(4, 9));
}

TEST_F(RenamingOneOfFour, BesideAnEmptyDiskLosesNothing) {
    lose_disks({0});
    for (const std::size_t gateway : {1, 2}) restart(gateway);
    for (const std::size_t gateway : {0, 1, 2, 4}) EXPECT_EQ(custody(gateway), wire::Custody{}) << gateway;
    EXPECT_TRUE(gave(0, 9));
}

TEST_F(RenamingOneOfFour, BesideTwoEmptyDisksIsALoss) {
    lose_disks({0, 2});
    restart(1);
    for (const std::size_t gateway : {0, 1, 2, 4}) EXPECT_GT(custody(gateway).loss.count, 0) << gateway;
}

/// GW-3 is listed again before the newcomer is whole, and then GW-2 is taken off.
struct HastyChanges : RenamingOneOfFour {
    HastyChanges() {
        restart(1);
        relist({}, 3);
        relist(2, {});
        for (const std::size_t gateway : {1, 3, 4}) restart(gateway);
    }
};

TEST_F(HastyChanges, LoseNothing) {
    restart(0);
    for (const std::size_t gateway : {0, 1, 3, 4}) EXPECT_EQ(custody(gateway), wire::Custody{}) << gateway;
    EXPECT_TRUE(gave(4, 9));
}

TEST_F(HastyChanges, BesideAnEmptyDiskAreALoss) {
    lose_disks({0});
    for (const std::size_t gateway : {0, 1, 3, 4}) EXPECT_GT(custody(gateway).loss.count, 0) << gateway;
}

struct RenamingOneOfThree : Renaming {
    RenamingOneOfThree() : Renaming(3) {}
};

TEST_F(RenamingOneOfThree, OneThatComesBackWithItsOwnDiskIsNotWhole) {
    rename(2, 3);
    for (const std::size_t gateway : {0, 1}) restart(gateway);
    cluster.power_off(0);
    for (const std::size_t gateway : {1, 3}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    rename(3, 2, true);
    restart(0);
    restart(2);
    EXPECT_FALSE(custody(2).whole);
    restart(1);
    EXPECT_EQ(custody(2), wire::Custody{});
    EXPECT_TRUE(gave(2, 9));
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    restart(2);
    EXPECT_EQ(custody(2), wire::Custody{});
}

TEST_F(RenamingOneOfThree, DamageToAGatewayThatWasAddedCountsAsALostDisk) {
    relist(2, {});
    for (const std::size_t gateway : {0, 1}) restart(gateway);
    relist({}, 3);
    replace(3, Provisioned::later);
    for (const std::size_t gateway : {0, 1}) restart(gateway);
    for (const std::size_t gateway : {1, 3}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    cluster.power_off(3);
    cluster[3].disk.notes.at("checkpoints/0").back() ^= 1;
    lose_disks({1});
    restart(3);
    for (const std::size_t gateway : {0, 1, 3}) EXPECT_GT(custody(gateway).loss.count, 0) << gateway;
}

TEST_F(RenamingOneOfThree, AndAnotherBeforeItHasRunIsALoss) {
    for (const std::size_t gateway : {1, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    rename(1, 3);
    rename(2, 4);
    for (const std::size_t gateway : {0, 3}) restart(gateway);
    for (const std::size_t gateway : {0, 3, 4}) EXPECT_GT(custody(gateway).loss.count, 0) << gateway;
}

TEST_F(RenamingOneOfThree, KnownIssueTwoInHasteSpendTheBudgetsThoughTheThirdHasEveryCheckpoint) {
    for (const std::size_t gateway : {0, 1, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    rename(1, 3);
    rename(2, 4);
    for (const std::size_t gateway : {0, 3}) restart(gateway);
    expect_known_issue(custody(0).loss.count, {.right = ::testing::Eq(0U), .at_worst = ::testing::Le(1U)});
}

struct OfFive : Custody {
    OfFive() : Custody(5) {}
};

TEST_F(OfFive, TwoThatLeaveTogetherLeaveAllTheOthersToMerge) {
    for (const std::size_t gateway : {2, 3, 4}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    for (const std::size_t gateway : {2, 3, 4}) cluster.power_off(gateway);
    for (const std::size_t gateway : {3, 4}) cluster.remove(gateway);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(0).whole);
    restart(2);
    EXPECT_EQ(custody(0), wire::Custody{});
    EXPECT_TRUE(gave(0, 9));
}

TEST_F(OfFive, ThreeThatJoinTwoLoseNothing) {
    forget_plant();
    const Directory longer = cluster.directory;
    cluster.directory.devices.erase(cluster.directory.devices.begin() + 2, cluster.directory.devices.begin() + 5);
    for (const std::size_t gateway : {0, 1}) replace(gateway);
    cluster.run_for(2s);
    for (const std::size_t gateway : {0, 1}) cluster.power_off(gateway);
    cluster.directory = longer;
    cluster.directory.past.named_from = Address{2};
    ++cluster.directory.version;
    for (const std::size_t gateway : {2, 3, 4}) replace(gateway, Provisioned::later);
    for (const std::size_t gateway : {0, 1}) restart(gateway);
    for (std::size_t gateway = 0; gateway < 5; ++gateway) EXPECT_EQ(custody(gateway), wire::Custody{}) << gateway;
}

struct RenamingOneOfTwo : Renaming {
    RenamingOneOfTwo() : Renaming(2) {}
};

TEST_F(RenamingOneOfTwo, AndBackLosesNothing) {
    rename(1, 2);
    restart(0);
    for (const std::size_t gateway : {0, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    rename(2, 1);
    cluster.run_for(500ms);
    EXPECT_FALSE(custody(1).whole);
    restart(0);
    for (const std::size_t gateway : {0, 1}) EXPECT_EQ(custody(gateway), wire::Custody{}) << gateway;
    EXPECT_TRUE(gave(1, 9));
}

TEST_F(Custody, SoundGatewaysThatLeaveOneAtATimeLoseNothing) {
    cluster.remove(2);
    cluster.run_for(500ms);
    for (const std::size_t gateway : {0, 1}) EXPECT_EQ(custody(gateway), wire::Custody{});
    cluster.remove(1);
    cluster.run_for(500ms);
    EXPECT_EQ(custody(0), wire::Custody{});
}

TEST_F(Custody, APlantWhoseListShrankBeforeItRanLosesNothing) {
    forget_plant();
    cluster.remove(2);
    for (const std::size_t gateway : {0, 1}) replace(gateway);
    cluster.run_for(2s);
    for (const std::size_t gateway : {0, 1}) EXPECT_EQ(custody(gateway), wire::Custody{});
}

TEST_F(Custody, AMajorityOfNewMachinesIsNoNewPlant) {
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
    cluster.received.clear();
    for (const std::size_t gateway : {0, 1}) replace(gateway, Provisioned::later);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(0).whole);
    replace(2, Provisioned::later);
    cluster.run_for(500ms);
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_TRUE(custody(gateway).whole);
        for (const wire::Custody& word : from<wire::Custody>(gateway)) EXPECT_TRUE(!word.whole || word.loss.count > 0);
    }
}

TEST_F(Custody, AnOlderDiskInAGatewaysOwnFolderIsNotWholeIfAWitnessIsLeft) {
    const DiskImage backup = cluster[0].disk;
    for (const std::size_t gateway : {0, 2}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    for (const std::size_t gateway : {0, 2}) cluster.power_off(gateway);
    cluster[0].disk = backup;
    cluster.start(0);
    cluster.run_for(2s);
    EXPECT_FALSE(custody(0).whole);
    restart(2);
    EXPECT_EQ(custody(0), wire::Custody{});
    EXPECT_TRUE(gave(0, 9));
}

TEST_F(Custody, ACheckpointThatIsConfirmedOutlastsAPowerCutInThatInstant) {
    for (const Duration sync_time : {1ms, 25ms, 300ms}) {
        const auto serial = static_cast<Serial>(sync_time.count());
        cluster[0].sync_time = sync_time;
        // Another write is under way, which does not have it.
        cluster.hear(0);
        cluster.send(0, wire::Checkpoints{{{other_sensor, serial, {1}}}});
        cluster.run_for(500us);
        cluster.send(0, wire::Checkpoints{{{sensor, serial + 1, {1}}}});
        cluster.send(0, wire::CheckpointsKept{7});
        const Instant latest = cluster.now() + 2 * sync_time + 2ms;
        while (from<wire::CheckpointsKept>(0).empty() && cluster.now() < latest) cluster.run_for(100us);
        ASSERT_EQ(from<wire::CheckpointsKept>(0).size(), 1);
        for (const std::size_t gateway : {0, 1, 2}) cluster.power_off(gateway);
        cluster.received.clear();
        for (const std::size_t gateway : {0, 1, 2}) cluster.start(gateway);
        cluster.run_for(2s);
        EXPECT_TRUE(gave(0, serial + 1)) << to_ms(sync_time);
    }
}

TEST_F(Custody, AnEmptyDiskEndsWithTheLaterOfTwoCheckpointsWithOneSerial) {
    cluster.send(2, wire::Checkpoints{{{valve, 9, {1}, 1}}});
    for (const std::size_t gateway : {0, 1}) cluster.send(gateway, wire::Checkpoints{{{valve, 9, {2}, 2}}});
    cluster.run_for(200ms);
    cluster.power_off(0);
    lose_disks({1});
    cluster.start(0);
    cluster.run_for(500ms);
    cluster.received.clear();
    restart(1);
    ASSERT_TRUE(custody(1).whole);
    const std::vector<std::uint8_t> state = from<wire::Checkpoints>(1).at(0).checkpoints.at(0).state;
    EXPECT_EQ(state.at(0), 2);
}

TEST_F(Custody, MachinesThatAreReplacedOneAtATimeKeepTheCheckpoints) {
    for (const std::size_t gateway : {0, 1}) cluster.send(gateway, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    cluster.received.clear();
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        lose_disks({gateway});
        EXPECT_EQ(custody(gateway), wire::Custody{});
        EXPECT_TRUE(gave(gateway, 9));
    }
}

TEST_F(Custody, TheLossOfMostDisksStaysOnRecord) {
    lose_disks({0, 1});
    for (std::size_t gateway = 0; gateway < 3; ++gateway) cluster.power_off(gateway);
    cluster.received.clear();
    for (std::size_t gateway = 0; gateway < 3; ++gateway) {
        cluster.start(gateway);
        cluster.run_for(500ms);
        EXPECT_TRUE(custody(gateway).whole);
        EXPECT_GT(custody(gateway).loss.count, 0);
        EXPECT_EQ(custody(gateway).loss.flows, cluster.directory.flows.size());
        cluster.power_off(gateway);
    }
}

TEST_F(Custody, AFailedDiskConfirmsNoCheckpoint) {
    cluster[1].disk_full = true;
    cluster.run_with_readings(500ms, 50ms);
    for (const std::size_t gateway : {0, 1}) cluster.send(gateway, wire::CheckpointsKept{7});
    cluster.run_for(10ms);
    EXPECT_EQ(from<wire::CheckpointsKept>(0).size(), 1);
    EXPECT_TRUE(from<wire::CheckpointsKept>(1).empty());
}

TEST_F(Custody, AHungDiskConfirmsNoCheckpoint) {
    cluster[1].sync_time = 1h;
    cluster.run_with_readings(6s, 50ms);
    cluster.send(1, wire::CheckpointsKept{7});
    cluster.run_for(10ms);
    EXPECT_TRUE(from<wire::CheckpointsKept>(1).empty());
}

TEST_F(Custody, AChangeOfAFlowSendsNoCheckpointToPeers) {
    const wire::Checkpoints large{{{sensor, 9, std::vector<std::uint8_t>(wire::max_checkpoint_bytes)}}};
    for (const std::size_t gateway : {0, 1, 2}) cluster.send(gateway, large);
    cluster.run_for(200ms);
    const std::uint64_t before = cluster[0].counters().wire_bytes_sent;
    ++cluster.directory.version;
    cluster.directory.flows.pop_back();
    cluster.act(0, [&](WiredSide& side, Instant now) { side.follow(now, cluster.directory); });
    cluster.run_for(200ms);
    ASSERT_EQ(cluster[2].mesh_directory.version, cluster.directory.version);
    EXPECT_LT(cluster[0].counters().wire_bytes_sent - before, wire::max_checkpoint_bytes);
}

TEST_F(Custody, AClientThatAsksForAListTooLateIsOfferedAllAgain) {
    cluster.send(0, wire::Checkpoints{{{sensor, 9, {1}}}});
    cluster.run_for(200ms);
    ASSERT_FALSE(gave(0, 9));
    cluster.send(0, wire::CheckpointsWanted{{77}});
    cluster.run_for(10ms);
    EXPECT_TRUE(from<wire::CheckpointsOffered>(0).back().all);
    EXPECT_TRUE(gave(0, 9));
}

TEST_F(Custody, AClientThatWasPausedGetsTheCheckpointsOfThatTime) {
    cluster.client_stopped = true;
    cluster.run_for(1500ms);
    cluster.act(0, [](WiredSide& side, Instant now) {
        const LinkId other{1001};
        side.on_link_up(now, other, {std::nullopt, "other", true, true});
        Buffer bytes;
        side.on_link_message(now, other, encode_message<wire::ToGateway>(bytes, wire::Hello{2, "other"}));
        side.on_link_message(now, other, encode_message<wire::ToGateway>(bytes, wire::Checkpoints{{{valve, 9, {1}}}}));
    });
    cluster.run_for(1s);
    ASSERT_FALSE(gave(0, 9));
    cluster.client_stopped = false;
    cluster.run_for(200ms);
    EXPECT_TRUE(gave(0, 9));
}

}  // namespace
}  // namespace punctual::testing

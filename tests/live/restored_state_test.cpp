// Provisioning from a state folder that has lost files, or has gone back.
#include <gmock/gmock.h>

#include <thread>

#include "punctual/client/device_setup.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway/setup_watch.hpp"
#include "punctual/live/provisioning/boot_counts.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/held_back.hpp"
#include "punctual/live/provisioning/key_files.hpp"
#include "punctual/live/provisioning/lists_in_force.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/record_watch.hpp"
#include "punctual/live/provisioning/renewal_record.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "support/known_issue.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Keeps all of this program's tests out of the user's home.
class Home final : public testing::Environment {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no test has begun.
    void SetUp() override { setenv("XDG_STATE_HOME", folder_.emplace().path().c_str(), 1); }
    void TearDown() override { folder_.reset(); }
    std::optional<ScratchFolder> folder_;
};
const auto* const home = testing::AddGlobalTestEnvironment(new Home);

class RestoredState : public testing::Test {
protected:
    RestoredState() {
        again();
        fs::copy(state.root, backup, fs::copy_options::recursive);
    }

    void again() {
        Plant copy = plant;
        provision(state, copy, addresses);
    }
    client::DeviceSetup add_valve(const std::string& name) {
        Plant copy = plant;
        copy.directory.devices.push_back({name, Address{9999}, Role::actuator});
        copy.positions.emplace_back();
        provision(state, copy, addresses);
        return client::read_device_setup(state.device(name));
    }
    void restore() const {
        fs::remove_all(state.root);
        fs::copy(backup, state.root, fs::copy_options::recursive);
    }
    void rename_gateway(std::size_t row, const std::string& name) {
        addresses.gateways[name] = addresses.gateways.extract(plant.directory.devices[row].name).mapped();
        plant.directory.devices[row].name = name;
    }

    ScratchFolder scratch;
    StateFolder state{scratch.path() / "state"};
    Path backup = scratch.path() / "backup";
    Plant plant = load_plant(Path(PUNCTUAL_SOURCE_DIR) / "plants/pilot");
    client::Addresses addresses{net::Endpoint{.port = 1},
                                {{"GW-1", {.port = 2}}, {"GW-2", {.port = 3}}, {"GW-3", {.port = 4}}}};
};

TEST_F(RestoredState, LeavesAnEarlierReleasesOutsideCopyAsItIs) {
    add_valve("PV-202");
    const Path shared = outside_copy(state, "numbering", ".json").value();
    EXPECT_TRUE(!fs::exists(shared) || net::read_file(shared).find(R"("format":4)") != std::string::npos);
}

TEST_F(RestoredState, CatchesUpWithTheCopyOutsideIt) {
    const client::DeviceSetup first = add_valve("PV-202");
    restore();
    EXPECT_NE(add_valve("PV-201").device.address, first.device.address);
}

TEST_F(RestoredState, AtAnotherPathCatchesUpToo) {
    revoke_client(state, "dcs");
    keep_revoked_copy(state);
    record_keys(state, PlantKeys{}.with_new_hop_key());
    restore();
    recall_renewals(state);
    recall_renewals({backup});
    EXPECT_EQ(StateKeys({backup}).renewed.hop_renewals, 1);
    EXPECT_TRUE(revoked_clients({backup}).contains("dcs"));
}

class CopiedState : public RestoredState {
protected:
    void copy_to(const std::string& name) {
        fs::copy(state.root, scratch.path() / name, fs::copy_options::recursive);
        state.root = scratch.path() / name;
    }
    enum class Use { drill, plant };
    void change_a_copy(Use use) {
        const StateFolder original = state;
        copy_to("copy");
        if (use == Use::drill) net::write_private_file(state.root / "drill", "");
        if (use == Use::plant) fs::rename(original.root, scratch.path() / "left");
        refuse_undeclared_copy(state);
        add_valve("PV-202");
        revoke_client(state, "dcs");
        keep_revoked_copy(state);
        record_keys(state, PlantKeys{}.with_new_hop_key());
        note_ungranted(state, {.channels = true});
        expect_changed(true);
        if (use == Use::plant) fs::rename(scratch.path() / "left", original.root);
        state = original;
    }
    void expect_changed(bool changed) const {
        recall_renewals(state);
        EXPECT_EQ(StateKeys(state).renewed.version > 0, changed);
        EXPECT_EQ(revoked_clients(state).contains("dcs"), changed);
        EXPECT_EQ(known_numbering(state).directory.version, changed ? 2 : 1);
        EXPECT_EQ(read_ungranted(state).channels, changed);
    }
};

using AfterARehearsal = CopiedState;

TEST_F(AfterARehearsal, TheOriginalTakesNothingFromItEvenIfItIsThenRestoredOrMoved) {
    change_a_copy(Use::drill);
    expect_changed(false);
    restore();
    expect_changed(false);
    copy_to("new disk");
    expect_changed(false);
}

TEST_F(AfterARehearsal, ABackupTakesNothingFromItThoughTheOriginalHasNotBeenUsedSince) {
    change_a_copy(Use::drill);
    restore();
    expect_changed(false);
}

TEST_F(AfterARehearsal, ThatIsNotDeclaredTheOriginalHasItsOwnKeysAndRefusals) {
    const StateFolder original = state;
    copy_to("copy");
    addresses.gateways = {{"GW-1", {.port = 5}}, {"GW-2", {.port = 6}}, {"GW-3", {.port = 7}}};
    again();
    note_ungranted(state, {.channels = true});
    // As if it had renewed under an earlier release.
    record_keys(state, PlantKeys{}.with_new_hop_key());
    EXPECT_THAT([&] { refuse_undeclared_copy(state); }, ThrowsMessage<BadInput>(HasSubstr(original.root.string())));
    state = original;
    EXPECT_NO_THROW(refuse_undeclared_copy(state));
    expect_changed(false);
}

TEST_F(AfterARehearsal, ThatIsNotDeclaredABackupKnowsThePlantsOwnLists) {
    add_valve("PV-201");
    const StateFolder original = state;
    copy_to("copy");
    add_valve("PV-202");
    state = original;
    restore();
    EXPECT_EQ(known_numbering(state).directory.version, 3);
    EXPECT_EQ(plants_own_lists(state).devices.back().name, "PV-201");
}

TEST_F(CopiedState, ThatWasTheRealPlantPassesItsChangesToTheOriginal) {
    expect_changed(false);
    change_a_copy(Use::plant);
    expect_changed(true);
}

TEST_F(RestoredState, OnANewMachineTheBackupThatItCameFromCatchesUpToo) {
    fs::remove_all(state_home().value() / "originals");
    // A file system's clock is coarse.
    std::this_thread::sleep_for(20ms);
    restore();
    record_keys(state, PlantKeys{}.with_new_hop_key());
    recall_renewals({backup});
    EXPECT_EQ(StateKeys({backup}).renewed.hop_renewals, 1);
}

TEST_F(RestoredState, ThatIsADrillSaysSoInItsPartsFoldersUntilItIsNone) {
    net::write_private_file(state.root / drill_file, "");
    again();
    EXPECT_TRUE(fs::exists(state.gateway("GW-1") / drill_file));
    EXPECT_TRUE(fs::exists(state.client(operator_client) / drill_file));
    fs::remove(state.root / drill_file);
    again();
    EXPECT_FALSE(fs::exists(state.gateway("GW-1") / drill_file));
    EXPECT_FALSE(fs::exists(state.client(operator_client) / drill_file));
}

// It leaves the same files as a rehearsal of the upgrade.
TEST_F(CopiedState, KnownIssueThatThePlantMovedToUnderAnEarlierReleaseLeavesTheOriginalItsRetiredKeys) {
    fs::remove_all(state_home().value() / "originals");
    fs::remove(state.root / ".recorded");
    // A file system's clock is coarse.
    std::this_thread::sleep_for(20ms);
    change_a_copy(Use::plant);
    recall_renewals(state);
    expect_known_issue(StateKeys(state).renewed.version == 0, {.right = false, .at_worst = true});
}

TEST_F(RestoredState, KnowsWhatApplyHasRefusedSinceUntilTheOperatorDeletesThat) {
    note_ungranted(state, {.channels = true});
    note_open_trial(state, {});
    restore();
    EXPECT_TRUE(has_open_trial(state));
    EXPECT_TRUE(read_ungranted(state).channels);
    fs::remove(state.root / Ungranted::file);
    EXPECT_FALSE(read_ungranted(state).channels);
}

TEST_F(RestoredState, FromDuringATrialKnowsThatItHasEnded) {
    note_open_trial(state, {});
    fs::copy(state.root, backup, fs::copy_options::recursive | fs::copy_options::skip_existing);
    close_trial(state);
    restore();
    EXPECT_FALSE(has_open_trial(state));
}

TEST_F(RestoredState, CatchesUpWithItsGatewaysFolder) {
    const client::DeviceSetup first = add_valve("PV-202");
    fs::remove_all(state_home().value() / "numbering");
    fs::copy(backup / numbering_file, state.root, fs::copy_options::overwrite_existing);
    EXPECT_NE(add_valve("PV-201").device.address, first.device.address);
}

TEST_F(RestoredState, OnAnotherMachineGivesNoNameAnothersKey) {
    const client::DeviceSetup first = add_valve("PV-202");
    restore();
    fs::remove_all(state_home().value() / "numbering");
    const client::DeviceSetup second = add_valve("PV-201");
    ASSERT_EQ(second.device.address, first.device.address);
    EXPECT_NE(second.keys.device, first.keys.device);
}

TEST_F(RestoredState, OnAnotherMachineGivesNoFlowTheKeyOfAnotherOfItsDevice) {
    const auto add_flow = [&](const std::string& name) {
        plant.directory.flows.push_back(plant.directory.flows.front());
        plant.directory.flows.back().name = name;
        plant.directory.flows.back().spec.id = FlowId{9999};
        again();
        plant.directory.flows.pop_back();
        const client::DeviceSetup setup = client::read_device_setup(state.device("PV-1003"));
        EXPECT_EQ(setup.flows.back().name, name);
        const FlowEntry& flow = setup.flows.back();
        const mesh::MessageKey key(setup.keys.device, flow.name);
        return std::pair(flow.spec.id, mesh::make_message(mesh::Kind::command, flow.spec, 1, {1}, {}, key).tag);
    };
    const auto first = add_flow("PV-1003.B");
    restore();
    fs::remove_all(state_home().value() / "numbering");
    const auto second = add_flow("PV-1003.A");
    ASSERT_EQ(second.first, first.first);
    EXPECT_NE(second.second, first.second);
}

using EditedSettings = RestoredState;

TEST_F(EditedSettings, ThatARunningPlantWasProvisionedWithWaitForItsNextStart) {
    const Path folder = Path(PUNCTUAL_SOURCE_DIR) / "plants/pilot";
    note_settings(state, folder, {"radio.noise_dbm=-90"}, 0s);
    note_settings(state, folder, {}, 1h);
    EXPECT_THAT(edited_settings(state, folder, plant, 1h), testing::ElementsAre(HasSubstr("radio.noise_dbm")));
    EXPECT_THAT(edited_settings(state, folder, plant, 1us), testing::IsEmpty());
}

class RevokedDevice : public RestoredState {};

TEST_F(RevokedDevice, KnownIssueStillHoldsTheJoinKey) {
    const DeviceKeys stolen = client::read_device_setup(state.device("PV-1003")).keys;
    ++std::ranges::find(plant.directory.devices, "PV-1003", &DeviceEntry::name)->hardware;
    again();
    const DeviceKeys in_force = client::read_device_setup(state.device("PV-1003")).keys;
    ASSERT_NE(in_force.device, stolen.device);
    expect_known_issue(in_force.frame, {.right = testing::Ne(stolen.frame), .at_worst = stolen.frame});
}

TEST_F(RestoredState, UsesNoBootCountAgain) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const Path counter = host::boot_counter_path(state.devices(), nodes.back().address);
    advance_boot_counts(state, nodes);
    host::BootCounterFile(counter).write(500);
    note_boot_counts(state, nodes);
    advance_boot_counts(state, nodes);
    EXPECT_EQ(host::read_boot_count(counter), 500);
    restore();
    advance_boot_counts(state, nodes);
    EXPECT_GT(host::read_boot_count(counter), 501);
}

TEST_F(RestoredState, UsesNoBootCountAgainIfTheRunWasKilled) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const Path counter = host::boot_counter_path(state.devices(), nodes.back().address);
    advance_boot_counts(state, nodes);
    const std::uint64_t backed_up = host::read_boot_count(counter) + 1;
    // The device starts, is backed up and restarts. The run is killed, and the backup is restored.
    for (const std::uint64_t count : {backed_up, backed_up + 1, backed_up}) host::BootCounterFile(counter).write(count);
    advance_boot_counts(state, nodes);
    EXPECT_GT(host::read_boot_count(counter), backed_up);
}

TEST_F(RestoredState, UsesNoBootCountAgainHoweverManyAKilledRunHadUsed) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const Path counter = host::boot_counter_path(state.devices(), nodes.back().address);
    advance_boot_counts(state, nodes);
    const Path copy = outside_copy(state, "boots", "").value();
    const std::string before = net::read_file(copy);
    host::BootCounterFile(counter).write(500);
    for (const RecordWatch watch(state, nodes, 1ms); net::read_file(copy) == before;) std::this_thread::yield();
    restore();
    advance_boot_counts(state, nodes);
    EXPECT_GT(host::read_boot_count(counter), 500);
}

TEST_F(RestoredState, UsesNoBootCountAgainOfADeviceThatWasAddedDuringTheRun) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const std::vector<DeviceEntry> at_first(nodes.begin(), nodes.end() - 1);
    const Path counter = host::boot_counter_path(state.devices(), nodes.back().address);
    advance_boot_counts(state, at_first);
    host::BootCounterFile(counter).write(5);
    note_boot_counts(state, at_first);
    restore();
    advance_boot_counts(state, nodes);
    EXPECT_GT(host::read_boot_count(counter), 5);
}

TEST_F(RestoredState, SkipsNoBootCountAfterAKillAlone) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const Path counter = host::boot_counter_path(state.devices(), nodes.back().address);
    advance_boot_counts(state, nodes);
    host::BootCounterFile(counter).write(5);
    const Path copy = outside_copy(state, "boots", "").value();
    // Files are dated by a coarse clock. A copy that got the counter's own date would be waited for in vain.
    std::this_thread::sleep_for(50ms);
    for (const RecordWatch watch(state, nodes, 1ms); last_write_time(copy) <= last_write_time(counter);)
        std::this_thread::yield();
    advance_boot_counts(state, nodes);
    EXPECT_EQ(host::read_boot_count(counter), 5);
}

TEST_F(CopiedState, ThatIsADrillLeavesTheRealBootCountsAlone) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const StateFolder original = state;
    const auto counter = [&] { return host::boot_counter_path(state.devices(), nodes.back().address); };
    copy_to("copy");
    net::write_private_file(state.root / drill_file, "");
    host::BootCounterFile(counter()).write(500);
    advance_boot_counts(state, nodes);
    note_boot_counts(state, nodes);
    state = original;
    advance_boot_counts(state, nodes);
    EXPECT_EQ(host::read_boot_count(counter()), 0);
}

TEST_F(RestoredState, KnowsANameThatWasRevokedInAGatewaysFolderDuringARunThatWasKilled) {
    add_revoked(state.gateway("GW-1") / revoked_file, {"dcs"});
    const auto end = std::chrono::steady_clock::now() + 30s;
    for (const RecordWatch watch(state, {}, 1ms); revoked_clients({backup}).empty();)
        ASSERT_LT(std::chrono::steady_clock::now(), end);
    restore();
    EXPECT_THAT(revoked_clients(state), testing::ElementsAre("dcs"));
}

TEST_F(RestoredState, ThatRecoversKeepsADeviceOutThatAControllerHasRevoked) {
    Directory proposed = known_numbering(state).directory;
    ++proposed.version;
    ++proposed.devices.back().hardware;
    note_in_force(state, proposed);
    consult_gateways(state, {plant, addresses, {"GW-1", "GW-2", "GW-3"}, false, true});
    again();
    EXPECT_EQ(client::read_device_setup(state.device(proposed.devices.back().name)).device.hardware, 1);
}

TEST_F(RestoredState, DoesNotPutBackANameThatTheOperatorHasTakenOutOfTheCopy) {
    const std::vector<DeviceEntry>& nodes = plant.directory.devices;
    const Path names = outside_copy(state, "revoked", ".txt").value();
    const Path counts = outside_copy(state, "boots", "").value();
    advance_boot_counts(state, nodes);
    revoke_client(state, "dcs");
    keep_revoked_copy(state);
    net::write_private_file(names, "");
    const RecordWatch watch(state, nodes, 1ms);
    // The watch has been round once by the time that it has taken up two counts.
    for (const std::uint64_t count : {500, 600}) {
        const std::string before = net::read_file(counts);
        host::BootCounterFile(host::boot_counter_path(state.devices(), nodes.back().address)).write(count);
        while (net::read_file(counts) == before) std::this_thread::yield();
    }
    EXPECT_EQ(net::read_file(names), "");
}

TEST_F(RestoredState, RevokesAClientThatItHasNoFolderOf) {
    add_client(state, "DCS-A", Permit::full());
    EXPECT_TRUE(revoke_client(state, "dcs-a"));
    EXPECT_FALSE(revoke_client(state, "dcs-b"));
    EXPECT_THAT(revoked_clients(state), testing::ElementsAre("dcs-a", "dcs-b"));
}

TEST_F(RestoredState, IssuesACredentialThatAFullDiskCutShort) {
    fs::create_directory(state.client("hmi"));
    EXPECT_TRUE(fs::exists(add_client(state, "hmi", Permit{}) / client::credential_file));
}

TEST_F(RestoredState, WritesNothingIfItsRevokedNamesCannotBeRead) {
    net::write_private_file(state.root / revoked_file, "# M\xfcller\n");
    EXPECT_THROW(add_valve("PV-201"), BadInput);
    EXPECT_FALSE(fs::exists(state.device("PV-201")));
    EXPECT_EQ(net::read_file(state.root / numbering_file), net::read_file(backup / numbering_file));
}

TEST_F(RestoredState, HasItsNewListsNoticedByARunningGateway) {
    const Path file = state.gateway("GW-3") / gateway_setup_file;
    SetupWatch watch(file.parent_path(), host::read_setup<GatewaySetup>(file));
    const auto look_after = [&](std::chrono::hours hours) {
        fs::last_write_time(file, fs::file_time_type(hours));
        return watch.look();
    };
    EXPECT_EQ(look_after(1h).value().version, 1);
    EXPECT_FALSE(watch.look());
    add_valve("PV-201");
    EXPECT_EQ(look_after(2h).value().version, 2);
    rename_gateway(0, "GW-NORTH");
    again();
    EXPECT_FALSE(look_after(3h));
    EXPECT_THAT(watch.trouble(), HasSubstr("only at a restart"));
}

TEST_F(RestoredState, MakesNoLostKeyOrNumberingAnew) {
    for (const Path& file : {state.plant_key(), state.authority(), state.root / numbering_file}) {
        fs::remove(file);
        EXPECT_THAT([&] { again(); }, ThrowsMessage<BadInput>(HasSubstr("lacks " + file.filename().string())));
        EXPECT_FALSE(fs::exists(file));
        fs::copy(backup / file.filename(), file);
        again();
    }
}

TEST_F(RestoredState, LeavesNoTwoDisksBehindAtOnce) {
    const std::string numbering = net::read_file(state.root / numbering_file);
    rename_gateway(0, "GW-NORTH");
    rename_gateway(1, "GW-EAST");
    EXPECT_THAT([&] { again(); }, ThrowsMessage<BadInput>(HasSubstr(R"("GW-1", "GW-2" are removed or renamed)")));
    EXPECT_EQ(net::read_file(state.root / numbering_file), numbering);
    rename_gateway(1, "GW-2");
    again();
    rename_gateway(1, "GW-EAST");
    EXPECT_THAT([&] { again(); }, ThrowsMessage<BadInput>(HasSubstr("gateways/GW-1 elsewhere")));
    fs::rename(state.gateway("GW-1"), scratch.path() / "GW-1");
    again();
}

TEST_F(RestoredState, TakesAnotherLetterCaseForANewName) {
    rename_gateway(0, "gw-1");
    rename_gateway(1, "gw-2");
    EXPECT_THAT([&] { again(); }, ThrowsMessage<BadInput>(HasSubstr(R"("GW-1", "GW-2" are removed or renamed)")));
    rename_gateway(1, "GW-2");
    again();
    rename_gateway(1, "gw-2");
    EXPECT_THAT([&] { again(); }, ThrowsMessage<BadInput>(HasSubstr("gateways/GW-1 elsewhere")));
}

TEST_F(RestoredState, LeavesTheUsersFilesAmongItsFoldersAlone) {
    const Path kept = state.gateways() / "GW-1.backup";
    fs::create_directories(kept / disk_folder);
    host::BootCounterFile(host::boot_counter_path(kept, Address{0})).write(41);
    for (const Path& folder : {state.clients(), state.gateways()}) net::write_private_file(folder / "notes.txt", "");
    again();
    EXPECT_TRUE(fs::exists(kept / disk_folder));
    EXPECT_FALSE(fs::exists(host::boot_counter_path(state.gateway("GW-1"), Address{0})));
}

TEST_F(RestoredState, HasAGatewaysFileOfTheFirstFormatRead) {
    const Path file = state.gateway("GW-1") / gateway_setup_file;
    const auto setup = host::read_setup<GatewaySetup>(file);
    std::string text = net::read_file(file).replace(0, GatewaySetup::heading.size(), "punctual gateway 1\n");
    text.resize(text.size() - encoded(setup.directory.past).size() - encoded(setup.directory.membership).size() -
                encoded(setup.directory.band).size() - encoded(setup.directory.instruments).size() -
                encoded(setup.directory.unlabelled).size() - encoded(setup.directory.last_rows).size());
    net::write_private_file(file, text);
    EXPECT_EQ(host::read_setup<GatewaySetup>(file).directory, setup.directory);
}

}  // namespace
}  // namespace punctual::live

// Provisioning from a state folder that has lost files, or has gone back.
#include <gmock/gmock.h>

#include "punctual/client/device_setup.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway_setup.hpp"
#include "punctual/live/provision.hpp"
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
        provision(state, copy, "mta", addresses);
    }
    client::DeviceSetup add_valve(const std::string& name) {
        Plant copy = plant;
        copy.directory.devices.push_back({name, Address{9999}, Role::actuator});
        copy.positions.emplace_back();
        provision(state, copy, "mta", addresses);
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

TEST_F(RestoredState, CatchesUpWithTheCopyOutsideIt) {
    const client::DeviceSetup first = add_valve("PV-202");
    restore();
    EXPECT_NE(add_valve("PV-201").device.address, first.device.address);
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
    text.resize(text.size() - encoded(setup.directory.past).size());
    net::write_private_file(file, text);
    EXPECT_EQ(host::read_setup<GatewaySetup>(file).directory, setup.directory);
}

}  // namespace
}  // namespace punctual::live

#include "punctual/live/provisioning/provision.hpp"
#include "punctual/client/rights.hpp"

#include <gmock/gmock.h>

#include "punctual/client/device_setup.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Provisioning : public testing::Test {
protected:
    Provisioning() { again(); }

    void again() {
        Plant copy = plant;
        provision(state, copy, addresses);
    }
    [[nodiscard]] client::DeviceSetup setup_of(const std::string& name) const {
        return client::read_device_setup(state.device(name));
    }

    ScratchFolder scratch;
    StateFolder state{scratch.path()};
    Plant plant = load_plant(Path(PUNCTUAL_SOURCE_DIR) / "plants/pilot");
    client::Addresses addresses{net::Endpoint{.port = 1},
                                {{"GW-1", {.port = 2}}, {"GW-2", {.port = 3}}, {"GW-3", {.port = 4}}}};
};

TEST_F(Provisioning, KeepsEveryKeyFromOtherUsers) {
    for (const auto& entry : fs::recursive_directory_iterator(state.root)) {
        if (entry.path().filename() == numbering_file) continue;
        EXPECT_EQ(entry.status().permissions() & (fs::perms::group_all | fs::perms::others_all), fs::perms::none)
            << entry;
    }
    const Path folder = state.client(operator_client);
    fs::permissions(folder / client::credential_file, fs::perms::others_read, fs::perm_options::add);
    EXPECT_THAT([&] { client::read_access(folder); }, ThrowsMessage<BadInput>(HasSubstr("chmod 600")));
}

TEST_F(Provisioning, GivesADeviceNoKeyOfAnotherOrOfThePlant) {
    const std::string file = net::read_file(state.device("PV-1003"));
    EXPECT_EQ(file.find(net::read_file(state.plant_key()).substr(21)), std::string::npos);
    EXPECT_NE(setup_of("PV-1003").keys.device, setup_of("PV-1004").keys.device);
    EXPECT_EQ(setup_of("PV-1003").flows.size(), 1);
}

TEST_F(Provisioning, ALaterClientsCertificateEndsWithTheOthers) {
    const net::Credential aged = net::issue({net::read_file(state.authority())}, {"air", net::Rights::air}, 24h);
    net::write_private_file(state.air() / client::credential_file, aged.pem);
    const client::Access later = client::read_access(add_client(state, "dcs", Permit::full()));
    EXPECT_LT(net::facts_of(later.credential).expires, net::facts_of(aged).expires + 1min);
}

TEST_F(Provisioning, AdvisesAReaderOfAnOptionThatExists) {
    EXPECT_THAT(lack_of(client::Right::configure, {"historian"}), HasSubstr("NAME --configure`"));
}

TEST_F(Provisioning, KeepsKeysAndNumbersWhenRowsGo) {
    const client::DeviceSetup before = setup_of("PV-1004");
    const std::string credential = net::read_file(state.client(operator_client) / client::credential_file);
    plant.directory.devices.erase(plant.directory.devices.begin() + 3);
    plant.directory.flows.erase(plant.directory.flows.begin());
    plant.directory.flows.front().spec.id = FlowId{0};
    again();
    EXPECT_EQ(setup_of("PV-1004").keys.device, before.keys.device);
    EXPECT_EQ(setup_of("PV-1004").flows, before.flows);
    EXPECT_EQ(net::read_file(state.client(operator_client) / client::credential_file), credential);
    EXPECT_FALSE(fs::exists(state.device("PV-1003")));
}

TEST_F(Provisioning, MovesABootCounterWithItsAddress) {
    host::BootCounterFile(host::boot_counter_path(state.gateways() / "GW-1", Address{0})).write(41);
    plant.directory.devices[0].name = "gw-1";
    addresses.gateways["gw-1"] = addresses.gateways.extract("GW-1").mapped();
    again();
    EXPECT_EQ(host::BootCounterFile(host::boot_counter_path(state.gateways() / "gw-1", Address{0})).read(), 41);
}

TEST_F(Provisioning, NamesEveryMistakeInTheAddresses) {
    addresses.gateways["GW-9"] = addresses.gateways.extract("GW-1").mapped();
    EXPECT_THAT([&] { again(); }, ThrowsMessage<BadInput>(testing::AllOf(HasSubstr("\"GW-1\" has none"),
                                                                         HasSubstr("no gateway \"GW-9\""))));
    net::write_private_file(state.root / "typed.toml", "[gateways]\nGW-1 = \"10.0.0.1\"\n");
    EXPECT_THAT([&] { client::read_addresses(state.root / "typed.toml"); },
                ThrowsMessage<BadInput>(HasSubstr("typed.toml:2")));
}

TEST_F(Provisioning, MakesAClientWhoseFirstMakingFailed) {
    const Path obstacle = state.client("historian") / client::addresses_file;
    fs::create_directories(obstacle / "in the way");
    EXPECT_ANY_THROW(add_client(state, "historian", Permit{}));
    fs::remove_all(obstacle);
    EXPECT_NO_THROW(client::read_access(add_client(state, "historian", Permit{})));
}

TEST_F(Provisioning, NeverReusesAClientsName) {
    add_client(state, "historian", Permit{});
    EXPECT_THROW(add_client(state, "historian", Permit::full()), BadInput);
    EXPECT_THROW(add_client(state, "../escape", Permit{}), BadInput);
    revoke_client(state, "historian");
    fs::remove_all(state.clients() / "historian");
    EXPECT_THROW(add_client(state, "historian", Permit{}), BadInput);
    EXPECT_TRUE(read_revoked(state.gateway("GW-2") / revoked_file).contains("historian"));
}

TEST_F(Provisioning, ReadsRevokedNamesHoweverTheyWereSaved) {
    using namespace std::string_literals;
    const Path file = state.root / revoked_file;
    for (const std::string& text :
         {"ann\r\nbob\r\n"s, "ann\rbob"s,
          "\xef\xbb\xbf"
          "ann\nbob"s,
          " Ann \n\n\tBOB\t\n"s, "\"ann\";\n\"bob\";\n"s, "ann, bob"s, "# gone\nann # left in May\nbob"s,
          "\xff\xfe"
          "a\0n\0n\0\r\0\n\0b\0o\0b\0"s,
          "\xfe\xff\0a\0n\0n\0\n\0b\0o\0b"s}) {
        net::write_private_file(file, text);
        EXPECT_THAT(read_revoked(file), testing::IsSupersetOf({"ann", "bob"})) << text;
        add_revoked(file, {"a,b #1"});
        EXPECT_THAT(read_revoked(file), testing::IsSupersetOf({"ann", "bob", "a,b #1"})) << text;
        EXPECT_FALSE(read_revoked(file).contains("a")) << text;
    }
    net::write_private_file(file, "PK\3\4\0\0"s);
    EXPECT_THAT([&] { read_revoked(file); }, ThrowsMessage<BadInput>(HasSubstr("save it as UTF-8")));
}

TEST_F(Provisioning, KeepsTheNamesThatOnlyAGatewaysListHas) {
    const Path file = state.gateway("GW-2") / revoked_file;
    net::write_private_file(file, "ann");
    add_client(state, "bob", Permit{});
    EXPECT_THROW(add_client(state, "Bob", Permit{}), BadInput);
    revoke_client(state, "bob");
    again();
    EXPECT_THAT(read_revoked(file), testing::ElementsAre("ann", "bob"));
}

}  // namespace
}  // namespace punctual::live

#include "punctual/live/provisioning/key_files.hpp"

#include <gtest/gtest.h>

#include "punctual/host/setup_file.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::live {
namespace {

TEST(KeyFiles, NeverGoBackAndServeNoOtherPlant) {
    const ScratchFolder folder;
    const PlantKeys first = PlantKeys{}.next_stage(Key{3});
    write_keys(folder.path(), Key{1}, first.with_new_hop_key());
    write_keys(folder.path(), Key{1}, first);
    EXPECT_EQ(read_keys(folder.path(), Key{1}), first.with_new_hop_key());
    EXPECT_THROW(read_keys(folder.path(), Key{2}), std::runtime_error);
}

TEST(KeyFiles, OutlastAnOlderFolderThatIsCopiedOverThem) {
    const ScratchFolder backup;
    const ScratchFolder folder;
    const PlantKeys first = PlantKeys{}.with_new_hop_key();
    write_keys(backup.path(), Key{1}, first);
    write_keys(folder.path(), Key{1}, first.next_stage(Key{3}));
    copy(backup.path(), folder.path(),
         std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);
    EXPECT_EQ(read_keys(folder.path(), Key{1}), first.next_stage(Key{3}));
}

TEST(KeyFiles, ADevicesFileFromBeforeRenewalsIsRead) {
    const ScratchFolder folder;
    Buffer bytes = encoded(DeviceEntry{"PT-1"});
    encode(bytes, DeviceKeys{.device = {5}});
    encode(bytes, Hardware{});
    encode(bytes, std::string("default"));
    encode(bytes, std::vector{FlowEntry{"PT-1.PV"}});
    net::write_private_file(folder.path() / "old",
                            std::string("punctual device 1\n").append(bytes.begin(), bytes.end()));
    const client::DeviceSetup setup = client::read_device_setup(folder.path() / "old");
    EXPECT_EQ(setup.keys.device, Key{5});
    EXPECT_EQ(setup.flows.at(0).name, "PT-1.PV");
    EXPECT_FALSE(setup.former.key);
}

}  // namespace
}  // namespace punctual::live

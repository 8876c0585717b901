// Devices whose files are not those of the directory in force.
#include <gmock/gmock.h>

#include "mesh/fakes.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/mesh/ends/sink.hpp"

namespace punctual::mesh {
namespace {

class ChangedLists : public testing::Test {
protected:
    [[nodiscard]] Message reading(const FlowSpec& flow, Serial serial) const {
        return make_message(Kind::reading, flow, serial, numbered(1), start + flow.deadline, key);
    }
    /// When it was sent, if it is handed on.
    std::optional<Instant> take(const Message& message) {
        log.arrivals.clear();
        sink.on_message(start + 20ms, message);
        return log.arrivals.empty() ? std::nullopt : std::optional(log.arrivals[0].sent_after);
    }

    MessageKey key{keys_of(device_address).device};
    GatewayLog log;
    Drops drops;
    Sink sink{plant_key, log, drops};
};

TEST_F(ChangedLists, ASensorIsHeardWithItsFormerDeadlineUntilItHasTheNewOne) {
    FlowSpec changed = sensor_flow;
    changed.deadline *= 2;
    Directory directory = directory_of({changed});
    inherit(directory, directory_of({sensor_flow}));
    sink.set_directory(directory);
    EXPECT_EQ(take(reading(sensor_flow, 1)), start);
    EXPECT_EQ(sink.expected_tag(reading(sensor_flow, 2)), reading(sensor_flow, 2).tag);
    EXPECT_EQ(take(reading(changed, 2)), start);
    EXPECT_FALSE(take(reading(sensor_flow, 3)));
}

TEST_F(ChangedLists, AnAddedDeviceIsHeardOnlyUnderItsOwnName) {
    Directory directory = directory_of({sensor_flow});
    directory.past.named_from = device_address;
    for (DeviceEntry& device : directory.devices) device.name = "PV-202";
    sink.set_directory(directory);
    key = MessageKey(derive_keys(plant_key, device_address, 0, "pv-201").device);
    EXPECT_FALSE(take(reading(sensor_flow, 1)));
    key = MessageKey(derive_keys(plant_key, device_address, 0, "pv-202").device);
    EXPECT_TRUE(take(reading(sensor_flow, 1)));
}

TEST_F(ChangedLists, AFlowIsHeardOnlyUnderItsOwnName) {
    Directory directory = directory_of({sensor_flow});
    directory.flows[0].name = "PT-1.A";
    sink.set_directory(directory);
    key = MessageKey(keys_of(device_address).device, "PT-1.B");
    EXPECT_FALSE(take(reading(sensor_flow, 1)));
    key = MessageKey(keys_of(device_address).device, "pt-1.a");
    EXPECT_TRUE(take(reading(sensor_flow, 1)));
}

}  // namespace
}  // namespace punctual::mesh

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

TEST_F(ChangedLists, ASensorIsHeardWithItsFormerDeadlineEvenAfterItHasHadTheNewOne) {
    FlowSpec changed = sensor_flow;
    changed.deadline *= 2;
    Directory directory = directory_of({changed});
    inherit(directory, directory_of({sensor_flow}));
    sink.set_directory(directory);
    EXPECT_EQ(take(reading(sensor_flow, 1)), start);
    EXPECT_EQ(sink.expected_tag(reading(sensor_flow, 2)), reading(sensor_flow, 2).tag);
    EXPECT_EQ(take(reading(changed, 2)), start);
    EXPECT_EQ(take(reading(sensor_flow, 3)), start);
}

TEST_F(ChangedLists, ASensorIsHeardWithItsFilesDeadlineAfterAHundredOthers) {
    Directory directory = directory_of({sensor_flow});
    FlowSpec changed = sensor_flow;
    for (int change = 0; change < 100; ++change) {
        changed.deadline += 10ms;
        Directory next = directory_of({changed});
        next.version = directory.version + 1;
        inherit(next, directory);
        directory = std::move(next);
    }
    sink.set_directory(directory);
    EXPECT_EQ(take(reading(sensor_flow, 1)), start);
}

class ChangedUnits : public ChangedLists {
protected:
    ChangedUnits() {
        Directory directory = directory_of({sensor_flow});
        directory.ranges = {{sensor_flow.id, {0, 10}}};
        for (const char* units : {"bar", "kPa"}) {
            directory.instruments.listed = {{sensor_flow.id, {{.units = units}}}};
            directory.instruments.revisions.push_back({sensor_flow.id, {}, 5, {{.units = units}}});
            sink.set_directory(directory);
        }
    }

    static Meaning in(const std::string& units) { return meaning_of(std::array{Variable{.units = units}}); }
    [[nodiscard]] Message reading_in(const std::string& units, Serial serial) const {
        return make_message(Kind::reading, sensor_flow, serial, {numbered(1), Label{in(units)}},
                            start + sensor_flow.deadline, key);
    }
};

TEST_F(ChangedUnits, AReadingIsLabelledWithThoseOfItsDevicesFile) {
    ASSERT_TRUE(take(reading_in("bar", 1)));
    EXPECT_EQ(log.arrivals[0].payload, numbered(1));
    EXPECT_EQ(log.arrivals[0].payload.label, (Label{.meaning = in("bar"), .outdated = true}));
    ASSERT_TRUE(take(reading_in("kPa", 2)));
    EXPECT_EQ(log.arrivals[0].payload.label, (Label{.meaning = in("kPa"), .limits = ValueRange{0, 10}}));
}

TEST_F(ChangedUnits, SpoilNoMergedTagBeforeOrAfterTheDeviceGetsItsFile) {
    sink.learn_serial(sensor_flow.id, 1);
    EXPECT_EQ(sink.expected_tag(reading_in("bar", 2)), reading_in("bar", 2).tag);
    ASSERT_TRUE(take(reading_in("bar", 2)));
    EXPECT_EQ(sink.other_tag(reading_in("kPa", 3)), reading_in("kPa", 3).tag);
    ASSERT_TRUE(take(reading_in("kPa", 3)));
    EXPECT_EQ(sink.expected_tag(reading_in("kPa", 4)), reading_in("kPa", 4).tag);
    EXPECT_FALSE(sink.other_tag(reading_in("kPa", 4)));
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

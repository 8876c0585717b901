#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/own_keys.hpp"
#include "punctual/mesh/ends/sink.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

constexpr Key next_plant_key{2, 7};

class RenewedKeys : public testing::Test {
protected:
    RenewedKeys() { sink.set_directory(directory_of({sensor_flow})); }

    void next_stage() { sink.set_keys(keys = keys.next_stage(next_plant_key)); }

    /// Sends one frame with a merged tag, and a reading under each of these plant keys. Returns how many are taken.
    std::size_t deliver(const std::vector<Key>& plant_keys) {
        MessageList list;
        for (const Key& key : plant_keys) {
            Message& reading = list.messages.emplace_back(
                make_message(Kind::reading, sensor_flow, ++serial, numbered(1), start + sensor_flow.deadline,
                             MessageKey(derive_keys(key, device_address, 0).device)));
            reading.merged = true;
            list.merged_tag ^= std::exchange(reading.tag, 0);
        }
        objections.part_tags(start, 0, device_address, list);
        return std::ranges::count_if(list.messages, [this](const Message& one) { return sink.on_message(start, one); });
    }

    PlantKeys keys;
    Serial serial = 0;
    GatewayLog log;
    Drops drops;
    Sink sink{plant_key, log, drops};
    Objections objections{sink, drops};
};

TEST_F(RenewedKeys, MayShareAMergedTagWithOldOnesUntilTheRenewalEnds) {
    EXPECT_EQ(deliver({next_plant_key}), 0);
    for (int stage = 0; stage < 3; ++stage) {
        next_stage();
        EXPECT_EQ(deliver({plant_key, next_plant_key, plant_key, next_plant_key}), 4) << stage;
        EXPECT_EQ(deliver({plant_key, Key{9}}), 0);
    }
    next_stage();
    EXPECT_EQ(deliver({plant_key}), 0);
    EXPECT_EQ(deliver({next_plant_key, next_plant_key}), 2);
}

TEST_F(RenewedKeys, GiveAForgerOnlySoManyGuesses) {
    next_stage();
    for (int frame = 0; frame < 300; ++frame) ASSERT_EQ(deliver(std::vector(8, Key{9})), 0);
    EXPECT_EQ(deliver({plant_key, next_plant_key}), 0);
    EXPECT_EQ(deliver({plant_key, plant_key}), 2);
}

TEST_F(RenewedKeys, KnownIssueLetSeveralMergedTagsFitOneFrame) {
    next_stage();
    constexpr int readings = 4;
    int fitting = 0;
    for (int choice = 0; choice < 1 << readings; ++choice) {
        MessageList list;
        for (int each = 0; each < readings; ++each) {
            Message& forged = list.messages.emplace_back(make_message(
                Kind::reading, sensor_flow, 1 + each, numbered(1), start + sensor_flow.deadline, MessageKey(Key{9})));
            forged.merged = true;
            forged.tag = 0;
            list.merged_tag ^= ((choice >> each & 1) != 0 ? sink.other_tag(forged) : sink.expected_tag(forged)).value();
        }
        objections.part_tags(start, 0, device_address, list);
        fitting += list.messages.empty() ? 0 : 1;
    }
    ASSERT_GT(fitting, 0);
    expect_known_issue(fitting, {.right = testing::Eq(1), .at_worst = testing::Le(1 << readings)});
}

TEST(FormerKey, EndsSoonAfterAGatewayHasUsedTheNewOne) {
    OwnKeys keys({Key{2}, Key{1}});
    keys.open(valve_flow.id, "");
    keys.review(start);
    keys.on_used_by_gateway(start + 1h);
    keys.review(start + 1h + longest_life);
    EXPECT_TRUE(keys.former(valve_flow.id));
    ASSERT_LT(keys.next_review(), start + 1h + 10s);
    keys.review(keys.next_review());
    EXPECT_FALSE(keys.former(valve_flow.id));
}

}  // namespace
}  // namespace punctual::mesh

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/ends/own_keys.hpp"
#include "punctual/mesh/ends/sink.hpp"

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

/// Counts the tags that a forged frame is held against.
struct CountedGuesses final : TagJudge {
    explicit CountedGuesses(Sink& judge) : sink(judge) {}
    std::optional<Tag> expected_tag(const Message& reading) override { return sink.expected_tag(reading); }
    std::optional<Tag> other_tag(const Message& reading) override { return sink.other_tag(reading); }
    bool may_guess(Instant now) override { return sink.may_guess(now) && ++guesses > 0; }

    Sink& sink;
    std::int64_t guesses = 0;
};

TEST_F(RenewedKeys, LeaveAForgerOneSuccessInThreeDaysHoweverOftenTheyAreRenewed) {
    next_stage();
    CountedGuesses judge(sink);
    Objections counted(judge, drops);
    MessageList forged;
    while (forged.messages.size() < 7) {
        forged.messages.push_back(
            make_message(Kind::reading, sensor_flow, ++serial, numbered(1), start, MessageKey(Key{9})));
        forged.messages.back().merged = true;
    }
    constexpr Duration counted_time = 4s;
    for (Duration time = -2s; time < counted_time; time += 2ms) {
        if (time == 0s) judge.guesses = 0;
        for (int stage = 0; stage < 4 && time % 1s == 0s; ++stage) next_stage();
        MessageList list = forged;
        counted.part_tags(start + time, 0, device_address, list);
        ASSERT_TRUE(list.messages.empty());
        ++judge.guesses;
    }
    EXPECT_GT(judge.guesses, counted_time / 1ms);
    EXPECT_LE(judge.guesses * (72h / counted_time), std::int64_t{1} << 32);
}

TEST_F(RenewedKeys, AFloodOfForgeriesIsTriedUnderOneKeyAndDeadlineUntilItEnds) {
    FlowSpec changed = sensor_flow;
    changed.deadline *= 2;
    Directory lists = directory_of({changed});
    lists.past.deadlines.push_back({sensor_flow.id, sensor_flow.deadline});
    sink.set_directory(lists);
    next_stage();
    Instant now = start;
    const auto takes = [&](const FlowSpec& flow, const Key& key) {
        return sink.on_message(now, make_message(Kind::reading, flow, ++serial, numbered(1), now + sensor_flow.deadline,
                                                 MessageKey(derive_keys(key, device_address, 0).device)));
    };
    for (; now < start + 3s; now += 500us) ASSERT_FALSE(takes(changed, Key{9}));
    // After a run of noise, the first that fits is not believed.
    const auto fits = [&](const FlowSpec& flow, const Key& key) {
        takes(flow, key);
        return takes(flow, key);
    };
    EXPECT_FALSE(fits(changed, plant_key));
    EXPECT_FALSE(fits(sensor_flow, next_plant_key));
    EXPECT_TRUE(fits(sensor_flow, plant_key));
    now += 5s;
    EXPECT_TRUE(fits(changed, next_plant_key));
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

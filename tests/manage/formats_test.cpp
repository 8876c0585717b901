#include <gtest/gtest.h>

#include "manage/sample_plan.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/manage/parcel_contents.hpp"
#include "punctual/mesh/manage/plan_codec.hpp"

namespace punctual::mesh::formats_test {
namespace {

constexpr Address node{20};

TEST(PlanCodec, GivesBackEveryField) {
    const Hardware hardware;
    EXPECT_EQ(decode_plan(encode_plan(sample_plan(node), Timing(hardware)), node, 1, hardware), sample_plan(node));
}

TEST(PlanCodec, RefusesAPlanForARadioThatTheNodeLacksButTakesAnyChannel) {
    const Hardware hardware;
    const Hardware narrow{.channels = {11, 12, 13, 14, 15, 20, 21}};
    EXPECT_TRUE(decode_plan(encode_plan(sample_plan(node), Timing(hardware)), node, 1, narrow));
    const NodePlan gateway{.node = node, .windows = {{.start = 1, .radio = 2}}};
    EXPECT_EQ(decode_plan(encode_plan(gateway, Timing(hardware)), node, 3, hardware), gateway);
    EXPECT_FALSE(decode_plan(encode_plan(gateway, Timing(hardware)), node, 2, hardware));
}

TEST(LinkReports, KeepTheBetterChannelsToADecibelAndShowOneThatIsFarWorse) {
    const Hardware hardware{.channels = {12, 20, 26}};
    HeardLink link{.from = node, .delivery = 0.8F};
    link.signal_dbm[12] = -84.4F;
    link.signal_dbm[20] = -81.2F;
    link.signal_dbm[26] = -120;
    const HeardLink kept = from_report(to_report(link, hardware), hardware);
    EXPECT_NEAR(kept.signal_dbm[12], -84.4, 1);
    EXPECT_NEAR(kept.signal_dbm[20], -81.2, 0.25);
    EXPECT_LT(kept.signal_dbm[26], -105);
    EXPECT_NEAR(kept.delivery, 0.8, 0.04);
}

TEST(ParcelKeys, OpenOnlyWhatTheSameDeviceSealedInThisEpochDirectionAndMinute) {
    const ParcelKey key(Key{1}, Epoch{5});
    const NetworkTime sent{1h};
    const Buffer contents(ParcelKey::room(0), 7);
    Parcel parcel{.device = node};
    key.seal(sent, contents, parcel);
    EXPECT_LE(bytes_for(encoded_bits(parcel)), most_parcel_bytes);
    for (const Duration later : {-500ms, 0ms, 60'000ms}) {
        const ParcelKey::Opened opened = key.open(sent + later, parcel).value();
        EXPECT_TRUE(std::ranges::equal(opened.contents, contents));
        EXPECT_EQ(opened.sent_at, sent);
    }
    for (Duration later = 65s; later < 10min; later += 333ms) ASSERT_FALSE(key.open(sent + later, parcel));
    EXPECT_FALSE(ParcelKey(Key{2}, Epoch{5}).open(sent, parcel));
    EXPECT_FALSE(ParcelKey(Key{1}, Epoch{6}).open(sent, parcel));
    for (std::size_t bit = 0; bit < byte_bits * parcel.sealed.size(); ++bit) {
        Parcel changed = parcel;
        changed.sealed[bit / byte_bits] ^= 1 << bit % byte_bits;
        ASSERT_FALSE(key.open(sent, changed)) << bit;
    }
    parcel.direction = Direction::down;
    EXPECT_FALSE(key.open(sent, parcel));
}

TEST(ParcelKeys, OnlyTheDeviceUnwrapsItsHopKey) {
    const Key hop_key{9, 9};
    const Key wrapped = ParcelKey(Key{1}, Epoch{5}).wrap(hop_key, 77);
    EXPECT_EQ(ParcelKey(Key{1}, Epoch{5}).wrap(wrapped, 77), hop_key);
    EXPECT_NE(ParcelKey(Key{2}, Epoch{5}).wrap(wrapped, 77), hop_key);
    EXPECT_NE(ParcelKey(Key{1}, Epoch{5}).wrap(hop_key, 78), wrapped);
}

/// Each parser gets a sound input with a few bits changed, and perhaps cut short.
TEST(ParcelParsers, GiveNothingOrWhatCanBeWrittenAndReadAgain) {
    const Hardware hardware;
    const DeviceReport report{.held = 5, .noise = NoiseReport{}, .links = {{}, {}}};
    const std::vector<Buffer> samples{encode_plan(sample_plan(node), Timing(hardware)),
                                      encode_contents(report, hardware),
                                      encode_contents(PlanPiece{3, 100, 10, Buffer(20)}), encode_contents(Grant{})};
    Random random(1);
    int read = 0;
    for (std::size_t trial = 0; trial < 20'000; ++trial) {
        Buffer bytes = samples[trial % samples.size()];
        for (std::uint32_t flips = random.below(4); flips > 0; --flips)
            bytes[random.below(bytes.size())] ^= 1 << random.below(byte_bits);
        if (random.chance(0.2)) bytes.resize(random.below(bytes.size()));
        if (const std::optional<NodePlan> plan = decode_plan(bytes, node, 1, hardware)) {
            ASSERT_EQ(decode_plan(encode_plan(*plan, Timing(hardware)), node, 1, hardware), plan);
            ++read;
        }
        if (const std::optional<DeviceReport> one = decode_report(bytes, hardware)) {
            ASSERT_EQ(decode_report(encode_contents(*one, hardware), hardware), one);
            ++read;
        }
        if (const std::optional<ToDevice> one = decode_to_device(bytes)) {
            ASSERT_EQ(decode_to_device(encode_contents(*one)), one);
            ++read;
        }
    }
    EXPECT_GT(read, 10'000);
}

}  // namespace
}  // namespace punctual::mesh::formats_test

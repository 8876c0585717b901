#include <gtest/gtest.h>

#include "punctual/wire/replication.hpp"

namespace punctual::codec_test {
namespace {

template <class T>
void expect_round_trip(const T& value) {
    EXPECT_EQ(decode<T>(encoded(value)).value(), value);
}

TEST(Codec, TheBytesAreThoseOfTheManual) {
    EXPECT_EQ(encoded(BatchId{{Address{3}, 300}, 1}), (Buffer{3, 0xac, 0x02, 1}));
    EXPECT_EQ(encoded(Duration{-2}), Buffer{3});
}

TEST(Codec, ExtremeValuesComeBack) {
    expect_round_trip(std::numeric_limits<std::uint64_t>::max());
    expect_round_trip(std::numeric_limits<std::int64_t>::min());
    expect_round_trip(std::int8_t{-128});
    expect_round_trip(Instant{Duration{-codec::max_ticks}});
    expect_round_trip(0.95);
    expect_round_trip(std::vector<std::optional<std::string>>{std::nullopt, "", std::string("a\0b", 3)});
    expect_round_trip(Payload(max_payload_bytes, 7));
}

TEST(Codec, ATimeThatIsOutOfRangeIsSentAsTheNearestThatIsNot) {
    EXPECT_EQ(encoded(Duration::min()), encoded(Duration{-codec::max_ticks}));
    EXPECT_EQ(encoded(Duration::max()), encoded(Duration{codec::max_ticks}));
}

TEST(Codec, EveryCutOrLengthenedValueIsRejected) {
    const FlowEntry flow{"PT-1.PV", "loop", {.q = 0.99}};
    Buffer bytes = encoded(flow);
    EXPECT_EQ(decode<FlowEntry>(bytes), flow);
    for (std::size_t size = 0; size < bytes.size(); ++size)
        EXPECT_FALSE(decode<FlowEntry>(view(bytes).first(size))) << size;
    bytes.push_back(0);
    EXPECT_FALSE(decode<FlowEntry>(bytes));
}

TEST(Codec, ADirectoryFromBeforeRangesIsRead) {
    Directory directory{.version = 7, .devices = {{"PV-1"}}, .flows = {{"PV-1.OUT"}}};
    Buffer old = encoded(directory.version);
    encode(old, directory.devices);
    encode(old, directory.flows);
    EXPECT_EQ(decode<Directory>(view(old)), directory);
    directory.ranges = {{FlowId{0}, {.max = 0.1F}}};
    const std::vector<Variable> pump{{"speed", ValueType::float32, "rpm"}, {"run", ValueType::boolean}};
    directory.instruments = {{{FlowId{0}, pump, "Feed pump", 2s, {0, 1}}}, {{FlowId{0}, UtcTime{1h}, 6, pump}}};
    EXPECT_EQ(decode<Directory>(view(encoded(directory))), directory);
}

TEST(Codec, ValuesOutOfRangeAreRejected) {
    EXPECT_FALSE(decode<std::uint16_t>(encoded(65536U)));
    EXPECT_FALSE(decode<bool>(encoded(2U)));
    EXPECT_FALSE(decode<Direction>(encoded(2U)));
    EXPECT_FALSE(decode<Instant>(encoded(codec::max_ticks + 1)));
    EXPECT_FALSE(decode<Payload>(encoded(Buffer(max_payload_bytes + 1))));
}

TEST(Codec, AListCannotClaimMoreMemoryThanTheLimit) {
    EXPECT_FALSE(decode<std::vector<int>>(encoded(std::uint64_t{1} << 40)));
    // Two million absent strings take a byte each on the wire, and forty in memory.
    using Strings = std::vector<std::optional<std::string>>;
    EXPECT_TRUE(decode<Strings>(encoded(Buffer(1'000'000))));
    EXPECT_FALSE(decode<Strings>(encoded(Buffer(2'000'000))));
}

}  // namespace
}  // namespace punctual::codec_test

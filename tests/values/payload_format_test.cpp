#include "punctual/values/payload_format.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "punctual/values/json.hpp"

namespace punctual {
namespace {

using enum ValueType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

PayloadFormat meter(ValueRange range = {}) {
    return {{.payload_bytes = 12},
            {.variables = {{"flow", float32, "kg/h"}, {"heat", int16, "°C"}, {"total", uint32}, {"empty", boolean}}},
            range};
}

PayloadFormat lone(ValueType type, ValueRange range = {}) {
    return {{.payload_bytes = 9}, {.variables = {{.type = type}}}, range};
}

std::string refusal_of(const PayloadFormat& format, const std::vector<std::string>& words) {
    try {
        return format.refusal(format.command(format.parse(words)));
    } catch (const std::invalid_argument& error) {
        return error.what();
    }
}

TEST(PayloadFormat, PacksEachValueHighByteFirstAndThenTheStatus) {
    const Payload payload = meter().pack({42.1, -2, 4'000'000'001, 1}, 7);
    EXPECT_THAT(payload, ElementsAre(0x42, 0x28, 0x66, 0x66, 0xff, 0xfe, 0xee, 0x6b, 0x28, 0x01, 1, 7));
    const Values values = meter().unpack(payload);
    EXPECT_EQ(meter().text(values.numbers), "flow=42.1 kg/h, heat=-2 °C, total=4000000001, empty=true");
    EXPECT_EQ(values.fault, "its status is 7, and only 0 is good");
}

TEST(PayloadFormat, EveryTypeKeepsItsExtremesAndRefusesMore) {
    for (const ValueType type : {float32, float64, boolean, int8, uint8, int16, uint16, int32, uint32}) {
        for (const double value : {traits_of(type).least, traits_of(type).most}) {
            EXPECT_THAT(lone(type).unpack(lone(type).command({value})).numbers, ElementsAre(value));
            const double beyond = traits_of(type).whole ? value + (value > 0 ? 1 : -1) : 2 * value;
            EXPECT_THROW(static_cast<void>(lone(type).command({beyond})), std::invalid_argument) << beyond;
        }
    }
}

TEST(PayloadFormat, ABooleanRefusesAHalf) {
    EXPECT_EQ(refusal_of(lone(boolean), {"0.5"}), "0.5 is not true, false, 1 or 0");
    EXPECT_THAT(lone(boolean).refusal(lone(float32).pack({0.5})), HasSubstr("packed for another row"));
    EXPECT_EQ(lone(boolean).refusal({lone(float32).pack({0.5}), Label{}}), "63 is not true, false, 1 or 0");
    for (const char* word : {"TRUE", "off", "1", "0"}) EXPECT_EQ(refusal_of(lone(boolean), {word}), "");
}

TEST(PayloadFormat, TakesValuesInOrderOrByName) {
    const std::vector<std::string> words{"1.5", "Empty=on", "total=3", "heat=-4"};
    EXPECT_THAT(meter().parse(words), ElementsAre(1.5, -4, 3, 1));
    EXPECT_THAT(refusal_of(meter(), {"1"}), HasSubstr("takes 4 values (flow:float[kg/h] heat:int16[°C]"));
    EXPECT_EQ(refusal_of(meter(), {"1", "2", "3", "flow=1"}), "flow is given twice");
    EXPECT_THAT(refusal_of(meter(), {"1", "2", "3", "full=1"}), HasSubstr("no value \"full\""));
    EXPECT_EQ(refusal_of(meter(), {"on", "2", "3", "1"}), "flow=\"on\" is not a number");
    EXPECT_EQ(refusal_of(meter(), {"1", "2.5", "3", "1"}), "heat=2.5 is not a whole number from -32768 to 32767");
}

TEST(PayloadFormat, HoldsTheFirstValueToItsLimitsAsTheyWereWritten) {
    EXPECT_EQ(refusal_of(meter({0, 10}), {"11", "2", "3", "1"}), "flow=11 is over its max of 10");
    EXPECT_EQ(refusal_of(meter({0, 10}), {"10", "-20", "30", "1"}), "");
    for (const ValueType type : {float32, float64}) {
        for (const char* word : {"0.1", "0.7"}) EXPECT_EQ(refusal_of(lone(type, {0.1F, 0.7F}), {word}), "");
    }
}

TEST(PayloadFormat, NeverDropsABadStatus) {
    const auto pack = [] { return PayloadFormat({.payload_bytes = 4}, {}).pack({1}, 2); };
    EXPECT_THAT(pack, ThrowsMessage<std::invalid_argument>(HasSubstr("no room")));
}

TEST(PayloadFormat, CallsOnlyThoseBytesSoundThatItWouldHavePacked) {
    std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
    int sound = 0;
    for (int i = 0; i < 5000; ++i) {
        Payload payload(i % 2 == 0 ? 12 : random() % 65, 0);
        for (std::uint8_t& byte : payload) byte = random() % 2 == 0 ? 0 : random();
        const Values values = meter().unpack(payload);
        nlohmann::ordered_json json;
        add_values(json, meter(), values);
        if (json.contains("fault")) continue;
        ++sound;
        ASSERT_EQ(meter().command(values.numbers), payload);
    }
    EXPECT_GT(sound, 100);
}

}  // namespace
}  // namespace punctual

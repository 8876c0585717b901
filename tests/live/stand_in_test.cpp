#include "punctual/live/bench/stand_in.hpp"

#include <gtest/gtest.h>

namespace punctual::live {
namespace {

TEST(StandIn, KeepsItsValuesWithinTheirLimits) {
    for (const ValueType type : {ValueType::float32, ValueType::float64, ValueType::int16}) {
        for (const ValueRange range : std::vector<ValueRange>{
                 {}, {4, 20}, {0.7F, 1.1F}, {-40, -10}, {500, 9000}, {3, 3}, {.max = 12.5}, {.min = 200}}) {
            const PayloadFormat format({.payload_bytes = 9}, {{}, {{"value", type}}}, range);
            for (auto time = 0s; time < 130s; time += 5s)
                EXPECT_EQ(format.refusal(waves_at(net::MachineTime{time}, format)), "");
        }
    }
}

}  // namespace
}  // namespace punctual::live

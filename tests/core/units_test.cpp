#include "punctual/core/units.hpp"

#include <gtest/gtest.h>

#include "punctual/core/fillings.hpp"

namespace punctual {
namespace {

using Pairs = std::vector<std::pair<std::string, std::string>>;

TEST(Units, AreTheSameInTheirUsualSpellings) {
    for (const auto& [one, other] :
         Pairs{{"%", "percent"}, {"°C", "deg C"}, {"m3/h", "m³ / hr"}, {"bar(g)", "BARG"}, {"drums/h", "drums/hour"}})
        EXPECT_TRUE(same_unit(one, other) && same_unit(other, one)) << one;
}

TEST(Units, KeepOneMeaningWhenTheyReturnInAnotherSpelling) {
    std::vector<FormatRevision> past;
    for (const char* units : {"degC", "degF", "°C", "degC"})
        past.push_back({.payload_bytes = 4, .variables = {{.units = units}}});
    const auto original = [&](std::size_t i) { return Fillings(past).original(meaning_of(past[i].variables)); };
    EXPECT_EQ(original(2), original(3));
    EXPECT_NE(original(2), original(1));
}

TEST(Units, DifferWhereverTheyMight) {
    for (const auto& [one, other] : Pairs{{"mbar", "Mbar"},
                                          {"mPa", "MPa"},
                                          {"bar", "barg"},
                                          {"barg", "bara"},
                                          {"°C", "C"},
                                          {"m3/h", "Nm3/h"},
                                          {"m3/h", "m3"},
                                          {"t/h", "ton/h"},
                                          {"m s", "ms"},
                                          {"s", "S"},
                                          {"", "%"},
                                          {"%|pct", "%"}})
        EXPECT_FALSE(same_unit(one, other) || same_unit(other, one)) << one;
}

}  // namespace
}  // namespace punctual

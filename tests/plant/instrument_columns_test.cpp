#include "plant_folder.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/values/payload_format.hpp"
#include "punctual/wire/difference.hpp"

namespace punctual {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class InstrumentColumns : public PlantFolder {
protected:
    void valve(const std::string& headings, const std::string& cells, const std::string& direction = "down") {
        write("flows.csv", "flow,device,direction,period_ms,deadline_ms,q," + headings + "\nXV,PV-1," + direction +
                               ",250,100,0.9," + cells + "\n");
    }
    PayloadFormat format() { return format_of(load_plant(folder).directory, {}); }
};

TEST_F(InstrumentColumns, GiveAFlowItsValuesAndRoomForThem) {
    valve("values,units,description,watchdog_ms,fail_safe_value", "speed:float run:bool,rpm,Feed pump,2000,1500.5 off");
    const PayloadFormat clean = format();
    EXPECT_EQ(
        clean.instrument(),
        (Instrument{
            {}, {{"speed", ValueType::float32, "rpm"}, {"run", ValueType::boolean}}, "Feed pump", 2s, {1500.5, 0}}));
    EXPECT_EQ(clean.flow().payload_bytes, 6);
    write("flows.csv",
          "\xef\xbb\xbfPumps\r\nFlow;Device;Direction;Period (ms);Deadline (ms);Q;Values;Description;Watchdog (ms);"
          "Fail-safe value\r\n"
          "XV;PV-1;Down;250;100;0,9;\"speed : Float [ rpm ];\nrun:BOOLEAN\";\"Feed\npump\";2.000;1.500,5 FALSE\r\n");
    EXPECT_EQ(format(), clean);
}

TEST_F(InstrumentColumns, AnOlderListsOwnColumnsAreNoMistake) {
    valve("Valve,Value,Unit,Watchdog,Fail safe,Units,Description,Description",
          "globe,3,21,yes,FC,°C," + std::string(300, 'x') + ",more");
    EXPECT_EQ(to_text(format().variables()), "float[°C]");
    EXPECT_EQ(format().instrument().description, std::string(200, 'x') + "...");
    EXPECT_EQ(format().flow().payload_bytes, 5);
    EXPECT_EQ(format().watchdog(), 1850ms);
    EXPECT_FALSE(format().fail_safe());
}

TEST_F(InstrumentColumns, AMisspeltHeadingIsAMistakeInAListThatUsesThem) {
    valve("values,Fail safe,watchdg_ms", "bool,0,900");
    EXPECT_THAT(mistakes(), ElementsAre(HasSubstr("mean \"fail_safe_value\""), HasSubstr("mean \"watchdog_ms\"")));
}

TEST_F(InstrumentColumns, EachMistakeHasItsLineAndCause) {
    const std::vector<std::array<std::string, 3>> cases{
        {"values", "flaot", "did you mean \"float\""},
        {"values", "a:float[bar", "values has \"a:float[bar\", which is not"},
        {"values", "float bool", "needs a name"},
        {"values", "a:float A:bool", "has \"A\" twice"},
        {"values", "@a:float", "formula"},
        {"values", std::string(5000, 'a'), "over the limit"},
        {"values,units", "float[bar],psi", "units is \"psi\", but"},
        {"values,units", "float,\xb0", "is not UTF-8"},
        {"values,description", "float," + std::string(201, 'x'), "longer than 200 bytes"},
        {"values,payload_bytes,fail_safe_value", "double,5,0", "take 8 bytes, but the payload has only 5"},
        {"values,max", "uint32,16777217", "must fit a 32-bit float"},
        {"values,fail_safe_value", "bool,0.5", "0.5 is not true, false, 1 or 0"},
        {"values,fail_safe_value", "a:bool b:bool,on", "takes 2 values"},
        {"max,fail_safe_value", "100,101", "101 is over its max of 100"},
        {"max,fail_safe_value", "100,100%", "could be 1 or 100"},
        {"max", "100%", "max is \"100%\", which could be 1 or 100"},
        {"units", "\xb0\x43", "is not UTF-8"},
        {"description", "K\xfchler", "is not UTF-8"},
        {"fail_safe_value", "FC", "\"FC\", which is not a number"},
        {"watchdog_ms", "349", "which is 350"}};
    for (const auto& [headings, cells, cause] : cases) {
        valve(headings, cells);
        EXPECT_THAT(mistakes(), ElementsAre(AllOf(StartsWith("flows.csv:2: "), HasSubstr(cause))));
    }
    valve("watchdog_ms", "900", "up");
    EXPECT_THAT(mistakes(), ElementsAre("flows.csv:2: watchdog_ms is only for a flow that goes down"));
}

TEST_F(InstrumentColumns, KeepToTheirFlowWhenItIsNumberedSavedAndChanged) {
    const Numbering others = renumber(load_plant(folder).directory, {});
    valve("units", "%");
    const Numbering first = renumber(load_plant(folder).directory, others);
    valve("values,fail_safe_value", "uint8[%],0");
    const Numbering second = renumber(load_plant(folder).directory, first);
    EXPECT_EQ(second.directory.version, first.directory.version + 1);
    EXPECT_EQ(to_text(differences(first.directory, second.directory).at(0)),
              "~ flow XV: payload_bytes 5 -> 4, values float[%] -> uint8[%], fail_safe_value (none) -> 0 %");
    EXPECT_EQ(parse_numbering(to_text(second), "").directory, second.directory);
    valve("values", "int32[%]");
    EXPECT_THAT(mistakes_of([&] { renumber(load_plant(folder).directory, second); }),
                ElementsAre(StartsWith("flows.csv: flow \"XV\" has run with the values \"float[%]\" in 5 bytes")));
}

TEST_F(InstrumentColumns, AResizedValveNeedsItsFileOnlyIfItsRowDoesNotSayWhatItHolds) {
    for (const std::string units : {"", "%"}) {
        valve("units,payload_bytes", units + ",8");
        const Numbering first = renumber(load_plant(folder).directory, {});
        valve("units,payload_bytes", units + ",5");
        const Numbering second = renumber(load_plant(folder).directory, first);
        EXPECT_EQ(differences(first.directory, second.directory).at(0).changes_meaning, units.empty());
    }
}

TEST_F(InstrumentColumns, AValveNeedsItsFileForWiderLimitsAndNotForNarrower) {
    valve("max", "50");
    const Numbering first = renumber(load_plant(folder).directory, {});
    for (const std::string max : {"40", "60", ""}) {
        valve("max", max);
        const Numbering second = renumber(load_plant(folder).directory, first);
        EXPECT_EQ(differences(first.directory, second.directory).at(0).changes_meaning, max != "40");
    }
}

TEST_F(InstrumentColumns, AMisspeltHeadingIsAMistakeThoughItIsTheFirstOfThem) {
    const std::vector<std::array<std::string, 3>> cases{{"failsafe_value", "100", "fail_safe_value"},
                                                        {"FailSafeValue", "100", "fail_safe_value"},
                                                        {"fail_safe_values", "shut", "fail_safe_value"},
                                                        {"Fail safe", "off", "fail_safe_value"},
                                                        {"Failsafe", "0", "fail_safe_value"},
                                                        {"WatchdogMs", "800", "watchdog_ms"},
                                                        {"wachdog_ms", "800", "watchdog_ms"},
                                                        {"valeus", "bool", "values"},
                                                        {"Value", "a:Int32", "values"},
                                                        {"untis", "bar", "units"},
                                                        {"Loop No.", "7", "loop"},
                                                        {"Period min (ms)", "50", "min_period_ms"}};
    for (const auto& [heading, cell, meant] : cases) {
        valve(heading, cell);
        EXPECT_THAT(mistakes(), ElementsAre(AllOf(StartsWith("flows.csv:1: "), HasSubstr("mean \"" + meant + '"'))))
            << heading;
    }
}

TEST_F(InstrumentColumns, AValvesLimitUnderAnUnknownHeadingIsAMistake) {
    for (const std::string heading : {"Max torr", "Upper limit", "Range max", "HighLimit"}) {
        valve(heading, "80");
        EXPECT_THAT(mistakes(), ElementsAre(HasSubstr("mean \"max\"? If the column is your own, add an empty one")))
            << heading;
        valve(heading + ",max", "80,");
        EXPECT_THAT(mistakes(), ElementsAre());
        valve(heading, "80", "up");
        EXPECT_THAT(mistakes(), ElementsAre());
    }
    valve("Max age,Min SNR,Max pressure rating", "5,12,40");
    EXPECT_THAT(mistakes(), ElementsAre());
}

TEST_F(InstrumentColumns, FailSafeValuesSettleTheDecimalMark) {
    for (const std::string other : {"float,\"0,500\"", "a:bool b:float,\"off 0,500\""}) {
        write("flows.csv",
              "flow,device,direction,period_ms,deadline_ms,q,values,fail_safe_value\n"
              "A,PV-1,down,250,100,99%,float,\"1,125\"\nB,PV-1,down,250,100,99%," +
                  other);
        EXPECT_THAT(format().instrument().fail_safe, ElementsAre(1.125));
    }
}

TEST_F(InstrumentColumns, AnOlderListsOwnDescriptionsAreNoMistake) {
    valve("Description 1,Description 2,Desc.", "feed,north,x");
    EXPECT_THAT(mistakes(), ElementsAre());
}

}  // namespace
}  // namespace punctual

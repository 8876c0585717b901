// A register map of the user's own: reading its file, and what its registers then hold and do.
#include <gmock/gmock.h>

#include <fstream>

#include "modbus_plant.hpp"
#include "punctual/bridge/map_columns.hpp"
#include "punctual/bridge/map_file.hpp"
#include "punctual/plant/plant.hpp"
#include "support/scratch_folder.hpp"

namespace punctual::bridge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct UserMap : testing::Test {
    std::vector<MapRow> rows_in(const std::string& text) {
        std::ofstream(folder.path() / "map.csv") << text;
        return read_map(folder.path() / "map.csv", plant.listed, options);
    }
    std::string mistakes_in(const std::string& text) {
        try {
            rows_in(text);
        } catch (const BadInput& error) {
            return error.what();
        }
        return "";
    }
    void serve(const std::string& text) {
        const auto note = [this](const MapRow& row) { lost_lines.push_back(row.line); };
        bank = std::make_unique<RegisterBank>(plant, options, std::make_unique<UserLayout>(rows_in(text), note));
        plant.admit_all();
    }
    std::vector<std::uint16_t> read(Table table, int address, std::size_t count) {
        std::vector<std::uint16_t> words(count, 0xdead);
        EXPECT_EQ(bank->read({1, address, table}, words), Refusal::none);
        return words;
    }
    std::optional<Refusal> try_write(int address, const std::vector<std::uint16_t>& words, Duration waited = {}) {
        return bank->write({1, address}, words, {plant.time - waited, plant.time, 1});
    }
    std::optional<Refusal> write(int address, const std::vector<std::uint16_t>& words, Duration waited = {}) {
        const std::optional<Refusal> at_once = try_write(address, words, waited);
        return at_once ? at_once : try_write(address, words, waited);
    }

    ScratchFolder folder;
    ModbusPlant plant;
    ModbusOptions options{.allow_writes = true, .word_order = WordOrder::high_first};
    std::unique_ptr<RegisterBank> bank;
    std::vector<std::size_t> lost_lines;
};

TEST_F(UserMap, AsASpreadsheetSavesItReadsLikeACleanOne) {
    const std::string clean =
        map_text(rows_in("flow,value,table,address,type,scale,substitute\nPT,,holding,0,int16,0.1,-1\nFT,total,input,"
                         "1000,uint32,,last\n"));
    EXPECT_EQ(
        map_text(rows_in(
            "\xef\xbb\xbfSerial card 3;;\r\n\r\nAddress;Flow;Value;Units;Table;TYPE;Scale;Substitute;Description\r\n"
            "31001; ft ;Total;kg;;UINT32;;Last;\"Feed; north\"\r\n;;;;\r\n"
            "40001;pt;;bar;;Int16;0,1;-1;\r\n")),
        clean);
    EXPECT_EQ(map_text(rows_in(clean)), clean);
    const std::string high = map_text(rows_in("flow,address,type,substitute\nPT,440002,float,nan\n"));
    EXPECT_EQ(rows_in(high).at(0).point.place.address, 40001);
}

TEST_F(UserMap, NamesTheLineAndCauseOfEachMistake) {
    const std::string head =
        "flow,value,shows,table,address,type,substitute,scale,raw_low,gain\nPT,,,input,0,float,0\n";
    const std::vector<std::pair<std::string, std::string>> cases{
        {"PTT,,,input,2,int16,0", "unknown flow \"PTT\""},
        {"FT,,,input,2,int16,0", "value is empty, but must name one that \"FT\" has: total:uint32 empty:bool"},
        {"PT,,qualty,input,2", "unknown shows \"qualty\"; did you mean \"quality\"?"},
        {"PT,,,input,1,int16,0", "its address is taken by line 2, which has 2 registers"},
        {"PT,,,input,65535,float,0", "its 2 registers go past the last address"},
        {"PT,,,input,2.5,int16,0", "address is 2.5, but must be a whole number"},
        {"PT,,,holding,40001,int16,0", "with a table, address 40001 could be a reference number or count from 0"},
        {"FT,empty,,coil,00002,,0",
         "with a table, address 00002 could be a reference number or count from 0; leave the table empty for the "
         "first, or write 2 for the second"},
        {"PT,,,,7,int16,0", "address \"7\" is no reference number"},
        {"PT,,,input,2,,0", "type is empty, but this register takes one of"},
        {"PT,,,coil,0,,0", "a bit can't hold this value, whose type is float"},
        {"PT,,quality,coil,0", "a bit can't hold quality"},
        {"PT,,,input,2,uint16,-1", "substitute -1 is not a whole number from 0 to 65535"},
        {"PT,,,input,2,int16,0,0", "scale is 0"},
        {"PT,,,input,2,int16,0,,4", "give either scale and offset, or all of"},
        {"PT,,quality,input,2,,,10", "a bit or a quality can't be scaled"},
        {"PT,,,input,2,int16,0,,,10", "gain would have no effect; use scale"},
        {"FT,total,,input,2,uint32", "a stale value of \"FT\" would pass for a good one"},
        {"PUMP,speed,,holding,0,int16,0", "one write must give all the values of \"PUMP\""},
    };
    for (const auto& [row, cause] : cases) {
        const std::string mistakes = mistakes_in(head + row);
        EXPECT_THAT(mistakes, HasSubstr("map.csv:3: " + cause));
        EXPECT_THAT(mistakes, testing::Not(HasSubstr("\n")));
    }
    EXPECT_THAT(mistakes_in("flow,address\n"), HasSubstr("map.csv: has no rows"));
    for (const std::string slip : {"Scael", "unitid", "uint_id"})
        EXPECT_THAT(mistakes_in("flow,address," + slip), HasSubstr("map.csv:1: unknown column"));
}

TEST_F(UserMap, TakesNoWriteInAWordOrderThatNobodyHasStated) {
    const std::string head = "flow,address,type,substitute,word_order\n";
    options.word_order.reset();
    EXPECT_THAT(mistakes_in(head + "CV,40001,float,nan"), HasSubstr("map.csv:2: a write in the wrong word order"));
    for (const std::string row :
         {"CV,40001,float,nan,high_first", "CV,40001,int16,0", "CV,30001,float,nan", "PT,40001,float,nan"})
        EXPECT_EQ(mistakes_in(head + row), "");
    options.allow_writes = false;
    EXPECT_EQ(mistakes_in(head + "CV,40001,float,nan"), "");
}

TEST_F(UserMap, TheDefaultMapHoldsNoValueForAFaultOrAfterThreePeriodsAndTheDeadline) {
    bank = std::make_unique<RegisterBank>(plant, options);
    plant.admit_all();
    plant.deliver(pressure, {1});
    plant.time += 3500ms;
    EXPECT_THAT(read(Table::input, 0, 4), ElementsAre(0x3f80, 0, number(Quality::stale), 350));
    plant.time += 1us;
    EXPECT_THAT(read(Table::input, 0, 4), ElementsAre(0x7fc0, 0, number(Quality::stale), 351));
    plant.deliver(pressure, {INFINITY});
    EXPECT_THAT(read(Table::input, 0, 3), ElementsAre(0x7fc0, 0, number(Quality::fault)));
    plant.time += 2s;
    EXPECT_THAT(read(Table::input, 0, 3), ElementsAre(0x7fc0, 0, number(Quality::stale)));
}

TEST_F(UserMap, TheDefaultMapAsItIsPrintedIsAMapThatHoldsTheSame) {
    options.allow_writes = false;
    const RegisterBank by_default(plant, options);
    const std::string printed = register_map(plant.listed);
    serve(printed);
    plant.deliver(pressure, {1});
    plant.deliver(meter, {70'000, 1});
    for (const Duration wait : {0s, 2s, 2s}) {
        plant.time += wait;
        for (const Table table : {Table::input, Table::holding}) {
            std::vector<std::uint16_t> expected(wait == 0s ? 8 : 4);
            ASSERT_EQ(by_default.read({1, 0, table}, expected), Refusal::none);
            EXPECT_EQ(read(table, 0, expected.size()), expected);
        }
    }
    const std::string in_full = map_text(rows_in(printed));
    EXPECT_EQ(map_text(rows_in(in_full)), in_full);
    EXPECT_THAT(mistakes_in("flow,value_address,register_type,table\nPT,0,float,coil"),
                HasSubstr("map.csv:2: table would have no effect"));
}

TEST_F(UserMap, TheDefaultMapAsItIsPrintedTakesTheSameWrites) {
    serve(register_map(plant.listed));
    const int address = place_of(pump, 0).address;
    EXPECT_EQ(write(address, {0, 7}), Refusal::illegal_address);
    EXPECT_EQ(write(address, {0, 7, 0x3f80, 0, 0, 0}), Refusal::illegal_address);
    EXPECT_EQ(write(address, {0, 7, 0x3f80, 0}), Refusal::none);
    EXPECT_THAT(plant.commands, ElementsAre("speed=7, run=true"));
}

TEST_F(UserMap, ScalesAndRoundsAndNeverWraps) {
    serve("flow,shows,address,type,scale,offset\nPT,,30001,int16,0.1,-40\nPT,quality,30002\nPT,good,10001\n");
    EXPECT_THAT(read(Table::input, 0, 2), ElementsAre(0x8000, 0));
    const std::vector<std::tuple<double, int, Quality>> cases{
        {21.56, 616, Quality::good},     {-40.1, 0xffff, Quality::good},  {3236.7, 32767, Quality::good},
        {3236.8, 32767, Quality::fault}, {-1e30, 0x8000, Quality::fault}, {INFINITY, 32767, Quality::fault},
        {NAN, 0x8000, Quality::fault}};
    for (const auto& [value, word, quality] : cases) {
        plant.deliver(pressure, {value});
        EXPECT_THAT(read(Table::input, 0, 2), ElementsAre(word, number(quality))) << value;
        EXPECT_THAT(read(Table::discrete, 0, 1), ElementsAre(quality == Quality::good)) << value;
    }
}

TEST_F(UserMap, ShowsTheSubstituteForAValueThatIsMissingStaleOrTooLarge) {
    serve(
        "flow,shows,address,type,substitute\nPT,,30001,uint16,9999\nPT,,30002,uint16,last\nPT,age_ms,30003\nPT,usable,"
        "30004\n");
    EXPECT_THAT(read(Table::input, 0, 4), ElementsAre(9999, 65535, 65535, 0));
    plant.deliver(pressure, {-1});
    EXPECT_THAT(read(Table::input, 0, 4), ElementsAre(9999, 65535, 0, 0));
    plant.deliver(pressure, {7});
    plant.time += 1500ms;
    EXPECT_THAT(read(Table::input, 0, 4), ElementsAre(7, 7, 1500, 1));
    plant.time += 1us;
    EXPECT_THAT(read(Table::input, 0, 4), ElementsAre(9999, 7, 1501, 0));
    plant.time += 65s;
    EXPECT_THAT(read(Table::input, 2, 1), ElementsAre(65535));
}

TEST_F(UserMap, KeepsItsTablesAndUnitsApartAndReadsAcrossGaps) {
    serve(
        "flow,value,address,type,word_order,substitute,unit_id\nFT,total,30001,uint32,,0\n"
        "FT,total,30004,uint32,low_first,0\nPT,,30006,double,,0\nPT,,40001,int16,,0,2\n");
    plant.deliver(meter, {0x10002, 0});
    plant.deliver(pressure, {1});
    EXPECT_THAT(read(Table::input, 0, 10), ElementsAre(1, 2, 0, 2, 1, 0x3ff0, 0, 0, 0, 0));
    EXPECT_THAT(read(Table::input, 1, 3), ElementsAre(2, 0, 2));
    std::array<std::uint16_t, 1> word{};
    EXPECT_EQ(bank->read({1, 0, Table::holding}, word), Refusal::illegal_address);
    EXPECT_EQ(bank->read({1, 2, Table::input}, word), Refusal::illegal_address);
    EXPECT_EQ(bank->read({255, 0, Table::input}, word), Refusal::none);
    EXPECT_EQ(bank->read({2, 0, Table::holding}, word), Refusal::none);
    EXPECT_EQ(bank->read({3, 0, Table::holding}, word), Refusal::path_unavailable);
}

TEST_F(UserMap, FollowsValuesByNameAndIsNotGoodOnceOneIsGone) {
    serve("flow,value,shows,address,type\nFT,total,,30001,int16\nFT,,quality,30002\n");
    plant.change_meter({{"rate", ValueType::int16}, {"total", ValueType::int16}});
    plant.deliver(meter, {3, 4});
    EXPECT_THAT(read(Table::input, 0, 2), ElementsAre(4, number(Quality::good)));
    plant.change_meter({{"rate", ValueType::int16}});
    plant.deliver(meter, {3});
    EXPECT_THAT(read(Table::input, 0, 2), ElementsAre(0x8000, number(Quality::fault)));
    EXPECT_THAT(lost_lines, ElementsAre(2));
}

TEST_F(UserMap, APercentageIsRefusedSinceItHasTwoReadings) {
    EXPECT_THAT(
        mistakes_in(
            "flow,address,type,substitute,raw_low,raw_high,eu_low,eu_high\nCV,40001,uint16,0,0,27648,0%,100%\n"),
        testing::HasSubstr("eu_high is \"100%\", which could be 1 or 100"));
    for (const std::string column : {"scale", "offset", "substitute"})
        EXPECT_THAT(mistakes_in("flow,address,type," + column + "\nCV,40001,float,50%\n"),
                    testing::HasSubstr("could be 0.5 or 50"));
}

struct BlockWrite : UserMap {
    BlockWrite() {
        serve(
            "flow,value,address,type,substitute,scale,raw_low,raw_high,eu_low,eu_high\n"
            "CV,,40001,uint16,0,,5530,27648,0,100\nPUMP,speed,40002,int16,0,0.1\nPUMP,run,40003,uint16,0\n"
            "PT,,40004,int16,0\nCV,,40011,float,0\nCV,,40013,int16,0\n");
    }
};

TEST_F(BlockWrite, SendsOneCommandToEachValveAndReachesTheEndsOfItsRange) {
    EXPECT_EQ(write(0, {27648, 30, 1}), Refusal::none);
    EXPECT_EQ(write(0, {5530}), Refusal::none);
    EXPECT_THAT(plant.commands, ElementsAre("100", "speed=3, run=true", "0"));
}

TEST_F(BlockWrite, SendsNothingIfAnyValueOrAddressIsWrongOrItIsLate) {
    EXPECT_EQ(write(0, {27649, 30, 1}), Refusal::device_failure);
    EXPECT_EQ(write(0, {27648, 35, 1}), Refusal::device_failure);
    EXPECT_EQ(write(0, {27648, 30, 2}), Refusal::device_failure);
    EXPECT_EQ(write(10, {0, 0x4248}), Refusal::device_failure);
    EXPECT_EQ(write(0, {27648, 30}), Refusal::illegal_address);
    EXPECT_EQ(write(0, {27648, 30, 1, 0}), Refusal::illegal_address);
    EXPECT_EQ(write(9, {0, 0x4248, 0}), Refusal::illegal_address);
    EXPECT_EQ(write(10, {0x4248}), Refusal::illegal_address);
    EXPECT_EQ(write(11, {0}), Refusal::illegal_address);
    EXPECT_EQ(write(10, {0x4248, 0, 50}), Refusal::illegal_address);
    EXPECT_EQ(write(12, {50, 0}), Refusal::illegal_address);
    EXPECT_EQ(write(0, {27648, 30, 1}, 200ms), Refusal::path_unavailable);
    EXPECT_THAT(plant.commands, IsEmpty());
}

TEST_F(BlockWrite, MovesNothingIfOneValveCannotBeCommanded) {
    ASSERT_EQ(write(0, {27648, 30, 1}), Refusal::none);
    plant.commands.clear();
    plant.taken = control_valve;
    EXPECT_EQ(write(0, {27648, 30, 1}), Refusal::path_unavailable);
    plant.taken.reset();
    plant.cut_off = pump;
    EXPECT_EQ(write(0, {27648, 30, 1}), Refusal::path_unavailable);
    EXPECT_THAT(plant.commands, IsEmpty());
}

TEST_F(BlockWrite, WaitsForAGatewayThatRestartsButNotPastItsTime) {
    ASSERT_EQ(write(0, {27648, 30, 1}), Refusal::none);
    plant.commands.clear();
    plant.cut_off = pump;
    plant.gateway_restarts = true;
    EXPECT_EQ(try_write(0, {27648, 30, 1}), std::nullopt);
    EXPECT_EQ(try_write(0, {27648, 30, 1}, 200ms), Refusal::path_unavailable);
    EXPECT_THAT(plant.commands, IsEmpty());
    plant.cut_off.reset();
    EXPECT_EQ(try_write(0, {27648, 30, 1}), Refusal::none);
    EXPECT_THAT(plant.commands, ElementsAre("100", "speed=3, run=true"));
}

TEST_F(BlockWrite, IsAnsweredOnlyOnceItsBidIsDecided) {
    EXPECT_EQ(try_write(0, {27648, 30, 1}), std::nullopt);
    plant.taken = pump;
    EXPECT_EQ(try_write(0, {27648, 30, 1}), Refusal::path_unavailable);
    EXPECT_THAT(plant.commands, IsEmpty());
    bank->release_idle_valves();
    EXPECT_THAT(plant.opened, ElementsAre(pressure, meter, control_valve));
}

TEST_F(UserMap, ShowsEverySubstituteOfAFlowThatIsAFault) {
    serve(
        "flow,value,shows,address,type,substitute\nFT,total,,30001,uint16,0\nFT,empty,,30002,uint16,9\nFT,,quality,"
        "30003\n");
    plant.deliver(meter, {70'000, 1});
    EXPECT_THAT(read(Table::input, 0, 3), ElementsAre(0, 9, number(Quality::fault)));
}

TEST_F(UserMap, TheSubstituteLastIsNeverABadValue) {
    plant.listed.ranges.push_back({pressure, {-10, 100}});
    serve("flow,address,type,substitute\nPT,30001,uint16,last\n");
    plant.deliver(pressure, {140});
    EXPECT_THAT(read(Table::input, 0, 1), ElementsAre(65535));
    plant.deliver(pressure, {21});
    plant.deliver(pressure, {140});
    EXPECT_THAT(read(Table::input, 0, 1), ElementsAre(21));
    plant.deliver(pressure, {-5});
    EXPECT_THAT(read(Table::input, 0, 1), ElementsAre(21));
}

TEST_F(UserMap, IsNotNeededForTheDefaultOneWhichHasTheBitsOfNanForNoInteger) {
    bank = std::make_unique<RegisterBank>(plant, options);
    EXPECT_THAT(read(Table::input, place_of(meter).address, 4), ElementsAre(0x7fc0, 0, 0, 65535));
    plant.change_meter({{"huge", ValueType::float64}});
    plant.deliver(meter, {1e300});
    EXPECT_THAT(read(Table::holding, place_of(meter).address, 3), ElementsAre(0x7fc0, 0, number(Quality::fault)));
}

TEST_F(UserMap, LosesNoRowThatHasNoType) {
    const std::string head = "flow,shows,address,type,note\n";
    EXPECT_THAT(mistakes_in("CV,good,10001\n" + head + "PT,good,10002\n"), HasSubstr("map.csv:1: this row is above"));
    EXPECT_THAT(mistakes_in(head + "PT,good,10001,,\"\nFT,good,10002,,\"\n"), HasSubstr("map.csv:2: a quote"));
    EXPECT_EQ(mistakes_in("Serial card,3\n" + head + "PT,good,10002\n"), "");
}

TEST_F(UserMap, ACoilLosesAValveThatIsNoLongerABool) {
    plant.listed.instruments.listed[1].variables = {{"value", ValueType::boolean}};
    serve("flow,table,address,substitute\nCV,coil,0,0\n");
    plant.listed.instruments.listed[1].variables = {{"value", ValueType::float32}};
    plant.change_meter({{"total", ValueType::uint32}});
    const std::array<std::uint16_t, 1> on{1};
    EXPECT_EQ(bank->write({1, 0, Table::coil}, on, {plant.time, plant.time, 1}), Refusal::illegal_address);
    EXPECT_THAT(plant.commands, IsEmpty());
    EXPECT_THAT(lost_lines, ElementsAre(2));
}

TEST_F(UserMap, AFloatRegisterReachesTheLimitsOfADouble) {
    plant.listed.ranges = {{control_valve, {0.7F, 1.1F}}};
    serve("flow,address,type,substitute\nCV,40001,float,0\n");
    EXPECT_EQ(write(0, {0x3f33, 0x3333}), Refusal::none);
    EXPECT_EQ(write(0, {0x3f8c, 0xcccd}), Refusal::none);
    EXPECT_EQ(write(0, {0x3f8c, 0xccce}), Refusal::device_failure);
    EXPECT_THAT(plant.commands, ElementsAre("0.7", "1.1"));
}

TEST_F(UserMap, AValveIsStaleOnceItsWatchdogMayHaveFiredThoughWritesGoOn) {
    serve("flow,shows,address,type\nCV,,40001,uint16\nCV,quality,30001\n");
    const PayloadFormat format = format_of(plant.listed, control_valve);
    const Instant confirmed = plant.time;
    ASSERT_EQ(write(0, {80}), Refusal::none);
    plant.confirm({CommandId{1}, control_valve, format.pack({80}), CommandOutcome::confirmed, {}, confirmed});
    for (; plant.time < confirmed + 2 * format.watchdog(); plant.time += 100ms) {
        ASSERT_EQ(write(0, {80}), Refusal::none);
        EXPECT_THAT(read(Table::input, 0, 1),
                    ElementsAre(number(plant.time > confirmed + format.watchdog() ? Quality::stale : Quality::good)));
    }
}

}  // namespace
}  // namespace punctual::bridge

#include <fmt/format.h>

#include "plant/plant_folder.hpp"
#include "punctual/core/random.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/plant/sheet_number.hpp"

namespace punctual {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using PlantFiles = PlantFolder;

TEST_F(PlantFiles, GiveEveryColumnAndDefault) {
    const Plant plant = load_plant(folder);
    EXPECT_EQ(plant.name, "small");
    EXPECT_EQ(plant.directory.devices.at(3), (DeviceEntry{"PV-1", Address{3}, Role::actuator}));
    EXPECT_EQ(plant.positions.at(1)->x_m, 1040.5);
    EXPECT_EQ(plant.positions.at(1)->y_m, -2.25);
    EXPECT_THAT(
        plant.directory.flows,
        ElementsAre(
            FlowEntry{"PT-1.PV", "PIC-1", {FlowId{0}, Address{2}, Direction::up, 1s, 50ms, 120ms, 0.95, 1, 8, 1}},
            FlowEntry{
                "PV-1.OUT", "PIC-1", {FlowId{1}, Address{3}, Direction::down, 250ms, 250ms, 62500us, 0.999, 2, 5, 1}}));
}

TEST_F(PlantFiles, MayGiveAFlowARange) {
    const std::string head = "flow;device;direction;period_ms;deadline_ms;q;";
    write("flows.csv", head + "Min;MAX\na;PT-1;up;9;9;0,9\nb;PT-1;up;9;9;0,9;-0,5\nc;PV-1;down;9;9;0,9;0;1.000");
    EXPECT_THAT(load_plant(folder).directory.ranges,
                ElementsAre(FlowRange{FlowId{1}, {.min = -0.5F}}, FlowRange{FlowId{2}, {0, 1000}}));
    write("flows.csv", head + "min;max\na;PT-1;up;9;9;0,9;2;1\nb;PT-1;up;9;9;0,9;;full");
    EXPECT_THAT(mistakes(), ElementsAre("flows.csv:2: min is 2, but cannot be more than max, which is 1",
                                        "flows.csv:3: max is \"full\", which is not a number"));
    write("flows.csv", head + "line;mac\na;PT-1;up;9;9;0,9;north;ab");
    EXPECT_THAT(mistakes(), ElementsAre());
}

TEST_F(PlantFiles, MeanTheSameHoweverASpreadsheetSavesThem) {
    const Directory clean = load_plant(folder).directory;
    for (const char* flows : {
             // A German Excel: byte-order mark, title, semicolons, decimal commas, grouping, CR LF and empty rows.
             "\xef\xbb\xbf"
             "Flows, unit 1;;\r\n;;\r\n"
             "Flow;Device;Direction;Period (ms);Min period (ms);Deadline ms;Q;Priority;Payload bytes;Loop\r\n"
             "PT-1.PV;pt-1;UP;1.000;50;120;0,95;1;8,0;PIC-1\r\n;;;;\r\n"
             "PV-1.OUT;PV-1;Down;250;;62,5;0,999;;;pic-1\r\n",
             // Quoted, with percentages, other order, a column of notes in Latin-1, and CR alone.
             "q,notes,flow,device,direction,period_ms,deadline_ms,min_period_ms,priority,payload_bytes,loop\r"
             "95%,\"two\nlines, \"\"hot\"\"\",\"PT-1.PV\", PT-1 ,up,\"1,000\",120,50,1,8,PIC-1\r"
             "99.9 %,6\" line at 90\xb0,PV-1.OUT,PV-1\xc2\xa0,down,2.5E+02,62.5,,,,PIC-1",
             // Pasted from a sheet.
             "flow\tdevice\tdirection\tperiod_ms\tmin_period_ms\tdeadline_ms\tq\tpriority\tpayload_bytes\tloop\n"
             "PT-1.PV\tPT-1\tup\t1\xe2\x80\xaf"
             "000\t50\t120\t.95\t1\t8\tPIC-1\t\t\n"
             "PV-1.OUT\tPV-1\tdown\t250\t\t62.5\t0.999\t\t\tPIC-1\n\n\n",
         }) {
        write("flows.csv", flows);
        EXPECT_EQ(load_plant(folder).directory, clean) << flows;
    }
}

TEST_F(PlantFiles, WithAnAmbiguousNumberAreRefused) {
    write("flows.csv", "flow;device;direction;period_ms;deadline_ms;q\nA;PT-1;up;1.500;120;95%\n");
    EXPECT_THAT(mistakes(), ElementsAre(HasSubstr("flows.csv:2: period_ms is \"1.500\", which could be 1.5 or 1500")));
}

TEST(SheetNumber, IsNothingButAWellFormedNumber) {
    EXPECT_EQ(parse_sheet_number("\u22121'234'567,5", ','), -1234567.5);
    EXPECT_EQ(parse_sheet_number("+12,345.5", '.'), 12345.5);
    for (const char* text : {"", "%", "-", "nan", "inf", "1e999", "0x10", "1,00", "0,950", "1234,567", "1.2.3", "1 2",
                             "1.000,5", "12 ms", ",100", "100,"}) {
        EXPECT_EQ(parse_sheet_number(text, '.'), std::nullopt) << text;
    }
}

TEST_F(PlantFiles, HaveAllTheirMistakesListedAtOnce) {
    write("plant.toml", "name = \"x\"\n[radio]\ngateway_radio = 4\nchannels = [11, 27, 11]\nnoise_dbm = \"low\"\n");
    write("devices.csv", std::string(clean_devices) +
                             "pt-1,sensor,1,1\nTT-1,senser,1,1\nTT-2,sensor,1,5,2,5\n"
                             "../TT-3,sensor,1,1\n=1+1,sensor,1,\n");
    write("flows.csv", R"(flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priorty,payload_bytes,notes
A,PT-11,up,100,,100,0.9,,,"two
lines"
A,PT-1,up,100,,100,95
B,GW-1,sideways,100,200,0,1,,65
)");
    EXPECT_THAT(
        mistakes(),
        ElementsAre("plant.toml:3: unknown key \"gateway_radio\"; did you mean \"gateway_radios\"?",
                    "plant.toml:4: channels is 27, but must be from 11 to 26",
                    "plant.toml:4: channel 11 is listed twice",
                    "plant.toml:5: noise_dbm must be a number, without quotes",
                    "devices.csv:6: device \"pt-1\" is on line 4 already",
                    "devices.csv:7: unknown role \"senser\"; did you mean \"sensor\"?",
                    StartsWith("devices.csv:8: 6 cells, but the header has 4"),
                    StartsWith("devices.csv:9: device name \"../TT-3\" also names files"),
                    "devices.csv:10: no value for y_m", StartsWith("devices.csv:10: device name \"=1+1\" begins with"),
                    "flows.csv:1: unknown column \"priorty\"; did you mean \"priority\"?",
                    "flows.csv:2: unknown device \"PT-11\"; did you mean \"PT-1\"?",
                    "flows.csv:4: q is 95, but is a probability: for 95% write 0.95",
                    "flows.csv:4: flow \"A\" is on line 2 already",
                    "flows.csv:5: unknown direction \"sideways\"; choose from up, down",
                    StartsWith("flows.csv:5: min_period_ms is 200, but cannot be more than period_ms"),
                    StartsWith("flows.csv:5: deadline_ms is 0, but must be from 1"),
                    StartsWith("flows.csv:5: q is 1, but must be over 0 and under 1"),
                    "flows.csv:5: payload_bytes is 65, but must be from 4 to 64",
                    StartsWith("flows.csv:5: GW-1 is a gateway")));
}

TEST_F(PlantFiles, ThatCannotBeReadGiveOneMistakeAndNoEchoes) {
    write("devices.csv", std::string_view("\xff\xfe"
                                          "d\0e\0",
                                          6));
    EXPECT_THAT(mistakes(), ElementsAre(StartsWith("devices.csv: is not UTF-8 text")));
    write("devices.csv", "device,role,x_m,y_m\r\nGW-1,gateway,0,0\r\n\r\n\"PT-1,sensor,1,1\r\nPV-1,actuator,1,1\r\n");
    EXPECT_THAT(mistakes(), ElementsAre(StartsWith("devices.csv:4: a quote")));
    std::filesystem::remove(folder / "devices.csv");
    EXPECT_THAT(mistakes(), ElementsAre("devices.csv: cannot be read: No such file or directory"));
}

TEST_F(PlantFiles, NeedPositionsUnlessLinksAreMeasured) {
    write("devices.csv", "device,role\nGW-1,gateway\nPT-1,sensor\nPV-1,actuator\n");
    EXPECT_THAT(mistakes(),
                ElementsAre("devices.csv:1: the column x_m is missing", "devices.csv:1: the column y_m is missing"));
    write("plant.toml", "[radio]\nlinks = \"site.k7\"\n");
    EXPECT_THAT(mistakes(), ElementsAre(StartsWith("plant.toml:2: there is no file")));
    write("site.k7", "");
    const Plant plant = load_plant(folder);
    EXPECT_EQ(plant.radio.links, folder / "site.k7");
    EXPECT_FALSE(plant.positions.at(0));
}

TEST_F(PlantFiles, SetEveryRadioKeyAndYieldToOverrides) {
    write("plant.toml", R"([radio]
bitrate_kbps = 500
channels = [15, 20]
gateway_radios = 2
tx_power_dbm = 3
noise_dbm = -100
queue_messages = 10
neighbours = 11
clock_ppm = 12
host_delay_us = 13
ifs_us = 14
path_loss_exponent = 2.5
shadowing_db = 15
channel_spread_db = 16
fading_db = 17
fading_s = 18
receiver_spread_db = 19
lock_db = -5
capture_db = 0
site_seed = 9007199254740993
network = 21
noise_trace = "flows.csv"
)");
    const RadioSettings radio = load_plant(folder, {"radio.gateway_radios=4", "radio.noise_dbm = -101"}).radio;
    // FieldsAre takes at most 16.
    const auto& [hardware, radios, noise, host_delay, ifs, exponent, shadowing, spread, fading, fading_s, quality, lock,
                 capture, site_seed, network, links, noise_trace] = radio;
    EXPECT_THAT(hardware, testing::FieldsAre(500, ElementsAre(15, 20), 3, -106, 10, 11, 12));
    EXPECT_THAT(std::tie(radios, noise, host_delay, ifs, exponent, shadowing, spread, fading, fading_s, quality, lock,
                         capture, site_seed, network, links, noise_trace),
                testing::FieldsAre(4, -101, 13us, 14us, 2.5, 15, 16, 17, 18, 19, -5, 0, 9007199254740993U, 21,
                                   std::nullopt, folder / "flows.csv"));
    EXPECT_THAT(mistakes_of([&] { load_plant(folder, {"radio.neighbors=8"}); }),
                ElementsAre(HasSubstr("did you mean \"neighbours\"?")));
}

TEST_F(PlantFiles, LoadUpToTheLimitAndNoFurther) {
    std::string devices(clean_devices);
    for (std::size_t i = 4; i < limits::devices; ++i) devices += fmt::format("D{},repeater,{},0\n", i, i);
    write("devices.csv", devices);
    EXPECT_EQ(number(load_plant(folder).directory.devices.back().address), limits::devices - 1);
    write("devices.csv", devices + "last,repeater,0,0\n");
    EXPECT_THAT(mistakes(), ElementsAre("devices.csv:60002: more than the limit of 60000 rows"));
}

std::string repeated(std::string_view piece, std::size_t times) {
    std::string text;
    for (std::size_t i = 0; i < times; ++i) text += piece;
    return text;
}

TEST_F(PlantFiles, WithAnEndlessRowAreRefused) {
    const std::string commas(limits::row_bytes + 1, ',');
    write("flows.csv", commas);
    EXPECT_THAT(mistakes(), testing::Contains("flows.csv:1: the row is longer than the limit of 1 MiB"));
    write("flows.csv", std::string(clean_flows) + commas);
    EXPECT_THAT(mistakes(), ElementsAre("flows.csv:4: the row is longer than the limit of 1 MiB"));
    write("flows.csv", std::string(clean_flows) + "\"" + repeated("a\n", limits::row_bytes));
    EXPECT_THAT(mistakes(),
                ElementsAre("flows.csv:4: the row is longer than the limit of 1 MiB; is a quote (\") never closed?"));
    write("flows.csv", std::string(clean_flows) + commas.substr(1));
    EXPECT_THAT(mistakes(), ElementsAre());
}

TEST_F(PlantFiles, WithAnEndlessTomlKeyOrListAreRefused) {
    for (const std::string_view part : {"a.", "\"#,\" . ", "'\\'.", R"("\"=".)"}) {
        const std::string key = repeated(part, 50'000) + "z";
        for (const std::string& line : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "b = {" + key + " = 1}"}) {
            write("plant.toml", "name = \"\"\"it's \"so\"\"\"\" # it's\n" + line);
            EXPECT_THAT(mistakes(), ElementsAre("plant.toml:2: a key has more than the limit of 8 dotted parts"));
        }
    }
    write("plant.toml", "a = [" + repeated("1,", limits::toml_items) + "]");
    EXPECT_THAT(mistakes(), ElementsAre("plant.toml:1: more than the limit of 500000 keys and values"));
    write("plant.toml", "# ..........\nname = 'a..........'\nradio.channels = [" + repeated("#.\n", 10) + "11]");
    EXPECT_THAT(mistakes(), ElementsAre());
}

TEST_F(PlantFiles, ThatAreDamagedAtRandomAreLoadedOrRefused) {
    const std::string_view settings = "name = \"x\"\n[radio]\nchannels = [11, 12] # two\nfading_db = 2.5\n";
    constexpr std::string_view letters = ",;\"\r\n\t .-%e[]{}=#09\xff\xc2";
    Random random(1);
    int refused = 0;
    for (int round = 0; round < 400; ++round) {
        for (const auto& [name, clean] :
             {std::pair("plant.toml", settings), {"devices.csv", clean_devices}, {"flows.csv", clean_flows}}) {
            std::string text(clean);
            for (int i = 0; i < 1 + round % 4; ++i)
                text[random.below(text.size())] = letters[random.below(letters.size())];
            write(name, text);
            refused += mistakes().empty() ? 0 : 1;
            write(name, clean);
        }
    }
    EXPECT_GT(refused, 600);
    EXPECT_LT(refused, 1200);
}

}  // namespace
}  // namespace punctual

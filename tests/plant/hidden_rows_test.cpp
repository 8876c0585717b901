#include "plant/plant_folder.hpp"

// Ways in which a list could lose rows or columns with no mistake shown.
namespace punctual {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class HiddenRows : public PlantFolder {};

const std::string header = "flow,device,direction,period_ms,deadline_ms,q,note\n";

TEST_F(HiddenRows, AboveTheHeaderAreMistakesAndATitleIsNot) {
    write("flows.csv", "Flows up and down\nA,PT-1,UP,100,100,0.9\n" + header + "B,PT-1,up,100,100,0.9\n");
    EXPECT_THAT(mistakes(), ElementsAre(StartsWith("flows.csv:2: this row is above the header")));
    write("flows.csv", clean_flows);
    write("devices.csv", "RP-1,repeater,5,5\n" + std::string(clean_devices));
    EXPECT_THAT(mistakes(), ElementsAre(StartsWith("devices.csv:1: this row is above the header")));
}

TEST_F(HiddenRows, BetweenTwoQuotesAreAMistake) {
    for (const auto& [first, last] : {std::pair{"\"A\" train feed", "on the 6\""}, std::pair{"\"", "\""}}) {
        write("flows.csv", header + "A,PT-1,up,100,100,0.9," + first + "\nB,PT-1,up,100,100,0.9," + last + "\n");
        EXPECT_THAT(mistakes(), ElementsAre(StartsWith("flows.csv:2: a quote (\") opens here")));
    }
}

TEST_F(HiddenRows, AreNotSeenInANoteOfSeveralLines) {
    write("flows.csv", header + "A,PT-1,up,100,100,0.9,\"rises, and goes\ndown, slowly\"\n");
    EXPECT_THAT(mistakes(), ElementsAre());
}

TEST_F(HiddenRows, AreFoundThoughRowsAreShorterThanTheHeader) {
    write("flows.csv",
          "flow,device,direction,period_ms,deadline_ms,q,note,checked_by\nA,PT-1,up,100,100,0.9,\"\nB,PT-1,up,100,100,"
          "0.9,\"\n");
    EXPECT_THAT(mistakes(), ElementsAre(StartsWith("flows.csv:2: a quote (\") opens here")));
}

TEST_F(HiddenRows, AreNotSeenInTitlesAndNotesThatHaveKeywords) {
    write("flows.csv", "Ways:,up,down,,,,both\n" + header +
                           "A,PT-1,up,100,100,0.9,\"left, right, up, in, out, 1, 2, 3\"\n"
                           "B,PT-1,up,100,100,0.9,\"goes\nleft, right, up, in, out, on\"\n");
    EXPECT_THAT(mistakes(), ElementsAre());
}

TEST_F(HiddenRows, NorIsAColumnIgnoredForARemarkInItsHeading) {
    write("flows.csv",
          "flow,device,direction,period_ms,deadline_ms,q,Priority (0-255),Loop ID\nA,PT-1,up,100,100,0.9,3,L\n");
    EXPECT_THAT(mistakes(), ElementsAre(HasSubstr("did you mean \"priority\""), HasSubstr("did you mean \"loop\"")));
}

TEST_F(HiddenRows, NorALimitForTheWordsOfItsHeading) {
    const auto mistakes_with = [&](const std::string& headings) {
        write("flows.csv",
              "flow,device,direction,period_ms,deadline_ms,q," + headings + "\nA,PT-1,up,100,100,0.9,0,9\n");
        return mistakes();
    };
    for (const char* headings :
         {"Min (%),Max [bar]", "Min.,Max value", "Minimum,Maximum", "Min %,Max. value", "Min:,Max*", "Min °C,Max bar",
          "MinValue,MaxVal", "Min kg/h,Max psig", "Min degC,Max kPa", "Min pH,Max kW", "Min OP,Max ppm"}) {
        EXPECT_THAT(mistakes_with(headings),
                    ElementsAre(HasSubstr("did you mean \"min\""), HasSubstr("did you mean \"max\"")));
    }
    EXPECT_THAT(mistakes_with("Minimum period (ms),Loop name"),
                ElementsAre(HasSubstr("did you mean \"min_period_ms\""), HasSubstr("did you mean \"loop\"")));
    EXPECT_THAT(mistakes_with("MinPeriod,Payload size"),
                ElementsAre(HasSubstr("did you mean \"min_period_ms\""), HasSubstr("did you mean \"payload_bytes\"")));
    EXPECT_THAT(mistakes_with("Min SNR,Max age"), ElementsAre());
    EXPECT_THAT(mistakes_with("MAC,Max pressure rating"), ElementsAre());
}

TEST_F(HiddenRows, NorIsAShortWordOfTheUsersOwnTakenForLoop) {
    const auto mistakes_with = [&](const std::string& heading) {
        write("flows.csv", "flow,device,direction,period_ms,deadline_ms,q," + heading + "\nA,PT-1,up,100,100,0.9,x\n");
        return mistakes();
    };
    for (const char* own : {"Room", "Load", "Floor", "Tool", "Loss"}) EXPECT_THAT(mistakes_with(own), ElementsAre());
    for (const char* slip : {"Lop", "Loops", "Lopo", "Looop", "LoopNr"})
        EXPECT_THAT(mistakes_with(slip), ElementsAre(HasSubstr("did you mean \"loop\"")));
}

TEST_F(HiddenRows, LetterCaseDoesNotSplitALoopWhoseNameHasAnAccent) {
    write("flows.csv",
          "flow,device,direction,period_ms,deadline_ms,q,loop\nA,PT-1,up,100,100,0.9,Kühler\nB,PT-1,up,100,100,0.9,"
          "KÜHLER\nC,PT-1,up,100,100,0.9,kühler\n");
    EXPECT_THAT(load_plant(folder).directory.flows,
                testing::AllOf(testing::SizeIs(3), testing::Each(testing::Field(&FlowEntry::loop, "Kühler"))));
}

TEST_F(HiddenRows, TwoFlowsMustDifferInMoreThanTheCaseOfALetterWithAnAccent) {
    write("flows.csv",
          "flow,device,direction,period_ms,deadline_ms,q\nÖl,PT-1,up,100,100,0.9\nöl,PT-1,up,100,100,0.9\n");
    EXPECT_THAT(mistakes(), ElementsAre(HasSubstr("is on line 2 already")));
}

}  // namespace
}  // namespace punctual

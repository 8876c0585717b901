#include "punctual/plant/numbering.hpp"

#include "plant/plant_folder.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/wire/difference.hpp"

namespace punctual {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RunningPlant : public PlantFolder {
public:
    /// Goes through the file, as a restart does, and returns the difference.
    std::vector<std::string> apply(const std::string& devices, const std::string& flows) {
        write("devices.csv", "device,role,x_m,y_m,hardware\nGW,gateway,0,0\n" + devices);
        write("flows.csv", "flow,device,direction,period_ms,deadline_ms,q,loop,min,max\n" + flows);
        const Numbering previous = load_numbering(folder / "numbering.json");
        const Numbering next = renumber(load_plant(folder).directory, previous);
        write("numbering.json", to_text(next));
        EXPECT_EQ(load_numbering(folder / "numbering.json"), next);
        now = next.directory;
        std::vector<std::string> lines;
        for (const Difference& difference : differences(previous.directory, now)) lines.push_back(to_text(difference));
        return lines;
    }

    /// As when the state folder has gone back to `backup`, and `apply` then hears of the directory in force.
    void restore(const Numbering& backup) { write("numbering.json", to_text(catch_up(backup, now))); }
    [[nodiscard]] Numbering back_up() const { return load_numbering(folder / "numbering.json"); }

    Directory now;
};

TEST_F(RunningPlant, StartsWithTheNumbersOfItsFiles) {
    const Directory loaded = load_plant(folder).directory;
    EXPECT_EQ(renumber(loaded, {}).directory, loaded);
}

TEST_F(RunningPlant, IsUnchangedBySortingItsRows) {
    apply("A,sensor,1,1\nB,sensor,2,2\n", "a,A,up,100,50,0.9,L1\nb,B,up,100,50,0.9,L2\n");
    const Directory first = now;
    EXPECT_THAT(apply("B,sensor,2,2\nA,sensor,1,1\n", "b,B,up,100,50,0.9,L2\na,A,up,100,50,0.9,L1\n"), IsEmpty());
    EXPECT_EQ(now.version, first.version);
    EXPECT_THAT(now.flows, ElementsAre(first.flows[1], first.flows[0]));
    EXPECT_THAT(now.devices, ElementsAre(first.devices[0], first.devices[2], first.devices[1]));
}

TEST_F(RunningPlant, KeepsARangeWithItsFlow) {
    apply("A,sensor,1,1\n", "a,A,up,100,50,0.9\nb,A,up,100,50,0.9\n");
    const std::uint64_t version = now.version;
    EXPECT_THAT(apply("A,sensor,1,1\n", "b,A,up,100,50,0.9,,,0.1\na,A,up,100,50,0.9\n"),
                ElementsAre("~ flow b: max (none) -> 0.1"));
    EXPECT_EQ(now.version, version + 1);
    EXPECT_THAT(now.ranges, ElementsAre(FlowRange{FlowId{1}, {.max = 0.1F}}));
}

TEST_F(RunningPlant, ReadsANumberingFromBeforeRanges) {
    const Numbering numbering = renumber(load_plant(folder).directory, {});
    std::string old = boost::erase_first_copy(to_text(numbering), R"("ranges":[],)");
    boost::replace_all(old, R"("count")", R"("returns")");
    boost::replace_first(old, R"("format":5)", R"("format":2)");
    ASSERT_THAT(old, testing::Not(HasSubstr("ranges")));
    EXPECT_EQ(parse_numbering(old, "old"), numbering);
}

TEST_F(RunningPlant, KeepsTheKeysOfANumberingOfFormat2) {
    apply("A,sensor,1,1,5\n", "");
    std::string old =
        boost::replace_first_copy(to_text(back_up()), R"("count":5,"listed":5)", R"("listed":3,"returns":2)");
    boost::replace_all(old, R"("count")", R"("returns")");
    write("numbering.json", boost::replace_first_copy(old, R"("format":5)", R"("format":2)"));
    const Directory before = now;
    EXPECT_THAT(apply("A,sensor,1,1,3\n", ""), IsEmpty());
    EXPECT_EQ(now.devices, before.devices);
    EXPECT_EQ(now.version, before.version);
    EXPECT_THAT(name_in_key(now, now.devices[1]), IsEmpty());
}

TEST_F(RunningPlant, NeverGivesARetiredNumberToAnotherName) {
    apply("A,sensor,1,1\nB,sensor,2,2\n", "a,A,up,100,50,0.9,L1\nb,B,up,100,50,0.9,L2\n");
    EXPECT_THAT(apply("A,sensor,1,1\n", "a,A,up,100,40,0.99,L1\n"),
                ElementsAre("- device B", "- flow b", "~ flow a: deadline_ms 50 -> 40, q 0.9 -> 0.99"));
    EXPECT_THAT(apply("C,sensor,3,3\nA,sensor,1,1\n", "c,C,up,100,50,0.9,L3\na,A,up,100,40,0.99,L1\n"),
                ElementsAre("+ device C: role sensor, hardware 0", HasSubstr("+ flow c: device C, direction up")));
    EXPECT_EQ(now.version, 3);
    EXPECT_EQ(now.flows[0].spec.device, Address{3});
    EXPECT_EQ(now.flows[0].spec.id, FlowId{2});
    EXPECT_EQ(now.flows[0].spec.loop, 3);
}

TEST(Lineage, TakesOnlyAListedOrANewerAddressForAGateway) {
    Directory lists;
    lists.devices = {{.address = Address{0}, .role = Role::gateway}, {.address = Address{2}, .role = Role::sensor}};
    lists.past.devices = {{.address = Address{3}}};
    lists.past.departures = {{.address = Address{4}}};
    for (std::uint16_t address = 0; address < 7; ++address)
        EXPECT_EQ(may_be_a_gateway(lists, Address{address}, 0), address == 0 || address > 4) << address;
}

TEST(Lineage, TakesARemovedGatewayOnlyIfItHasReturnedAsOftenAsItWent) {
    Directory lists;
    lists.past.departures = {{.address = Address{4}, .count = 2}};
    for (std::uint32_t returns = 0; returns < 4; ++returns)
        EXPECT_EQ(may_be_a_gateway(lists, Address{4}, returns), returns >= 2) << returns;
}

TEST_F(RunningPlant, NeverBringsBackARevokedKey) {
    apply("A,sensor,1,1\n", "");
    EXPECT_THAT(apply("A,sensor,1,1,1\n", ""), ElementsAre("~ device A: hardware 0 -> 1"));
    EXPECT_THAT(apply("A,sensor,1,1\n", ""), IsEmpty());
    apply("", "");
    apply("A,sensor,1,1,1\n", "");
    EXPECT_EQ(now.devices[1], (DeviceEntry{"A", Address{1}, Role::sensor, 2}));
    EXPECT_THAT(apply("A,sensor,1,1,2\n", ""), ElementsAre("~ device A: hardware 2 -> 3"));
}

TEST_F(RunningPlant, HasANewKeyWheneverTheColumnGoesUp) {
    apply("A,sensor,1,1,11\n", "");
    EXPECT_THAT(apply("A,sensor,1,1,1\n", ""), IsEmpty());
    EXPECT_THAT(apply("A,sensor,1,1,2\n", ""), ElementsAre("~ device A: hardware 11 -> 12"));
    EXPECT_THAT(apply("A,sensor,1,1,2\n", ""), IsEmpty());
}

TEST_F(RunningPlant, LearnsAllThatABackupLacksFromTheDirectory) {
    apply("A,sensor,1,1\n", "a,A,up,100,50,0.9\n");
    const Numbering backup = back_up();
    apply("B,sensor,2,2,3\n", "b,B,up,100,50,0.9\n");
    apply("A,sensor,1,1\nC,sensor,3,3\n", "c,C,up,100,50,0.9,L\n");
    EXPECT_EQ(catch_up(backup, now), back_up());
    EXPECT_EQ(catch_up(back_up(), now), back_up());
}

/// Gateways of 0.1.0 have kept nothing of the devices and flows that were removed after the backup.
class UpgradedPlant : public RunningPlant {
public:
    UpgradedPlant() {
        apply("A,sensor,1,1\n", "");
        backup = back_up();
        apply("A,sensor,1,1,7\n", "b,A,up,100,50,0.9\n");
        apply("", "");
        now.past = {};
    }
    Numbering backup;
};

TEST_F(UpgradedPlant, GivesItsPastToTheGatewaysInOneNewVersion) {
    const Numbering next = catch_up(back_up(), now);
    EXPECT_EQ(next.directory.version, now.version + 1);
    EXPECT_EQ(catch_up(next, next.directory), next);
    EXPECT_EQ(catch_up(backup, next.directory), next);
}

TEST_F(UpgradedPlant, GivesADeviceThatNobodyRemembersAKeyThatItCannotHaveHad) {
    restore(backup);
    apply("A,sensor,1,1\n", "");
    EXPECT_GT(now.devices.at(1).hardware, 1e9);
}

TEST_F(UpgradedPlant, GivesNoFlowTheNumberOfOneThatOnlyTheStoresRemember) {
    const std::uint16_t used = back_up().flows.at("b");
    write("numbering.json", to_text(catch_up(catch_up(backup, now, used + 1U), now)));
    apply("C,sensor,1,1\n", "c,C,up,100,50,0.9\n");
    EXPECT_EQ(now.flows.at(0).spec.id, static_cast<FlowId>(used + 1));
}

TEST_F(RunningPlant, TakesBackTheNumbersThatABackupGaveOutAgain) {
    apply("", "");
    const Numbering backup = back_up();
    apply("B,sensor,2,2\n", "b,B,up,100,50,0.9\n");
    const Directory running = now;
    write("numbering.json", to_text(backup));
    const std::string devices = "A,sensor,1,1\nB,sensor,2,2\n";
    const std::string flows = "a,A,up,100,50,0.9\nb,B,up,100,50,0.9\n";
    apply(devices, flows);
    EXPECT_THAT(clash(running, now), HasSubstr(R"("A" has the number of "B")"));
    now = running;
    restore(back_up());
    EXPECT_THAT(apply(devices, flows), ElementsAre(HasSubstr("+ device A"), HasSubstr("+ flow a")));
    EXPECT_THAT(clash(running, now), IsEmpty());
    EXPECT_GT(now.version, running.version);
}

TEST_F(RunningPlant, GivesOtherListsAHigherVersionThanThatInForce) {
    apply("A,sensor,1,1\n", "a,A,up,100,50,0.9\n");
    now.flows[0].spec.q = 0.8;
    EXPECT_EQ(catch_up(back_up(), now).directory.version, now.version + 1);
}

TEST_F(RunningPlant, KeepsClearOfNumbersThatAControllerChose) {
    apply("A,sensor,1,1\n", "a,A,up,100,50,0.9\n");
    ++now.version;
    now.flows.push_back(now.flows[0]);
    now.flows[1].name = "own";
    now.flows[1].spec.id = FlowId{5};
    const Directory running = now;
    restore(back_up());
    apply("A,sensor,1,1\n", "a,A,up,100,50,0.9\nb,A,up,100,50,0.9\n");
    EXPECT_EQ(now.flows[1].spec.id, FlowId{6});
    EXPECT_THAT(clash(running, now), IsEmpty());
}

TEST_F(RunningPlant, NeverGivesAFlowAnotherSender) {
    const std::string devices = "A,sensor,1,1\nB,sensor,2,2\n";
    const auto refusal = [&](const std::string& flows) { return mistakes_of([&] { apply(devices, flows); }); };
    apply(devices, "a,A,up,100,50,0.9\nb,B,up,100,50,0.9\n");
    EXPECT_THAT(refusal("a,B,up,100,50,0.9\nb,B,down,100,50,0.9\n"),
                ElementsAre(HasSubstr("\"a\" has run with another"), HasSubstr("\"b\" has run with another")));
    apply(devices, "");
    EXPECT_THAT(refusal("A,B,up,100,50,0.9\n"), ElementsAre(HasSubstr("\"A\" has run with another")));
    EXPECT_THAT(refusal("a,A,up,100,50,0.9\n"), IsEmpty());
}

TEST_F(RunningPlant, RefusesANameWhenTheNumbersAreUsedUp) {
    Numbering full;
    for (std::size_t i = 0; i < limits::names_ever; ++i) full.flows[std::to_string(i)] = static_cast<std::uint16_t>(i);
    EXPECT_THAT(mistakes_of([&] { renumber(load_plant(folder).directory, full); }),
                ElementsAre(HasSubstr("\"PT-1.PV\" cannot be added")));
}

TEST_F(RunningPlant, RefusesADamagedOrNewerNumbering) {
    Numbering numbering = renumber(load_plant(folder).directory, {});
    const std::string text = to_text(numbering);
    const auto refusal = [&](const std::string& file) { return mistakes_of([&] { parse_numbering(file, "n"); }); };
    EXPECT_THAT(refusal(text.substr(0, text.size() / 2)), ElementsAre(HasSubstr("damaged")));
    EXPECT_THAT(refusal(boost::replace_first_copy(text, "\"format\":5", "\"format\":6")),
                ElementsAre(HasSubstr("has format 6")));
    numbering.addresses.erase("gw-2");
    EXPECT_THAT(refusal(to_text(numbering)), ElementsAre(HasSubstr("a number is missing")));
}

}  // namespace
}  // namespace punctual

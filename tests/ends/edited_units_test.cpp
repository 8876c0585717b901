// The lists' units are edited, and the device's file does not keep step.
#include <gmock/gmock.h>

#include "ends/rig.hpp"
#include "punctual/core/fillings.hpp"
#include "punctual/core/valve_verdict.hpp"
#include "punctual/mesh/ends/grant_issuer.hpp"
#include "punctual/values/revisions.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

class EditedUnits : public testing::Test, protected Rig {
protected:
    EditedUnits() {
        open(sensor_flow);
        open(valve_flow);
        run_for(5s);
    }

    static Meaning in(const std::string& units) { return meaning_of(std::array{Variable{.units = units}}); }

    /// As the releases did that let a flow's units change.
    void edit(std::initializer_list<const char*> edits) {
        for (const char* units : edits) {
            lists.instruments.listed.clear();
            for (const FlowSpec& flow : {sensor_flow, valve_flow}) {
                lists.instruments.add({flow.id, {{.units = units}}});
                lists.instruments.add_revisions({{flow.id, {}, flow.payload_bytes, {{.units = units}}}});
            }
            root->set_directory(lists);
        }
    }
    void copy_file() { meaning_at_device = original_meaning(lists.instruments, valve_flow.id); }

    /// Sends a reading, and returns the label with which it arrives.
    std::optional<Label> read() {
        gateway.arrivals.clear();
        device->send(now, sensor_flow.id, numbered(1));
        return arrived();
    }
    /// Sends a command, and returns the label of its receipt.
    std::optional<Label> confirm() {
        gateway.arrivals.clear();
        command(valve_flow, ++serial);
        return arrived();
    }
    std::optional<Label> arrived() {
        run_for(1s);
        return gateway.arrivals.empty() ? std::nullopt : std::optional(gateway.arrivals.back().payload.label);
    }
    std::optional<Verdict> valves_verdict() {
        std::erase_if(gateway.proofs, [](const Proof& proof) { return proof.flow != valve_flow.id; });
        const Proof& last = gateway.proofs.at(gateway.proofs.size() - 1);
        return last.path ? last.path->verdict : last.verdict;
    }

    Directory lists = directory_of({sensor_flow, valve_flow});
    Serial serial = 100;
};

TEST_F(EditedUnits, FillingInABlankStopsNeitherValveNorSensorWithEitherFile) {
    edit({"", "%"});
    for (int file = 0; file < 2; ++file) {
        EXPECT_EQ(read(), Label{in("%")});
        EXPECT_EQ(confirm(), Label{in("%")});
        copy_file();
    }
}

TEST_F(EditedUnits, AChangeAfterTheFillingIsNotTakenForTheBlank) {
    edit({"", "bar", "kPa"});
    EXPECT_EQ(read(), (Label{.meaning = Meaning::bare_float, .outdated = true}));
    EXPECT_FALSE(confirm());
    EXPECT_THAT(commands, testing::IsEmpty());
}

TEST_F(EditedUnits, AValveSaysThatItCannotReadItsCommandsUntilItHasItsFile) {
    edit({"bar"});
    copy_file();
    edit({"kPa"});
    EXPECT_FALSE(confirm());
    run_for(30s);
    EXPECT_EQ(valves_verdict(), commands_unreadable);
    copy_file();
    EXPECT_TRUE(confirm());
    EXPECT_EQ(valves_verdict(), Verdict::fits);
}

TEST_F(EditedUnits, AValveStopsSayingSoAMinuteAfterItsLastCommand) {
    edit({"bar"});
    ASSERT_FALSE(confirm());
    run_for(62s);
    EXPECT_EQ(valves_verdict(), Verdict::fits);
}

TEST_F(EditedUnits, ASensorGivesFaultsHoweverManyEditsItsFileIsBehind) {
    edit({"bar"});
    copy_file();
    const Label fault{.meaning = in("bar"), .outdated = true};
    for (const char* units : {"barg", "bar g", "bar(g)", "kPa", "psi", "Pa"}) {
        edit({units});
        EXPECT_EQ(read(), fault) << units;
    }
}

TEST_F(EditedUnits, KnownIssueAGatewayThatHasJustStartedDropsTheReadingsOfAVeryOldFileUntilAReport) {
    edit({"bar"});
    copy_file();
    edit({"barg", "kPa", "psi", "Pa"});
    ASSERT_TRUE(read());
    restart_gateway();
    root->set_directory(lists);
    root->learn_serial(sensor_flow.id, gateway.arrivals.back().serial);
    const bool handed_on = read().has_value();
    run_for(grant_answer_wait + 1s);
    EXPECT_EQ(read(), (Label{.meaning = in("bar"), .outdated = true}));
    expect_known_issue(handed_on, {.right = true, .at_worst = false});
}

TEST_F(EditedUnits, AReadingInUnitsThatTheListsHaveNeverHadIsAFault) {
    edit({"bar"});
    for (const char* units : {"psi", ""}) {
        meaning_at_device = in(units);
        device->open(now, sensor_flow);
        run_for(1s);
        EXPECT_EQ(read(), (Label{.meaning = in(units), .outdated = true}));
    }
}

TEST_F(EditedUnits, AUsualRespellingStopsNeitherValveNorSensorWithEitherFile) {
    edit({"%"});
    copy_file();
    for (const char* units : {"pct", "percent", "%"}) {
        edit({units});
        for (int file = 0; file < 2; ++file) {
            EXPECT_EQ(read(), Label{in(units)});
            EXPECT_EQ(confirm(), Label{in(units)});
            copy_file();
        }
    }
}

TEST_F(EditedUnits, ARespellingOnTheOperatorsWordStopsNeitherValveNorSensorWithEitherFile) {
    edit({"%"});
    copy_file();
    Directory next = lists;
    for (Instrument& row : next.instruments.listed) row.variables.front().units = "% open";
    ASSERT_THAT(revise_formats(next, lists, {}, {"%=% open"}), testing::IsEmpty());
    root->set_directory(lists = next);
    for (int file = 0; file < 2; ++file) {
        EXPECT_EQ(read(), Label{in("% open")});
        EXPECT_EQ(confirm(), Label{in("% open")});
        copy_file();
    }
}

}  // namespace
}  // namespace punctual::mesh

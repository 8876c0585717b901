#include "punctual/values/revisions.hpp"

#include <gmock/gmock.h>

#include "punctual/core/fillings.hpp"
#include "punctual/core/lineage.hpp"

namespace punctual {
namespace {

using enum ValueType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr UtcTime day(int count) { return UtcTime{count * 24h}; }

class Revisions : public testing::Test {
protected:
    /// Puts the change in force, unless it has mistakes.
    std::vector<std::string> change(int on_day, std::uint8_t bytes, const std::vector<Variable>& variables,
                                    const SameUnits& same = {}) {
        Directory next{.flows = {{"XV", "", {.payload_bytes = bytes}}}};
        next.instruments.add({.variables = variables});
        auto mistakes = revise_formats(next, lists, day(on_day), same);
        if (mistakes.empty()) lists = next;
        return mistakes;
    }

    /// Puts the change in force as the releases did that let a flow's units change.
    void change_earlier(int on_day, std::uint8_t bytes, const std::vector<Variable>& variables) {
        Directory next{.flows = {{"XV", "", {.payload_bytes = bytes}}}};
        next.instruments.add({.variables = variables});
        revise_formats(next, lists, day(on_day));
        lists = next;
    }

    [[nodiscard]] PayloadFormat present() const { return format_of(lists, {}); }

    [[nodiscard]] std::string stored(const Payload& payload) const {
        const auto [format, values, is_certain] = PastFormats(lists, {}).unpack(payload);
        return format.text(values.numbers) + (values.fault.empty() ? "" : ": " + values.fault);
    }
    /// As release 0.3.0 stored it.
    [[nodiscard]] Payload unlabelled(double number) const { return {present().pack({number}), Label{}}; }

    Directory lists{.flows = {{"XV"}}};
};

TEST_F(Revisions, ARowThatStaysAsItIsAddsNone) {
    change(10, 5, {{}});
    EXPECT_EQ(lists.instruments, Instruments{});
    change(20, 4, {{.type = boolean}});
    const Directory before = lists;
    change(30, 4, {{.type = boolean}});
    EXPECT_EQ(lists, before);
}

TEST_F(Revisions, StoredRowsKeepTheTypesAndUnitsThatTheyHad) {
    const Payload half = present().pack({0.5});
    change(10, 5, {{.units = "bar"}});
    const Payload in_bar = present().pack({0.5});
    change_earlier(5, 5, {{.units = "psi"}});
    const Payload in_psi = present().pack({0.5});
    change_earlier(30, 4, {{.type = boolean}});
    EXPECT_EQ(stored(half), "0.5");
    EXPECT_EQ(stored(in_bar), "0.5 bar");
    EXPECT_EQ(stored(in_psi), "0.5 psi");
    EXPECT_EQ(stored(present().pack({1})), "true");
}

TEST_F(Revisions, ARowOfValuesThatTheListsDoNotKnowIsAFault) {
    EXPECT_THAT(stored(PayloadFormat({}, {.variables = {{.units = "bar"}}}).pack({1})), testing::StartsWith(": "));
}

TEST_F(Revisions, RowsOfAnEarlierReleaseKeepTheUnitsAndLimitsThatTheyHadAtTheUpgrade) {
    lists = {};
    change(10, 5, {{.units = "bar"}});
    lists.ranges = {{{}, {0, 10}}};
    const std::array rows{unlabelled(5), unlabelled(20)};
    for (const char* units : {"bar", "kPa", "psi"}) {
        change_earlier(5, 5, {{.units = units}});
        EXPECT_EQ(stored(rows[0]), "5 bar");
        EXPECT_EQ(stored(rows[1]), "20 bar: 20 is over its max of 10");
    }
    EXPECT_EQ(stored({0x3f, 0, 0, 0}), "0.5") << "from a release that kept no revisions";
}

TEST_F(Revisions, RowsOfAnEarlierReleaseUnderWhichTheUnitsChangedSayThatTheirsAreNotKnown) {
    lists = {};
    change(10, 5, {{.units = "bar"}});
    change_earlier(20, 5, {{.units = "kPa"}});
    lists.unlabelled.clear();
    EXPECT_EQ(stored(unlabelled(5)),
              "5: an earlier release stored it without saying whether it is float[bar] or float[kPa]");
}

TEST_F(Revisions, RowsOfAnEarlierReleaseUnderWhichBlankUnitsWereFilledInAreSound) {
    for (const char* units : {"bar", ""}) {
        change_earlier(10, 5, {{.units = units}});
        lists.unlabelled.clear();
        EXPECT_EQ(stored(unlabelled(5)), "5 bar");
    }
}

TEST_F(Revisions, OnlyTheFirstUnitsThatFillABlankKeepItsMeaning) {
    const auto keeps_it = [&](const char* units) {
        change_earlier(10, 5, {{.units = units}});
        return original_meaning(lists.instruments, {}) == Meaning::bare_float;
    };
    EXPECT_TRUE(keeps_it("bar"));
    EXPECT_FALSE(keeps_it("kPa"));
    EXPECT_TRUE(keeps_it(""));
    EXPECT_FALSE(keeps_it("psi"));
    EXPECT_TRUE(keeps_it("bar"));
}

TEST_F(Revisions, AProgramMayKeepItsFormatWhileBlanksAreFilledInOneByOne) {
    change(10, 9, {{"a"}, {"b"}});
    const Label packed = present().label();
    const auto sent = [&] { return label_to_send(packed, present().label(), lists.instruments, {}); };
    change(20, 9, {{"a", float32, "bar"}, {"b"}});
    change(30, 9, {{"a", float32, "bar"}, {"b", float32, "K"}});
    EXPECT_EQ(sent(), present().label());
    change_earlier(40, 9, {{"a", float32, "kPa"}, {"b", float32, "K"}});
    EXPECT_TRUE(sent().outdated);
}

TEST_F(Revisions, ALastValueOutlastsTheFillingInOfItsUnitsButNoChangeOfThem) {
    const Payload last = present().pack({5});
    change(10, 5, {{.units = "bar"}});
    EXPECT_THAT(present().unpack(last).numbers, ElementsAre(5));
    change_earlier(20, 5, {{.units = "kPa"}});
    EXPECT_THAT(present().unpack(last).numbers, IsEmpty());
}

TEST_F(Revisions, AFlowKeepsItsUnits) {
    lists = {};
    change(10, 5, {{.units = "%"}});
    EXPECT_THAT(change(20, 5, {{.units = "mm"}}), ElementsAre(HasSubstr("has had the units \"%\"")));
    EXPECT_THAT(change(20, 5, {{}}), ElementsAre(HasSubstr("put them back")));
    EXPECT_THAT(change(20, 6, {{"lift", int16, "mm"}}), ElementsAre(HasSubstr("has had the units")));
    EXPECT_THAT(change(20, 5, {{.units = "mm"}}, {"%=% open", "mm=%"}), ElementsAre(HasSubstr("\"%=mm\"")));
    EXPECT_THAT(change(20, 5, {{.units = "percent"}}), IsEmpty());
}

TEST_F(Revisions, AFlowGetsNoOtherUnitsByWayOfABlankOrARemoval) {
    change(10, 9, {{"a", float32, "bar"}, {"b", float32, "K"}});
    ASSERT_THAT(change(20, 5, {{"a"}}), IsEmpty());
    EXPECT_THAT(change(30, 5, {{"a", float32, "psi"}}), ElementsAre(HasSubstr("\"bar\"")));
    EXPECT_THAT(change(30, 9, {{"a"}, {"c", float32, "kg"}}), ElementsAre(HasSubstr("\"K\"")));
    Directory without;
    inherit(without, lists);
    lists = without;
    EXPECT_THAT(change(40, 5, {{"a", float32, "psi"}}), ElementsAre(HasSubstr("\"bar\"")));
}

TEST_F(Revisions, AFlowKeepsTheLastUnitsThatAnEarlierReleaseGaveIt) {
    for (const char* units : {"bar", "kPa"}) change_earlier(10, 5, {{.units = units}});
    EXPECT_THAT(change(20, 5, {{.units = "kPa"}}), IsEmpty());
    EXPECT_THAT(change(20, 5, {{.units = "bar"}}), ElementsAre(HasSubstr("\"kPa\"")));
}

TEST_F(Revisions, ARespellingKeepsTheMeaningAndMayBeTakenBack) {
    lists = {};
    change(10, 5, {{.units = "%"}});
    const Payload first = present().pack({5});
    const auto respell = [&](const char* units, const SameUnits& same) {
        ASSERT_THAT(change(20, 5, {{.units = units}}, same), IsEmpty()) << units;
        EXPECT_EQ(original_meaning(lists.instruments, {}), first.label.meaning) << units;
        EXPECT_THAT(present().unpack(first).numbers, ElementsAre(5));
        EXPECT_EQ(label_to_send(first.label, present().label(), lists.instruments, {}), present().label());
        EXPECT_EQ(stored(first), "5 %");
    };
    respell("% open", {"%=% open"});
    EXPECT_EQ(stored(present().pack({6})), "6 % open");
    respell("%", {});
    respell("% open", {});
    respell("", {"% open="});
    respell("% lift", {"% open=% lift"});
}

TEST_F(Revisions, ARespellingHidesNoOtherChange) {
    change(10, 9, {{"a", float32, "%"}, {"b"}});
    const Payload old = present().pack({1, 2});
    ASSERT_THAT(change(20, 9, {{"a", float32, "% open"}, {"c"}}, {"%=% open"}), IsEmpty());
    EXPECT_THAT(present().unpack(old).numbers, IsEmpty());
}

TEST(Meanings, StayWhatStoredRowsHold) {
    const auto of = [](const std::vector<Variable>& variables) { return number(meaning_of(variables)); };
    EXPECT_EQ(of({{"Value"}}), 1);
    EXPECT_EQ(of({{"Speed", int32, "rpm"}, {"run", boolean}}), 1067421884U);
    EXPECT_NE(of({{.units = "mW"}}), of({{.units = "MW"}}));
}

TEST_F(Revisions, ADeviceWithItsOldFileIsReadOnlyIfItsLayoutHolds) {
    const Payload half = present().pack({0.5});
    change(10, 8, {{}});
    EXPECT_THAT(present().unpack(half).numbers, ElementsAre(0.5));
    change(20, 6, {{.type = int32}});
    EXPECT_THAT(present().unpack(half).numbers, IsEmpty());
    EXPECT_THAT(present().unpack(half).fault, HasSubstr("give the device its new file"));
}

TEST_F(Revisions, NoSizeGetsASecondLayout) {
    EXPECT_THAT(change(10, 5, {{.type = int32}}), ElementsAre(HasSubstr("set its payload_bytes to 6")));
    EXPECT_THAT(change(10, 9, {{"a"}, {"b"}}), IsEmpty());
    EXPECT_THAT(change(20, 9, {{"b"}, {"a"}}), ElementsAre(HasSubstr("\"a:float b:float\" in 9 bytes")));
    EXPECT_THAT(change(20, 9, {{"B"}, {"A"}}), ElementsAre(HasSubstr("in 9 bytes")));
    EXPECT_THAT(change(20, 9, {{"a"}, {"c"}}), IsEmpty());
    EXPECT_THAT(change(30, 5, {{}}), IsEmpty());
}

TEST_F(Revisions, OutlastAFlowsRemoval) {
    change(10, 4, {{.type = boolean}});
    Directory without;
    inherit(without, lists);
    lists = without;
    EXPECT_THAT(change(20, 4, {{.type = int16}}), ElementsAre(HasSubstr("set its payload_bytes to 6")));
}

TEST_F(Revisions, KeepARemovedFloatsUnusualSize) {
    lists.flows[0].spec.payload_bytes = 4;
    Directory without;
    revise_formats(without, lists, day(10));
    lists = without;
    EXPECT_THAT(change(10, 4, {{.type = boolean}}), ElementsAre(HasSubstr("\"float\" in 4 bytes")));
}

TEST_F(Revisions, AValueKeepsItsPlaceAndSoItsRegisters) {
    change(10, 9, {{"flow"}, {"pressure"}});
    EXPECT_THAT(change(20, 13, {{"flow"}, {"temp"}, {"pressure"}}),
                ElementsAre(HasSubstr("\"pressure\" in another place")));
    EXPECT_THAT(change(20, 6, {{"Pressure"}}), ElementsAre(HasSubstr("in another place")));
    EXPECT_THAT(change(20, 6, {{"flow"}}), IsEmpty());
    EXPECT_THAT(change(30, 13, {{"flow"}, {"temp"}, {"pressure"}}), ElementsAre(HasSubstr("in another place")));
    EXPECT_THAT(change(30, 13, {{"flow"}, {"pressure"}, {"temp"}}), IsEmpty());
}

}  // namespace
}  // namespace punctual

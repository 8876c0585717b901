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
    std::vector<std::string> change(int on_day, std::uint8_t bytes, const std::vector<Variable>& variables) {
        Directory next{.flows = {{"XV", "", {.payload_bytes = bytes}}}};
        next.instruments.add({.variables = variables});
        auto mistakes = revise_formats(next, lists, day(on_day));
        if (mistakes.empty()) lists = next;
        return mistakes;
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
    change(5, 5, {{.units = "psi"}});
    const Payload in_psi = present().pack({0.5});
    change(30, 4, {{.type = boolean}});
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
        change(5, 5, {{.units = units}});
        EXPECT_EQ(stored(rows[0]), "5 bar");
        EXPECT_EQ(stored(rows[1]), "20 bar: 20 is over its max of 10");
    }
    EXPECT_EQ(stored({0x3f, 0, 0, 0}), "0.5") << "from a release that kept no revisions";
}

TEST_F(Revisions, RowsOfAnEarlierReleaseUnderWhichTheUnitsChangedSayThatTheirsAreNotKnown) {
    lists = {};
    change(10, 5, {{.units = "bar"}});
    change(20, 5, {{.units = "kPa"}});
    lists.unlabelled.clear();
    EXPECT_EQ(stored(unlabelled(5)),
              "5: an earlier release stored it without saying whether it is float[bar] or float[kPa]");
}

TEST_F(Revisions, RowsOfAnEarlierReleaseUnderWhichBlankUnitsWereFilledInAreSound) {
    for (const char* units : {"bar", ""}) {
        change(10, 5, {{.units = units}});
        lists.unlabelled.clear();
        EXPECT_EQ(stored(unlabelled(5)), "5 bar");
    }
}

TEST_F(Revisions, OnlyTheFirstUnitsThatFillABlankKeepItsMeaning) {
    const auto keeps_it = [&](const char* units) {
        change(10, 5, {{.units = units}});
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
    change(40, 9, {{"a", float32, "kPa"}, {"b", float32, "K"}});
    EXPECT_TRUE(sent().outdated);
}

TEST_F(Revisions, ALastValueOutlastsTheFillingInOfItsUnitsButNoChangeOfThem) {
    const Payload last = present().pack({5});
    change(10, 5, {{.units = "bar"}});
    EXPECT_THAT(present().unpack(last).numbers, ElementsAre(5));
    change(20, 5, {{.units = "kPa"}});
    EXPECT_THAT(present().unpack(last).numbers, IsEmpty());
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

#include "punctual/values/revisions.hpp"

#include <gmock/gmock.h>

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

    [[nodiscard]] std::string stored(int on_day, const Payload& payload) const {
        const PayloadFormat format = PastFormats(present(), lists.instruments).at(day(on_day), payload.size());
        return format.text(format.unpack(payload).numbers);
    }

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
    change(20, 5, {{.units = "psi"}});
    change(30, 4, {{.type = boolean}});
    EXPECT_EQ(stored(5, half), "0.5");
    EXPECT_EQ(stored(15, half), "0.5 bar");
    EXPECT_EQ(stored(25, half), "0.5 psi");
    EXPECT_EQ(stored(35, present().pack({1})), "true");
    EXPECT_EQ(stored(35, half), "0.5 psi") << "from a device that still has its old file";
    EXPECT_EQ(stored(1, {0x3f, 0, 0, 0}), "0.5") << "from a release that kept no revisions";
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

}  // namespace
}  // namespace punctual

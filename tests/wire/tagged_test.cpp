#include <gtest/gtest.h>

#include "punctual/wire/administration.hpp"
#include "punctual/wire/checkpoint_digest.hpp"
#include "support/later_release.hpp"

namespace punctual {
namespace {

template <class T>
void expect_round_trip(const T& value) {
    EXPECT_EQ(tagged::decode<Wrapped<T>>(tagged::encoded(Wrapped<T>{value})).value().value, value);
}

template <class To, class From>
std::optional<To> read_as(const From& value) {
    const auto read = tagged::decode<Wrapped<To>>(tagged::encoded(Wrapped<From>{value}));
    return read ? std::optional(read->value) : std::nullopt;
}

Directory small_directory() { return {7, {{"GW-1", Address{1}, Role::gateway}}, {{"PT-1.PV", "loop", {.q = 0.99}}}}; }

TEST(Tagged, TheBytesAreThoseOfTheManual) {
    Buffer bytes;
    encode_message<wire::ToPeer>(bytes, wire::DirectoryStamp{3, 300});
    EXPECT_EQ(bytes, (Buffer{7, 0x4a, 5, 0x08, 3, 0x10, 0xac, 0x02}));
}

TEST(Tagged, ExtremeValuesComeBack) {
    expect_round_trip(std::numeric_limits<std::uint64_t>::max());
    expect_round_trip(std::numeric_limits<std::int64_t>::min());
    expect_round_trip(std::int8_t{-128});
    expect_round_trip(Instant{Duration{-codec::max_ticks}});
    expect_round_trip(0.95);
    expect_round_trip(Payload(max_payload_bytes, 7));
    expect_round_trip(std::array<std::uint8_t, 3>{0, 1, 0});
    EXPECT_EQ(read_as<Duration>(Duration::max()), Duration{codec::max_ticks});
}

TEST(Tagged, ZerosAndEmptyThingsKeepTheirPlaces) {
    expect_round_trip(std::optional(0U));
    expect_round_trip(std::optional(wire::TimeSpan{}));
    expect_round_trip(std::optional(std::vector<int>{}));
    expect_round_trip(std::vector<wire::TimeSpan>(2));
    expect_round_trip(std::vector<std::vector<int>>{{}, {0, -1}, {}});
    expect_round_trip(std::vector<std::optional<std::string>>{std::nullopt, "", std::string("a\0b", 3)});
    expect_round_trip(std::variant<int, wire::TimeSpan>{wire::TimeSpan{}});
}

TEST(Tagged, AnAbsentFieldIsZeroWhateverItsInitialiser) {
    expect_round_trip(wire::Custody{.whole = false});
    expect_round_trip(std::vector{wire::Custody{.whole = false}});
    expect_round_trip(std::optional(wire::Custody{.whole = false}));
}

TEST(Tagged, FieldsMayComeInAnyOrder) {
    EXPECT_EQ(tagged::decode<wire::DirectoryStamp>(Buffer{0x10, 2, 0x78, 9, 0x08, 1}), (wire::DirectoryStamp{1, 2}));
}

TEST(Tagged, TwoReleasesReadEachOthersFields) {
    using Stamp = wire::DirectoryStamp;
    const std::vector<Later<Stamp>> later{{{1, 2}}, {{3, 4}}};
    EXPECT_EQ(read_as<std::vector<Stamp>>(later), (std::vector<Stamp>{{1, 2}, {3, 4}}));
    const Later<Stamp> read = read_as<Later<Stamp>>(Stamp{1, 2}).value();
    EXPECT_EQ(read.known, (Stamp{1, 2}));
    EXPECT_EQ(read.added, "");
}

TEST(Tagged, AnUnknownEnumValueIsReadAsACautiousOneOrNotAtAll) {
    EXPECT_EQ(read_as<Verdict>(99U), Verdict::path_too_slow);
    EXPECT_EQ(read_as<FlowState>(99U), FlowState::pending);
    EXPECT_EQ(read_as<wire::DiskHealth>(99U), wire::DiskHealth::slow);
    EXPECT_EQ(read_as<wire::GoneStore::State>(99U), wire::GoneStore::State::open);
    EXPECT_EQ(read_as<Direction>(2U), std::nullopt);
}

TEST(Tagged, ValuesOutOfRangeOrOfAnotherTypeAreRejected) {
    EXPECT_FALSE(read_as<std::uint16_t>(65536U));
    EXPECT_FALSE(read_as<std::int8_t>(128));
    EXPECT_FALSE(read_as<bool>(2U));
    EXPECT_FALSE(read_as<Instant>(codec::max_ticks + 1));
    EXPECT_FALSE(read_as<Payload>(Buffer(max_payload_bytes + 1)));
    EXPECT_FALSE((read_as<std::array<std::uint8_t, 3>>(Buffer(4))));
    EXPECT_FALSE(read_as<std::string>(1U));
    EXPECT_FALSE(read_as<unsigned>(std::string("1")));
    EXPECT_FALSE(read_as<double>(1U));
}

TEST(Tagged, AListCannotClaimMoreMemoryThanTheLimit) {
    // An empty string takes two bytes on the wire, and 32 in memory.
    EXPECT_TRUE(read_as<std::vector<std::string>>(std::vector<ByteView>(2'000'000)));
    EXPECT_FALSE(read_as<std::vector<std::string>>(std::vector<ByteView>(2'200'000)));
}

TEST(Message, EveryCutOneIsMalformed) {
    Buffer bytes;
    encode_message<wire::ToPeer>(bytes, wire::DirectoryUpdate{small_directory()});
    EXPECT_EQ(std::get<wire::DirectoryUpdate>(decode_message<wire::ToPeer>(bytes).value()).directory,
              small_directory());
    for (std::size_t size = 0; size < bytes.size(); ++size) {
        EXPECT_FALSE(decode_message<wire::ToPeer>(view(bytes).first(size))) << size;
        EXPECT_EQ(why_undecoded<wire::ToPeer>(view(bytes).first(size)), Undecoded::malformed) << size;
    }
    ++bytes[0];
    EXPECT_FALSE(decode_message<wire::ToPeer>(bytes));
}

TEST(Message, LaterListsAreReadByAClientButNotByWhoeverWouldRewriteThem) {
    const Wrapped<Later<Directory>> lists{{small_directory()}};
    const auto read = decode_message<wire::ToController>(in_place_of<wire::ToController, wire::DirectoryUpdate>(lists));
    EXPECT_EQ(std::get<wire::DirectoryUpdate>(read.value()).directory, small_directory());
    const Buffer bytes = in_place_of<wire::ToAdministrator, wire::Lists>(lists);
    EXPECT_FALSE(decode_message<wire::ToAdministrator>(bytes));
    EXPECT_EQ(why_undecoded<wire::ToAdministrator>(bytes), Undecoded::later_contents);
}

TEST(Message, AGatewayDoesNotStoreAnUnknownRoleAsAnother) {
    Directory lists = small_directory();
    lists.devices.push_back({"XT-1", Address{2}, Role{9}});
    Buffer bytes;
    EXPECT_FALSE(decode_message<wire::ToPeer>(encode_message<wire::ToPeer>(bytes, wire::DirectoryUpdate{lists})));
}

TEST(Message, TheDigestOfCheckpointsIsTheSameInEveryRelease) {
    EXPECT_EQ(wire::digest_of({{{FlowId{1}, 2, {3}, 4}}}), 0xe759a8d916b0ba6bU);
}

}  // namespace
}  // namespace punctual

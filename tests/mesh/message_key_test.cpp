#include "punctual/mesh/frame/message_key.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "mesh/fakes.hpp"

namespace punctual::mesh {
namespace {

const MessageKey key(keys_of(device_address).device);

std::uint64_t bits_of(const Payload& payload) { return ByteReader(view(payload)).take_uint(5); }

Message sealed(Kind kind, Serial serial, std::uint64_t value, const MessageKey& with = key) {
    return make_message(kind, kind == Kind::reading ? sensor_flow : valve_flow, serial, numbered(value), start, with);
}

TEST(MessageKeys, HideAPayloadOfAnySizeInAsManyBytes) {
    for (std::size_t size = min_payload_bytes; size <= max_payload_bytes; ++size) {
        const Payload plain(size, 7);
        const Message message = make_message(Kind::reading, sensor_flow, 99, plain, start, key);
        EXPECT_EQ(message.payload.size(), size);
        EXPECT_NE(message.payload, plain);
        const Contents contents = key.open(message, sensor_flow);
        EXPECT_EQ(contents.payload, plain);
        EXPECT_TRUE(contents.is_of(99));
    }
}

TEST(MessageKeys, DoNotShowThatAValueIsSteadyOrThatAReceiptRepeatsItsCommand) {
    const MessageKey replacement(derive_keys(plant_key, device_address, 1).device);
    std::set<std::uint64_t> seen;
    for (Serial serial = 0; serial < 1000; ++serial) {
        for (const Kind kind : {Kind::reading, Kind::command, Kind::receipt}) {
            EXPECT_TRUE(seen.insert(bits_of(sealed(kind, serial, 5).payload)).second);
            EXPECT_TRUE(seen.insert(bits_of(sealed(kind, serial, 5, replacement).payload)).second);
        }
    }
}

TEST(MessageKeys, HideEvenTheTwoBytesOfALoneBareReceiptWhenItsSerialIsUsedTwice) {
    const MessageKey own(derive_keys(plant_key, device_address, 0).device);
    const auto sealed_check = [&](Serial serial, const Payload& check) {
        const Message receipt = make_message(Kind::receipt, valve_flow, serial, check, start, own);
        EXPECT_EQ(own.open(receipt, valve_flow).payload, check);
        return ByteReader(view(receipt.payload)).take_uint(2);
    };
    std::set<std::uint64_t> steady;
    std::set<std::uint64_t> differences;
    for (Serial serial = 0; serial < 1000; ++serial) {
        steady.insert(sealed_check(serial, {1, 2}));
        differences.insert(sealed_check(serial, {1, 2}) ^ sealed_check(serial, {1, 3}));
    }
    // Of 1,000 random numbers of 16 bits, 8 repeat an earlier one.
    EXPECT_GT(steady.size(), 970);
    EXPECT_GT(differences.size(), 970);
}

// Two controllers may draw one term, and a device may lose its boot counter. A keystream would then give the difference
// of two payloads away: here, one bit.
TEST(MessageKeys, GiveNothingAwayWhenASerialIsUsedTwice) {
    constexpr int pairs = 1000;
    int differing = 0;
    for (Serial serial = 0; serial < pairs; ++serial) {
        differing += std::popcount(bits_of(sealed(Kind::command, serial, 4).payload) ^
                                   bits_of(sealed(Kind::command, serial, 5).payload));
    }
    EXPECT_NEAR(differing / double{pairs}, 20, 0.5);
}

TEST(MessageKeys, DoNotLetARelayRaiseACommandsSerialToAnotherWithItsTrace) {
    Message command = sealed(Kind::command, 7, 1);
    command.serial += Contents::traces * serial_block;
    EXPECT_FALSE(key.open(command, valve_flow).is_of(command.serial));
}

}  // namespace
}  // namespace punctual::mesh

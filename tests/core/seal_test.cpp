#include "punctual/radio/seal.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace punctual::seal_test {
namespace {

const CcmKey key(Key{1, 2, 3});
const Seal seal{.stamp_base = Instant{5s}, .nonce = {9, 8, 7}};

Frame sealed_after(Duration wait) {
    Frame frame{.source = Address{1}, .destination = Address{2}, .sequence = 3, .body = FrameBody(20, 0x55)};
    apply_seal(frame, key, seal, seal.stamp_base + wait);
    return frame;
}

TEST(Seal, StampRoundsAgainstTheMessage) { EXPECT_EQ(open_seal(sealed_after(129us), key, seal.nonce), 256us); }

TEST(Seal, WaitTooLongForTheStampIsRejected) { EXPECT_FALSE(open_seal(sealed_after(40ms), key, seal.nonce)); }

TEST(Seal, AnyChangedByteAddressOrNonceIsRejected) {
    const Frame good = sealed_after(1ms);
    for (std::size_t i = 0; i < good.body.size(); ++i) {
        Frame bad = good;
        bad.body[i] ^= 1;
        EXPECT_FALSE(open_seal(bad, key, seal.nonce)) << i;
    }
    Frame redirected = good;
    redirected.destination = Address{7};
    EXPECT_FALSE(open_seal(redirected, key, seal.nonce));
    EXPECT_FALSE(open_seal(good, key, Nonce{}));
}

// The tag was worked out from RFC 3610's formulas, with OpenSSL's AES. The inputs are those of its first example.
TEST(Ccm, MatchesAnIndependentTagOverAssociatedDataAlone) {
    Key example_key{};
    std::iota(example_key.begin(), example_key.end(), 0xc0);
    std::array<std::uint8_t, 31> bytes{};
    std::iota(bytes.begin(), bytes.end(), 0);
    EXPECT_EQ(CcmKey(example_key).tag({0, 0, 0, 3, 2, 1, 0, 0xa0, 0xa1, 0xa2, 0xa3, 0xa4, 0xa5}, bytes), 0xaa9b8376U);
}

TEST(Cmac, MatchesRfc4493ExampleOne) {
    const CmacKey cmac(
        Key{0x2b, 0x7e, 0x15, 0x16, 0x28, 0xae, 0xd2, 0xa6, 0xab, 0xf7, 0x15, 0x88, 0x09, 0xcf, 0x4f, 0x3c});
    EXPECT_EQ(cmac.tag({}), 0x29691dbbU);
}

}  // namespace
}  // namespace punctual::seal_test

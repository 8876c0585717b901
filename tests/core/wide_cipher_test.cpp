#include "punctual/core/wide_cipher.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

namespace punctual {
namespace {

// The ciphertexts are those of Bouncy Castle 1.72's FPEFF1Engine.
TEST(WideCipher, MatchesAnIndependentFf1) {
    const std::vector<std::pair<std::size_t, std::string>> examples{
        {0, "20640ec757"},
        {7, "06aecb167d47f16ea3"},
        {11, "8957fde0fe7777d07b"},
        {4, "71b288cd21ee347c076c4316d3796eb4fe01006868511d45f9"},
        {11,
         "8d14a3a6136b04bf5ef2450772cd42467e4a66c2a6edd684cd05652aa0258d74ae59a9cb46079669204422d38718c796658673da68ea"
         "c01ab14d74368292934d21f0c03c"}};
    Key key{};
    std::iota(key.begin(), key.end(), 0);
    for (const auto& [tweak_bytes, expected] : examples) {
        WideCipher::Tweak tweak(tweak_bytes);
        std::iota(tweak.begin(), tweak.end(), 100);
        WideCipher::Text plain(expected.size() / 2);
        std::iota(plain.begin(), plain.end(), 200);
        WideCipher::Text text = plain;
        WideCipher(key).encipher(tweak, text);
        EXPECT_EQ(fmt::format("{:02x}", fmt::join(text, "")), expected);
        WideCipher(key).decipher(tweak, text);
        EXPECT_EQ(text, plain);
    }
}

}  // namespace
}  // namespace punctual

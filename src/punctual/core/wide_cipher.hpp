#pragma once

#include "punctual/core/crypto.hpp"

namespace punctual {

/// FF1 (NIST SP 800-38G) with AES-128 and a radix of 256. It enciphers a short text as one block of its own length, so
/// a change to any bit of the ciphertext or of the tweak garbles all of the text. It has no nonce and no keystream.
class WideCipher {
public:
    static constexpr std::size_t least_text_bytes = 3;
    static constexpr std::size_t most_text_bytes = 96;
    using Text = Bytes<most_text_bytes>;
    using Tweak = Bytes<80>;

    explicit WideCipher(const Key& key);
    void encipher(const Tweak& tweak, Text& text) const { run(tweak, text, true); }
    void decipher(const Tweak& tweak, Text& text) const { run(tweak, text, false); }

private:
    using Block = std::array<std::uint8_t, AES_BLOCK_SIZE>;

    void run(const Tweak& tweak, Text& text, bool forward) const;
    /// Carries a CBC-MAC on over whole blocks.
    [[nodiscard]] Block chain(Block state, ByteView blocks) const;

    aes128_ctx cipher_{};
};

}  // namespace punctual

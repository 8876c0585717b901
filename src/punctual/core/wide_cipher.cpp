#include "punctual/core/wide_cipher.hpp"

#include <nettle/memxor.h>

#include <algorithm>

#include "punctual/core/check.hpp"

namespace punctual {
namespace {

constexpr std::uint8_t rounds = 10;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

/// Adds or subtracts numbers of one length, highest byte first, and drops the carry.
void add(std::span<std::uint8_t> number, ByteView amount, int sign) {
    int carry = 0;
    for (std::size_t place = number.size(); place-- > 0;) {
        carry += number[place] + sign * amount[place];
        number[place] = static_cast<std::uint8_t>(carry);
        carry >>= 8;
    }
}

}  // namespace

WideCipher::WideCipher(const Key& key) { aes128_set_encrypt_key(&cipher_, key.data()); }

WideCipher::Block WideCipher::chain(Block state, ByteView blocks) const {
    for (; !blocks.empty(); blocks = blocks.subspan(state.size())) {
        memxor(state.data(), blocks.data(), state.size());
        aes128_encrypt(&cipher_, state.size(), state.data(), state.data());
    }
    return state;
}

// The names u, v, d, P, Q, R and S are the standard's.
void WideCipher::run(const Tweak& tweak, Text& text, bool forward) const {
    check(text.size() >= least_text_bytes, "a text is long enough for FF1");
    const std::size_t u = text.size() / 2;
    const std::size_t v = text.size() - u;
    const std::size_t d = round_up(v, 4) + 4;
    const std::array halves{std::span(text.data(), u), std::span(text.data() + u, v)};
    const auto byte = [](std::size_t value) { return static_cast<std::uint8_t>(value); };
    const Block p{1, 2, 1, 0, 1, 0, rounds, byte(u), 0, 0, 0, byte(text.size()), 0, 0, 0, byte(tweak.size())};
    const Block after_p = chain({}, p);
    Bytes<most_text_bytes> q(tweak.begin(), tweak.end());
    q.resize(round_up(tweak.size() + 1 + v, AES_BLOCK_SIZE));

    for (std::uint8_t step = 0; step < rounds; ++step) {
        const std::uint8_t round = forward ? step : rounds - 1 - step;
        const std::span<std::uint8_t> changed = halves.at(round % 2);
        const std::span<std::uint8_t> kept = halves.at(1 - round % 2);
        q[q.size() - v - 1] = round;
        q[q.size() - v] = 0;  // The shorter half leaves this byte out.
        std::ranges::copy_backward(kept, q.end());
        const Block r = chain(after_p, view(q));
        Bytes<most_text_bytes> s(r.begin(), r.end());
        for (Block count{}; s.size() < d;) {
            ++count.back();
            const Block more = chain(r, count);
            s.insert(s.end(), more.begin(), more.end());
        }
        add(changed, view(s).first(d).last(changed.size()), forward ? 1 : -1);
    }
}

}  // namespace punctual

#include "punctual/bridge/register_encoding.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "punctual/values/payload_format.hpp"

namespace punctual::bridge {
namespace {

using WordBytes = std::array<std::uint8_t, sizeof(Words)>;

/// Where a register's two bytes are among those of the number, which has its high byte first.
std::size_t byte_place(const Encoding& encoding, int word) {
    return 2 * static_cast<std::size_t>(encoding.low_word_first ? encoding.width() - 1 - word : word);
}

/// In binary, 30 × 0.1 is not 3, so an integer or a limit would refuse it. Twelve digits keep any 32-bit number whole.
double decimal_sum(double one, double other) {
    const double digits = std::ceil(std::log10(std::max(std::abs(one), std::abs(other))));
    const double power = std::pow(10, 12 - digits);
    return std::isnormal(power) ? std::round((one + other) * power) / power : one + other;
}

}  // namespace

int Encoding::width() const { return static_cast<int>(traits_of(type).bytes + 1) / 2; }

double Encoding::raw(double value) const {
    const double exact = (value - offset) / scale;
    return traits_of(type).whole && type != ValueType::boolean ? std::round(exact) : exact;
}

bool Encoding::fits(double value) const { return misfit(type, raw(value)).empty(); }

Words Encoding::words_of(double raw) const {
    if (type == ValueType::boolean) return {raw >= 1};
    const TypeTraits& traits = traits_of(type);
    if (traits.whole && std::isnan(raw)) raw = blank.value_or(traits.least < 0 ? traits.least : traits.most);
    if (traits.whole || std::isfinite(raw)) raw = std::clamp(raw, traits.least, traits.most);
    WordBytes bytes{};
    traits.store(bytes.data(), raw);
    Words words{};
    for (int i = 0; i < width(); ++i) words.at(i) = boost::endian::load_big_u16(&bytes.at(byte_place(*this, i)));
    return words;
}

std::optional<double> Encoding::value_in(std::span<const std::uint16_t> words) const {
    if (type == ValueType::boolean) return words[0];
    WordBytes bytes{};
    for (int i = 0; i < width(); ++i) boost::endian::store_big_u16(&bytes.at(byte_place(*this, i)), words[i]);
    double held = traits_of(type).load(bytes.data());
    const int kind = type == ValueType::float32 ? std::fpclassify(static_cast<float>(held)) : std::fpclassify(held);
    if (kind == FP_SUBNORMAL) return std::nullopt;
    // A client that writes the float nearest to 99.9 means 99.9. What could be a 32-bit integer stays as it is.
    if (held != std::floor(held) || std::abs(held) > traits_of(ValueType::uint32).most)
        held = shortest_decimal(type, held);
    return scale == 1 && offset == 0 ? held : decimal_sum(held * scale, offset);
}

}  // namespace punctual::bridge

#include "punctual/values/variables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <limits>

#include "punctual/core/names.hpp"

namespace punctual {
namespace {

template <class T>
constexpr TypeTraits stored_as(std::string_view name, double most = std::numeric_limits<T>::max()) {
    using boost::endian::order;
    return {
        name,
        sizeof(T),
        std::is_integral_v<T>,
        std::numeric_limits<T>::lowest(),
        most,
        [](const std::uint8_t* from) -> double { return boost::endian::endian_load<T, sizeof(T), order::big>(from); },
        [](std::uint8_t* to, double value) {
            boost::endian::endian_store<T, sizeof(T), order::big>(to, static_cast<T>(value));
        }};
}

constexpr std::array all_traits{
    stored_as<float>("float"),          stored_as<double>("double"),      stored_as<std::uint8_t>("bool", 1),
    stored_as<std::int8_t>("int8"),     stored_as<std::uint8_t>("uint8"), stored_as<std::int16_t>("int16"),
    stored_as<std::uint16_t>("uint16"), stored_as<std::int32_t>("int32"), stored_as<std::uint32_t>("uint32")};

}  // namespace

const TypeTraits& traits_of(ValueType type) { return all_traits.at(number(type)); }

std::span<const std::string_view> type_names() {
    static constexpr auto names = [] {
        std::array<std::string_view, all_traits.size()> all;
        std::ranges::transform(all_traits, all.begin(), &TypeTraits::name);
        return all;
    }();
    return names;
}

std::string misfit(ValueType type, double value) {
    const TypeTraits& traits = traits_of(type);
    if (value >= traits.least && value <= traits.most && (!traits.whole || value == std::floor(value))) return {};
    if (type == ValueType::boolean) return "is not true, false, 1 or 0";
    if (traits.whole) return fmt::format("is not a whole number from {} to {}", traits.least, traits.most);
    return std::isfinite(value) ? "is too large for a float" : "is not a number";
}

std::optional<double> boolean_word(std::string_view text) {
    const std::string word = folded(text);
    if (word == "true" || word == "on") return 1;
    if (word == "false" || word == "off") return 0;
    return std::nullopt;
}

std::size_t bytes_of(std::span<const Variable> variables) {
    std::size_t bytes = 0;
    for (const Variable& variable : variables) bytes += traits_of(variable.type).bytes;
    return bytes;
}

bool is_one_float(std::span<const Variable> variables) {
    return variables.size() == 1 && variables[0].type == ValueType::float32;
}

bool same_layout(std::span<const Variable> one, std::span<const Variable> other) {
    return std::ranges::equal(one, other, [&](const Variable& ours, const Variable& theirs) {
        const auto is_namesake = [&](const Variable& each) { return folded(each.name) == folded(ours.name); };
        return ours.type == theirs.type && (is_namesake(theirs) || std::ranges::none_of(other, is_namesake));
    });
}

bool has_names(std::span<const Variable> variables) {
    return variables.size() != 1 || variables[0].name != Variable{}.name;
}

std::string to_text(std::span<const Variable> variables) {
    std::vector<std::string> words;
    for (const auto& [name, type, units] : variables) {
        words.push_back(fmt::format("{}{}{}", has_names(variables) ? name + ":" : "", traits_of(type).name,
                                    units.empty() ? "" : "[" + units + "]"));
    }
    return fmt::to_string(fmt::join(words, " "));
}

}  // namespace punctual

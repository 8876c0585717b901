#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "punctual/core/instrument.hpp"

// The types of values. A double holds every value of every type exactly, so that is what programs give and get.
namespace punctual {

inline constexpr std::size_t most_variables = 16;

struct TypeTraits {
    std::string_view name;  ///< As in flows.csv.
    std::size_t bytes = 0;
    bool whole = false;
    double least = 0;
    double most = 0;
    /// High byte first.
    double (*load)(const std::uint8_t* from) = nullptr;
    void (*store)(std::uint8_t* to, double value) = nullptr;
};

const TypeTraits& traits_of(ValueType type);
/// In the order of `ValueType`.
std::span<const std::string_view> type_names();

/// Why the type can't hold this finite number, as in "is not true, false, 1 or 0". Empty if it can.
std::string misfit(ValueType type, double value);
/// 1 for `true` or `on`, and 0 for `false` or `off`, in any letter case.
std::optional<double> boolean_word(std::string_view text);

std::size_t bytes_of(std::span<const Variable> variables);
/// One float, which `client::value_payload` writes.
bool is_one_float(std::span<const Variable> variables);
/// Whether the same bytes give the same values under both. Units may differ, and so may names, unless one has moved.
bool same_layout(std::span<const Variable> one, std::span<const Variable> other);
/// All but a lone value with the default name.
bool has_names(std::span<const Variable> variables);
/// As the `values` column has them.
std::string to_text(std::span<const Variable> variables);

}  // namespace punctual

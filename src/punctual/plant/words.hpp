#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "punctual/core/names.hpp"

namespace punctual {

/// In quotes, cut short and with control characters escaped: safe to put into a message.
std::string shown(std::string_view text);

/// The candidate that `word` is probably a misspelling or abbreviation of.
std::optional<std::string_view> nearest(std::string_view word, std::span<const std::string_view> candidates);

/// Whether `word` is too unlike a short `name` to be a slip for it, though `nearest` would offer it: two edits make
/// `room` of `loop`.
bool is_another_word(std::string_view word, std::string_view name);

/// `; did you mean "X"?`, or else the list of choices if it is short, or else nothing.
std::string advice(std::string_view word, std::span<const std::string_view> candidates);

/// Names in the order of their adding, found whatever their letter case. It does not own them.
class NameIndex {
public:
    /// Returns the name's place, which is an earlier one if the name was there already.
    std::size_t add(std::string_view name);
    [[nodiscard]] std::optional<std::size_t> find(std::string_view name) const;
    [[nodiscard]] std::span<const std::string_view> names() const { return names_; }

private:
    std::vector<std::string_view> names_;
    std::unordered_map<std::string, std::size_t> places_;  ///< Lists of 0.3.0 may have both `Kühler` and `KÜHLER`.
    std::unordered_map<std::wstring, std::size_t> caseless_places_;
};

}  // namespace punctual

#include "punctual/plant/words.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <numeric>

#include "punctual/plant/limits.hpp"

namespace punctual {
namespace {

// The same for names that differ only in the case of any letter. `folded` knows only ASCII, and has to stay so, since
// keys are derived from it.
std::wstring caseless(std::string_view name) {
    static const std::locale unicode("C.UTF-8");
    return boost::to_upper_copy(boost::locale::conv::utf_to_utf<wchar_t>(std::string(name)), unicode);
}

// Levenshtein's distance.
std::size_t edit_distance(std::string_view from, std::string_view to) {
    std::vector<std::size_t> row(to.size() + 1);
    std::iota(row.begin(), row.end(), 0);
    for (const char letter : from) {
        std::size_t diagonal = row[0]++;
        for (std::size_t i = 1; i < row.size(); ++i) {
            const std::size_t replaced = diagonal + (letter == to[i - 1] ? 0 : 1);
            diagonal = row[i];
            row[i] = std::min({replaced, row[i] + 1, row[i - 1] + 1});
        }
    }
    return row.back();
}

}  // namespace

std::string shown(std::string_view text) {
    return fmt::format("{:?}{}", text.substr(0, limits::name_bytes), text.size() > limits::name_bytes ? "..." : "");
}

std::optional<std::string_view> nearest(std::string_view word, std::span<const std::string_view> candidates) {
    if (word.empty() || word.size() > limits::name_bytes) return std::nullopt;
    const std::string wanted = folded(word);
    const std::size_t most_edits = wanted.size() < 4 ? 1 : 2;
    std::optional<std::string_view> best;
    std::size_t best_distance = most_edits + 1;
    for (const std::string_view candidate : candidates) {
        const std::string other = folded(candidate);
        std::size_t distance = edit_distance(wanted, other);
        if (distance >= std::max(wanted.size(), other.size())) continue;
        if (other.starts_with(wanted)) distance = std::min(distance, most_edits);
        if (distance < best_distance) {
            best = candidate;
            best_distance = distance;
        }
    }
    return best;
}

bool is_another_word(std::string_view word, std::string_view name) {
    constexpr std::size_t short_name = 4;
    return name.size() <= short_name && edit_distance(word, name) > 1 && !word.starts_with(name) &&
           !name.starts_with(word) && !std::ranges::is_permutation(word, name);
}

std::string advice(std::string_view word, std::span<const std::string_view> candidates) {
    constexpr std::size_t short_list = 24;
    if (const auto meant = nearest(word, candidates)) return fmt::format("; did you mean {}?", shown(*meant));
    if (candidates.empty() || candidates.size() > short_list) return "";
    return fmt::format("; choose from {}", fmt::join(candidates, ", "));
}

std::size_t NameIndex::add(std::string_view name) {
    const auto [entry, is_new] = places_.try_emplace(folded(name), names_.size());
    if (is_new) names_.push_back(name);
    if (is_utf8(name)) caseless_places_.try_emplace(caseless(name), entry->second);
    return entry->second;
}

std::optional<std::size_t> NameIndex::find(std::string_view name) const {
    if (const auto entry = places_.find(folded(name)); entry != places_.end()) return entry->second;
    if (!is_utf8(name)) return std::nullopt;
    const auto entry = caseless_places_.find(caseless(name));
    return entry == caseless_places_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace punctual

#include "punctual/plant/toml_size.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace punctual {
namespace {

/// Of the string that `text` begins with. One that is not closed takes all the rest, and the parser refuses it.
std::size_t string_length(std::string_view text) {
    const char quote = text.front();
    const std::size_t fence = text.starts_with(std::string(3, quote)) ? 3 : 1;
    for (std::size_t i = fence; i < text.size(); ++i) {
        if (quote == '"' && text[i] == '\\') {
            ++i;
        } else if (text.substr(i, fence) == text.substr(0, fence)) {
            // A string of several lines may itself end in quotes.
            return fence == 1 ? i + 1 : text.find_first_not_of(quote, i);
        }
    }
    return text.size();
}

/// A string, a comment, or else one letter.
std::string_view first_piece(std::string_view text) {
    if (text.front() == '"' || text.front() == '\'') return text.substr(0, string_length(text));
    return text.substr(0, text.front() == '#' ? text.find('\n') : 1);
}

}  // namespace

bool check_toml_size(std::string_view text, const std::string& file, Mistakes& mistakes) {
    std::size_t items = 0;
    std::size_t dots = 0;
    for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(first_piece(rest).size())) {
        const char mark = rest.front();
        if (mark == '=' || mark == ',' || mark == '\n') dots = 0;
        if (mark == '.') ++dots;
        if (mark == '=' || mark == ',' || mark == '[' || mark == '.') ++items;
        const bool too_deep = dots >= limits::toml_key_parts;
        if (!too_deep && items <= limits::toml_items) continue;
        mistakes.add(file, 1 + std::count(text.begin(), rest.begin(), '\n'),
                     too_deep ? fmt::format("a key has more than the limit of {} dotted parts", limits::toml_key_parts)
                              : fmt::format("more than the limit of {} keys and values", limits::toml_items));
        return false;
    }
    return true;
}

}  // namespace punctual

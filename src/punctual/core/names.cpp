#include "punctual/core/names.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "punctual/core/list_limits.hpp"

namespace punctual {

std::string folded(std::string_view text) {
    return boost::algorithm::to_lower_copy(std::string(text), std::locale::classic());
}

bool is_utf8(std::string_view text) { return boost::locale::conv::utf_to_utf<char>(std::string(text)) == text; }

std::string flaw_in_text(std::string_view text) {
    if (!is_utf8(text)) return "is not UTF-8";
    const auto is_control = [](unsigned char letter) { return letter < ' ' || letter == '\x7f'; };
    return std::ranges::any_of(text, is_control) ? "has a line break, tab or other control character" : "";
}

std::string flaw_in_name(std::string_view name) {
    if (name.size() > limits::name_bytes) return fmt::format("is longer than {} bytes", limits::name_bytes);
    if (std::string flaw = flaw_in_text(name); !flaw.empty()) return flaw;
    return name.find_first_of("=+-@") == 0 ? "begins with = + - or @, which spreadsheets take for a formula" : "";
}

std::string flaw_in_file_name(std::string_view name) {
    if (name.find_first_of("/\\") == std::string_view::npos && !name.starts_with('.')) return {};
    return "also names files, so it cannot have / or \\ or begin with a dot";
}

}  // namespace punctual

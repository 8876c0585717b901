#pragma once

#include <string>
#include <string_view>

namespace punctual {

/// With ASCII letters in lower case. Names and keywords that agree in this form are the same.
std::string folded(std::string_view text);

/// Why the text is not one line of UTF-8, as in "is not UTF-8". Like the next two, it is empty if nothing is wrong.
std::string flaw_in_text(std::string_view text);
/// Names go into records, file names, command lines and spreadsheets, and must be harmless in all of them.
std::string flaw_in_name(std::string_view name);
/// What a name that becomes part of a path needs besides.
std::string flaw_in_file_name(std::string_view name);
bool is_utf8(std::string_view text);

}  // namespace punctual

#pragma once

#include <string>
#include <string_view>

namespace punctual {

/// With ASCII letters in lower case. Names and keywords that agree in this form are the same.
std::string folded(std::string_view text);

}  // namespace punctual

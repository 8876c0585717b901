#pragma once

#include <cstdio>
#include <string>

namespace punctual::host {

/// Writes to standard error, if it can. A log is often on the very disk whose trouble it tells of, and `fmt::print`
/// would then throw, and end a program that must go on.
inline void log_line(const std::string& text) { std::fputs((text + '\n').c_str(), stderr); }

}  // namespace punctual::host

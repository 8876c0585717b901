#pragma once

#include <string>

namespace punctual::host {

/// Writes to standard error from a thread of its own, so that a log which is full, stalled or gone neither holds up nor
/// ends a program that must go on. Past 256 KiB of waiting text, lines are dropped, and a later one says how many.
void log_line(const std::string& text);
/// Gives the lines that wait up to a second to be written. `exit` does so too.
void flush_log();

}  // namespace punctual::host

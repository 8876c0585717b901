#pragma once

#include <map>

#include "punctual/controller/history.hpp"

// How `history --follow` says where it stands.
namespace punctual::cli {

/// By their areas' names. A plant alone has the name "".
using HistoryCursors = std::map<std::string, HistoryCursor>;

/// Hex digits, with a checksum.
std::string to_text(const HistoryCursors& cursors);
std::optional<HistoryCursors> parse_cursors(std::string_view text);

}  // namespace punctual::cli

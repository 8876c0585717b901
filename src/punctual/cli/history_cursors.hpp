#pragma once

#include <map>

#include "punctual/cli/history_table.hpp"
#include "punctual/net/files.hpp"

// How `history --follow` says where it stands, and finds that again.
namespace punctual::cli {

/// By their areas' names. A plant alone has the name "".
using HistoryCursors = std::map<std::string, HistoryCursor>;

/// Hex digits, with a checksum.
std::string to_text(const HistoryCursors& cursors);
std::optional<HistoryCursors> parse_cursors(std::string_view text);

/// The file of `--append`, which is its own record of how far it has come.
struct FollowedFile {
    /// Opens and locks it, and cuts off any rows after its last cursor, which will come again.
    /// Throws BadInput, having changed nothing, if the file has other contents or another process is writing it.
    FollowedFile(const std::filesystem::path& path, const HistoryLayout& layout);

    net::Descriptor file;
    HistoryCursors cursors;  ///< None if it has no rows yet.
    bool is_empty = false;
};

}  // namespace punctual::cli

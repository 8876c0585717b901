#pragma once

#include <set>

#include "punctual/live/provisioning/state_folder.hpp"

// The files that name revoked clients. Names are as `revoked_name` gives them, and no file ever loses one.
namespace punctual::live {

/// The names in a list, however an editor or a spreadsheet has saved it. A file that is not there has none.
/// Throws BadInput if it can't be read.
std::set<std::string> read_revoked(const Path& file);

/// Adds the names that the list lacks.
void add_revoked(const Path& file, const std::set<std::string>& names);

/// The state folder's names, with those of its copy and of its gateways' folders.
std::set<std::string> revoked_clients(const StateFolder& state);

/// Adds them all to the copy, or says on standard error that it can't.
void keep_revoked_copy(const StateFolder& state);
/// The same for the names that were written by hand into gateways' folders. Returns false if it has failed.
bool follow_revoked_files(const StateFolder& state, bool tells_of_failure);

}  // namespace punctual::live

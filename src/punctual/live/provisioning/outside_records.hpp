#pragma once

#include "punctual/live/provisioning/state_folder.hpp"

// A state folder's changes are recorded under `state_home`, so that a backup of it can catch up, at any path. A copy
// that the operator has marked as a drill reads those records, and adds nothing to them. See original.hpp for the
// copies that are not marked.
namespace punctual::live {

/// The `outside_copy` to write to. A drill has none.
std::optional<Path> record_to_write(const StateFolder& state, std::string_view kind, std::string_view extension);
/// The `outside_copy`, if it exists.
std::optional<Path> record_to_read(const StateFolder& state, std::string_view kind, std::string_view extension);

/// Writes a file at the top of the state folder, or removes it if the text is empty, and records that outside.
void write_recorded_note(const StateFolder& state, std::string_view name, const std::string& text);
/// That file's path. It is first brought up to date if the folder is from before the last write, but not if the
/// operator has deleted it.
Path recorded_note(const StateFolder& state, std::string_view name);

}  // namespace punctual::live

#pragma once

#include <set>

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// A gateway that runs from a copy of its folder leaves its earlier store behind in the state folder, which must then
// pass neither for its present one, nor on to its next machine.
namespace punctual::live {

/// Whether no gateway has run from that gateway's folder since a restore.
bool is_as_restored(const Path& folder);
/// Call it for gateways that have answered, and for those whose folders are handed out to be copied. Any that runs from
/// the state folder is left out.
void note_stores_left(const StateFolder& state, const std::set<std::string>& gateways);
/// Whether that gateway has not started from the state folder since then, or since a restore.
bool may_have_left_store(const StateFolder& state, const std::string& gateway);

/// Which gateways have answered, and when they were first called.
struct Answered {
    std::set<std::string> gateways;
    std::filesystem::file_time_type since;
};

/// Moves such stores under removed/, once all gateways but one answer from elsewhere, and so have every row.
void set_left_stores_aside(const StateFolder& state, const Directory& lists, const Answered& answered);
/// For the gateways that are gone for good. What they have left here then counts as a backup of theirs.
void doubt_left_stores(const StateFolder& state, const Directory& lists, const Answered& answered);

}  // namespace punctual::live

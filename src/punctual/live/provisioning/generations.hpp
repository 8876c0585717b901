#pragma once

#include <cstdint>
#include <map>

#include "punctual/live/provisioning/state_folder.hpp"

// Records that must never go back. Each has its generation in its file's name, as in `renewed.keys-7`. So an older
// folder that is copied over this one puts its own file beside the newer one, and not in its place.
namespace punctual::live {

/// The files of the record with that name, which lacks the generation.
std::map<std::uint64_t, Path> generations_of(const Path& record);
/// Syncs that generation's file, and then removes the earlier ones. Throws std::system_error.
void write_generation(const Path& record, std::uint64_t generation, std::string_view text);

/// The generation of the oldest authority that the folder does not know to be retired.
std::uint32_t read_oldest_authority(const Path& folder);
/// Does nothing if the folder knows as much. Throws std::system_error.
void write_oldest_authority(const Path& folder, std::uint32_t generation);
/// Throws BadInput, with the `remedy`, if the folder knows that the issuer of the credential in that file is retired.
void refuse_retired(const Path& folder, const Path& credential, std::string_view remedy);

}  // namespace punctual::live

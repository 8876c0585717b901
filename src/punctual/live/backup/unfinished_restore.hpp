#pragma once

#include "punctual/live/backup/manifest.hpp"

// A restore may be killed at any time. So it marks each folder before it writes there, nothing starts from a marked
// state folder, and the next restore takes back what the mark names.
namespace punctual::live {

/// The restore is about to write `part` of the folder, or all of it if that is empty. The part must be absent or empty.
/// The `draft` removes the mark if the restore fails.
void mark_unfinished(const Path& folder, const Path& part, Draft& draft);
void mark_finished(const Path& folder);

/// Throws BadInput for a marked folder.
void refuse_unfinished_restore(const Path& folder);
/// Removes what such a restore wrote, but for locks. Throws BadInput if a gateway has run from that.
void undo_unfinished_restore(const Path& folder);
/// Whether the folder has nothing but locks.
bool is_vacant(const Path& folder);

}  // namespace punctual::live

#pragma once

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/complex.hpp"

namespace punctual::live {

/// Makes `folder` a complex's state folder, or a client's, whose `complex.toml` has all of these areas. What the file
/// says already stays, since it may lead to a plant's older folder elsewhere. Throws BadInput if it is a plant's own.
void list_areas(const Path& folder, const Complex& complex);

}  // namespace punctual::live

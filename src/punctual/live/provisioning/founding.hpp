#pragma once

#include "punctual/live/provisioning/state_folder.hpp"

// Whether a plant has run, as far as its state folder can tell. One that has never heard of a gateway may still be a
// backup from before the first start, so there are three answers.
namespace punctual::live {

/// Call it as the plant's keys are made.
void note_new_plant(const StateFolder& state);
void note_founded(const StateFolder& state);

/// A gateway has answered this state folder, or has run from it.
[[nodiscard]] bool is_founded(const StateFolder& state);
/// Not that, and it is the very folder in which the keys were made. So it has given out every number itself.
[[nodiscard]] bool is_new_plant(const StateFolder& state);

}  // namespace punctual::live

#pragma once

#include <set>

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// Whether a plant has run, as far as its state folder can tell. One that has never heard of a gateway may still be a
// backup from before the first start, so there are three answers.
namespace punctual::live {

/// Call it as the plant's keys are made.
void note_new_plant(const StateFolder& state);
/// `answered` are gateways that have run.
void note_founded(const StateFolder& state, const std::set<std::string>& answered = {});

/// A gateway has answered this state folder, or has run from it.
[[nodiscard]] bool is_founded(const StateFolder& state);
/// Not that, and it is the very folder in which the keys were made. So it has given out every number itself.
[[nodiscard]] bool is_new_plant(const StateFolder& state);

/// The gateways of which only the operator can say that they never ran. Without that word their blank disks count as
/// lost ones, since they may have run out of the others' reach.
[[nodiscard]] std::vector<std::string> unseen_founders(const StateFolder& state, const Directory& lists);
/// Throws BadInput unless that word can be taken for these gateways.
void check_never_ran(const StateFolder& state, const Directory& lists, const std::vector<std::string>& gateways);

}  // namespace punctual::live

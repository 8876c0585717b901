#pragma once

#include "punctual/controller/standby/saved_budget.hpp"

namespace punctual::control {

/// A checkpoint of format 3 to 6, in today's format. Nothing if it is malformed or of another format.
std::optional<SavedBudget> read_earlier_format(const wire::Checkpoint& checkpoint);

}  // namespace punctual::control

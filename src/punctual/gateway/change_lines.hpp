#pragma once

#include <string>
#include <vector>

#include "punctual/core/directory.hpp"

namespace punctual {

/// What the audit trail says of a change of the lists, such as "version 5: ~ flow PV-1.OUT: max 100 -> 50".
std::vector<std::string> change_lines(const Directory& before, const Directory& after);

}  // namespace punctual

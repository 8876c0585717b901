#pragma once

#include <string>
#include <vector>

#include "punctual/core/directory.hpp"

namespace punctual {

struct Difference {
    enum class Kind : std::uint8_t { added, removed, changed };
    Kind kind = Kind::added;
    bool is_device = false;  ///< Otherwise it is a flow.
    std::string name;
    std::string detail;  ///< Such as "deadline_ms 120 -> 80".
    bool changes_meaning =
        false;  ///< Its readings are faults, or commands are refused, until its device has the new file.
};

/// Devices first, then flows. Entries are matched by number, so `after` must come from `renumber`.
/// The order of rows makes no difference.
std::vector<Difference> differences(const Directory& before, const Directory& after);

/// A line such as "~ flow PT-101.PV: deadline_ms 120 -> 80", which begins with +, - or ~.
std::string to_text(const Difference& difference);

}  // namespace punctual

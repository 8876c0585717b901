#pragma once

#include <string>
#include <vector>

#include "punctual/plant/plant.hpp"

namespace punctual {

/// Something that a plant's files allow, but that their writer may not have meant.
struct Caution {
    std::string kind;                ///< For programs, such as "no_fail_safe_value".
    std::vector<std::string> names;  ///< The columns or flows that it is about.
    std::string text;                ///< A line for people, which names them all.
};

Caution caution_about(const IgnoredColumns& columns);
/// One for each file that has columns which nothing reads. Every command that loads a plant prints these.
std::vector<Caution> ignored_column_cautions(const Plant& plant);

/// One for each way in which some valves are poorly guarded. `punctual check` prints these.
std::vector<Caution> valve_cautions(const Plant& plant);

}  // namespace punctual

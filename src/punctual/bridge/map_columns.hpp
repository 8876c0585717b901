#pragma once

#include "punctual/bridge/user_layout.hpp"
#include "punctual/plant/sheet.hpp"

// The columns of a user's register map, as far as a row can be understood without the plant or the other rows.
namespace punctual::bridge {

/// The plant's `flows` tell a row from a title or a note. They must outlive the layout.
Sheet::Layout map_columns(const NameIndex& flows);
/// The columns of the default map as `register_map` prints it, to which the user may add a value's scaling and so on.
Sheet::Layout default_map_columns(const NameIndex& flows);
/// A row's one point or, for a row of the default map, a value with its quality and age in both tables of registers.
/// The points have no flow yet. Adds a mistake for whatever is wrong, and they are then of no use.
std::vector<Point> read_points(const Sheet::Row& row, bool low_word_first);
/// CSV that reads as the same map, with every default filled in.
std::string map_text(std::span<const MapRow> rows);

}  // namespace punctual::bridge

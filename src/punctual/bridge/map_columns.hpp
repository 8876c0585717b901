#pragma once

#include "punctual/bridge/user_layout.hpp"
#include "punctual/plant/sheet.hpp"

// The columns of a user's register map, as far as a row can be understood without the plant or the other rows.
namespace punctual::bridge {

/// The plant's `flows` tell a row from a title or a note. They must outlive the layout.
Sheet::Layout map_columns(const NameIndex& flows);
/// Adds a mistake for whatever is wrong with the row, and the point is then of no use. It has no flow yet.
Point read_point(const Sheet::Row& row, bool low_word_first);
/// CSV that reads as the same map, with every default filled in.
std::string map_text(std::span<const MapRow> rows);

}  // namespace punctual::bridge

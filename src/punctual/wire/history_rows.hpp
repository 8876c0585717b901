#pragma once

#include <map>
#include <vector>

#include "punctual/wire/control.hpp"

namespace punctual::wire {

/// Rows of one flow and kind by their serials, each once, though several disks and batches may have it.
///
/// A device whose boot counter has gone back uses serials again, so a serial can have several readings, oldest first.
/// Two controllers may also choose one serial for their rows. A page never ends among the rows of a serial.
using HistoryRows = std::map<Serial, std::vector<HistoryRow>>;

/// The `code` of an arrival that was stored just after its gateway's time of day had stepped. Another gateway's copy
/// may then state any time.
inline constexpr std::uint8_t after_clock_step = 1;

/// Does nothing if `rows` has a copy of it.
void add_once(HistoryRows& rows, HistoryRow row);

}  // namespace punctual::wire

#pragma once

#include "punctual/core/instrument.hpp"
#include "punctual/core/value_range.hpp"
#include "punctual/plant/sheet.hpp"

namespace punctual {

/// Reads a flow's `values`, `units`, `description`, `watchdog_ms` and `fail_safe_value`. If the row has no
/// `payload_bytes`, it gives `flow` room for the values and a status.
Instrument read_instrument(const Sheet::Row& row, FlowSpec& flow, const ValueRange& range);
/// The lists reach each client as one message, which these columns must leave room in.
void check_instruments_size(const Sheet& flows);

}  // namespace punctual

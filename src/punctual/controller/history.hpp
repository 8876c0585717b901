#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "punctual/wire/control.hpp"

namespace punctual {

using wire::HistoryRow;
using wire::RowKind;

/// Asks for a flow's rows of one kind whose time, given its uncertainty, may be from `from` and before `to`.
/// Arrivals are readings, or a valve's receipts. A reading's `code` is `FlowState::admitted` if its flow was, and
/// otherwise `FlowState::degraded`.
///
/// A valve's commands and receipts come with its fail-safe actions, in the order in which the valve moved. Such a row
/// has the kind `fail_safe` and the serial of the row before it, and does not count towards the limit.
struct HistoryQuery {
    FlowId flow{};
    RowKind kind = RowKind::arrival;
    UtcTime from = UtcTime::min();
    UtcTime to = UtcTime::max();
    Serial from_serial = 0;
    std::size_t limit = 1'000'000;
    bool with_fail_safes = true;
};

struct History {
    std::vector<HistoryRow> rows;  ///< Once each, in order.
    bool more = false;             ///< The limit was reached: ask again from the last serial plus one.
    std::string incomplete;        ///< Why acknowledged rows may be missing. Empty if none is.
};

}  // namespace punctual

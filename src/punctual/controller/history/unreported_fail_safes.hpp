#pragma once

#include "punctual/controller/controller.hpp"

namespace punctual::control {

/// Only a valve knows of its fail-safe actions. So the time since its watchdog ran out is a gap in any answer that
/// should have them, until it reports one or obeys a command again. This adds one gap for all such `valves`.
void add_unreported_fail_safes(std::vector<HistoryGap>& gaps, Controller& controller, const NumberSet& valves,
                               wire::TimeSpan asked);

}  // namespace punctual::control

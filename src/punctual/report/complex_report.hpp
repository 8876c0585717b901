#pragma once

#include <span>

#include "punctual/report/recorder.hpp"

namespace punctual {

/// The closing report of a complex: each area's own, and then a line for each and their sum. It has no findings.
Report complex_report(std::string_view name, std::span<const std::string_view> areas, std::span<const Report> reports);

}  // namespace punctual

#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "punctual/plant/scenario.hpp"
#include "punctual/report/findings.hpp"
#include "punctual/report/run_figures.hpp"

namespace punctual::report {

using Json = nlohmann::ordered_json;

/// What summary.json holds (docs/files.md).
Json summarise(const Plant& plant, const Scenario& scenario, const Findings& findings, const RunFigures& run);

/// The same for people, in about a screen.
std::string summary_text(const Json& summary);

/// JSON text in which bytes that are not UTF-8 are replaced, so that an odd name can't cost a run its report.
std::string json_text(const Json& value, int indent = -1);

}  // namespace punctual::report

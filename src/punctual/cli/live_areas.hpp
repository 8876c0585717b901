#pragma once

#include "punctual/cli/live_options.hpp"
#include "punctual/cli/side_by_side.hpp"

// How a client's command reaches the areas of a running complex.
namespace punctual::cli {

/// The areas that the command's words name, each with only its own, or all areas if there are no words. For a bare name
/// it asks the areas for their lists. A reader's bare loop is in every area that has a loop of that name.
std::vector<LiveArea> chosen_areas(const LivePlantOptions& complex, LivePlantOptions::Use use);

/// For a command whose first word is a valve: the valve's area, with its name there. A plant's options stay as they
/// are.
LivePlantOptions area_of_valve(const LivePlantOptions& options);

/// Does `work` on each of these areas, which must outlast the result.
SideBySide on_each(const std::vector<LiveArea>& areas, std::function<ExitStatus(const LiveArea&)> work);

}  // namespace punctual::cli

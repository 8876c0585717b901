#pragma once

#include "punctual/cli/live_areas.hpp"
#include "punctual/core/permit.hpp"

namespace punctual::cli {

/// Checks a permit against one plant, and gives it as it is to be issued there. Throws BadInput.
using PermitCheck = std::function<Permit(Permit, const live::StateFolder&)>;

/// Issues a client in each area, gathers their folders into one, and prints that. The words are the client's name, and
/// then the areas in which its rights hold, by default all. It reads the others. A permit for only some loops and flows
/// leaves out the areas that have none of them. A client that an area has already, with the same rights, is kept.
ExitStatus issue_for_complex(const LivePlantOptions& complex, const Permit& permit, const PermitCheck& check);

/// The areas for which that client was issued, and which the complex as it is named now lacks.
std::vector<std::string> other_areas_of_client(const LivePlantOptions& complex, const std::string& name);

/// Whether any area's state folder has a client of that name.
bool has_client(const std::vector<LiveArea>& areas, const std::string& name);

}  // namespace punctual::cli

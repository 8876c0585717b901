#pragma once

#include "punctual/sim/programs.hpp"

namespace punctual::swarm {

/// A standby's application: it reads every flow, and commands a valve at its usual period while it has charge of it.
/// Its payloads differ from all that the scenario's own controller sends.
std::unique_ptr<sim::ControlProgram> standby_program(Instant now, const ApplicationSetting& setting, ControlPort& port);
/// The same, but it opens no valve.
std::unique_ptr<sim::ControlProgram> reading_standby_program(Instant now, const ApplicationSetting& setting,
                                                             ControlPort& port);

}  // namespace punctual::swarm

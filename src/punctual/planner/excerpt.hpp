#pragma once

#include "punctual/planner/trial.hpp"

namespace punctual::planner {

/// The start of the scenario's first alarm, or else of its scored seconds.
Duration moment_of_interest(const Scenario& scenario);

/// A scenario in which a cold mesh has `settling` to itself and then goes through `length` of `whole` from `from` on,
/// which is scored. Events keep their times relative to `from`.
Scenario excerpt(const Scenario& whole, Duration from, Duration length, Duration settling);

/// A flow that the scenario has open at no time within `span` is open throughout in the result. That is for answers
/// about the whole plant, which would otherwise pass a flow that was never tried.
Scenario with_every_flow(Scenario scenario, Span span);

/// What holds from the cold start to the end, such as a wall or loss. No alarm is among it.
std::vector<Event> lasting_conditions(const Scenario& scenario);

struct Watched {
    Duration from{};  ///< In the scenario as it was given.
    Duration length{};
    Scenario part;
};

/// The excerpt that a plan is judged by: of the scenario, or of a quiet plant without one.
Watched watched(const std::optional<Scenario>& scenario, const PlanOptions& options);

/// Whether the event takes this device's power or pauses it.
bool stops(const Event& event, std::size_t device);

}  // namespace punctual::planner

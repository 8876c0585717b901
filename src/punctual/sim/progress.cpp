#include "punctual/sim/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

namespace punctual::sim {

void run_with_progress(std::span<Simulation* const> areas, TrueTime end) {
    using Wall = std::chrono::steady_clock;
    Simulation& simulation = *areas.front();
    if (isatty(STDERR_FILENO) == 0) return simulation.run_until(end);

    const Wall::time_point began = Wall::now();
    Wall::time_point shown = began;
    while (simulation.now() < end) {
        simulation.run_until(std::min(simulation.now() + 100ms, end));
        if (Wall::now() - shown < 200ms) continue;
        shown = Wall::now();
        std::size_t flows = 0;
        std::ptrdiff_t admitted = 0;
        for (Simulation* area : areas) {
            flows += area->plant().directory.flows.size();
            if (!area->controller().started()) continue;
            admitted += std::ranges::count_if(area->plant().directory.flows, [&](const FlowEntry& flow) {
                return area->controller().controller().status(flow.spec.id).state == FlowState::admitted;
            });
        }
        const double run_s = in_seconds(simulation.now());
        fmt::print(stderr, "\r\033[K{:.0f} of {:.0f} s, {} of {} flows admitted, {:.1f} times real time", run_s,
                   in_seconds(end), admitted, flows, run_s / std::chrono::duration<double>(shown - began).count());
    }
    fmt::print(stderr, "\r\033[K");
}

}  // namespace punctual::sim

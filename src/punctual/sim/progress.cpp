#include "punctual/sim/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>

namespace punctual::sim {
namespace {

using Wall = std::chrono::steady_clock;

const Wall::time_point program_began = Wall::now();

bool has_terminal() { return isatty(STDERR_FILENO) != 0; }

/// True if a line is due, which then counts as shown.
bool take_progress_turn() {
    static std::atomic<Wall::time_point> next = program_began + (has_terminal() ? 200ms : 2s);
    Wall::time_point due = next;
    return Wall::now() >= due && next.compare_exchange_strong(due, Wall::now() + (has_terminal() ? 200ms : 10s));
}

/// The work goes on if its log can't be written.
void print_progress(std::string_view text) {
    std::fputs((has_terminal() ? fmt::format("\r\033[K{}", text) : fmt::format("{}\n", text)).c_str(), stderr);
}

}  // namespace

void show_progress_line(std::string_view text) {
    if (take_progress_turn()) print_progress(text);
}

void wipe_progress_line() {
    if (has_terminal()) print_progress("");
}

void run_with_progress(std::span<Simulation* const> areas, TrueTime end) {
    Simulation& simulation = *areas.front();
    const Wall::time_point began = Wall::now();
    while (simulation.now() < end) {
        simulation.run_until(std::min(simulation.now() + 100ms, end));
        if (!take_progress_turn()) continue;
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
        print_progress(fmt::format("{:.0f} of {:.0f} s, {} of {} flows admitted, {:.1f} times real time", run_s,
                                   in_seconds(end), admitted, flows,
                                   run_s / std::chrono::duration<double>(Wall::now() - began).count()));
    }
    wipe_progress_line();
}

}  // namespace punctual::sim

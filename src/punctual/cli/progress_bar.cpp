#include "punctual/cli/progress_bar.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>

#include "punctual/sim/progress.hpp"

namespace punctual::cli {
namespace {

constexpr std::size_t devices_for_long_steps = 1000;

void tick_until_stopped(const std::stop_token& stop, const std::string& label) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    int seconds = 0;
    while (!stopped.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); }))
        sim::show_progress_line(fmt::format("{}: {} s", label, ++seconds));
    if (seconds > 0) sim::wipe_progress_line();
}

}  // namespace

void show_progress(std::string_view label, double done) {
    constexpr std::size_t width = 30;
    if (done >= 1) return sim::wipe_progress_line();
    sim::show_progress_line(fmt::format("{} [{:<{}}] {:.0f}%", label,
                                        std::string(static_cast<std::size_t>(done * width), '#'), width, 100 * done));
}

Busy::Busy(std::string label) : ticker_(tick_until_stopped, std::move(label)) {}

Busy::Busy(std::string label, const Plant& plant) {
    if (plant.directory.devices.size() >= devices_for_long_steps) *this = Busy(std::move(label));
}

}  // namespace punctual::cli

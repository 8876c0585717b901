#include "punctual/cli/progress_bar.hpp"

#include <fmt/format.h>

#include "punctual/sim/progress.hpp"

namespace punctual::cli {

void show_progress(std::string_view label, double done) {
    constexpr std::size_t width = 30;
    if (done >= 1) return sim::wipe_progress_line();
    sim::show_progress_line(fmt::format("{} [{:<{}}] {:.0f}%", label,
                                        std::string(static_cast<std::size_t>(done * width), '#'), width, 100 * done));
}

}  // namespace punctual::cli

#include "punctual/cli/progress_bar.hpp"

#include <fmt/format.h>
#include <unistd.h>

namespace punctual::cli {

void show_progress(std::string_view label, double done) {
    constexpr std::size_t width = 30;
    if (isatty(STDERR_FILENO) == 0) return;
    fmt::print(stderr, "\r\033[K");
    if (done >= 1) return;
    fmt::print(stderr, "{} [{:<{}}] {:.0f}%", label, std::string(static_cast<std::size_t>(done * width), '#'), width,
               100 * done);
}

}  // namespace punctual::cli

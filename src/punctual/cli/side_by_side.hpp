#pragma once

#include "punctual/cli/command.hpp"

namespace punctual::cli {

/// A command's work on the areas of a complex, with a process for each, so that none waits for another or fails with
/// it. Each line of an area's standard error is passed on with the area's name before it.
struct SideBySide {
    enum class Output : bool { line_by_line, in_order };

    std::vector<std::string> areas;
    /// Runs in the area's own process, and may throw as `Command::run` does.
    std::function<ExitStatus(std::size_t area)> work;
    Output output = Output::in_order;
    /// Gets what an area has printed. By default that is printed as it is.
    std::function<void(std::size_t area, std::string_view text)> on_output;

    /// Returns the gravest status, after naming the areas that did not end well. Ctrl-C and SIGTERM go to every area.
    /// Call it while this process has one thread.
    [[nodiscard]] ExitStatus run() const;
};

}  // namespace punctual::cli

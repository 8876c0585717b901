#pragma once

#include "punctual/cli/area_runs.hpp"
#include "punctual/cli/side_by_side.hpp"

namespace punctual::cli {

/// Each area's file in the folder of --addresses. No two may listen at the same place. Throws BadInput.
std::vector<std::filesystem::path> addresses_of_areas(const Complex& complex, const std::filesystem::path& folder);

/// What `provision` and `run` make of their options for each area of a complex. Every call throws BadInput.
struct ComplexOptions {
    /// Reads every area, so that a mistake in one changes nothing in another.
    explicit ComplexOptions(const RunOptions& options);

    /// Each area's folder in that of --state, which is made if need be.
    [[nodiscard]] std::vector<std::filesystem::path> states(const std::filesystem::path& folder) const;
    /// Each area's part of a list of devices. `AREA:` gives an empty name, and `for_all` is every area's.
    [[nodiscard]] std::vector<std::vector<std::string>> devices(const std::vector<std::string>& names,
                                                                std::string_view for_all = {}) const;
    [[nodiscard]] SideBySide on_each(std::function<ExitStatus(std::size_t area)> work) const;

    Complex complex;
    std::vector<AreaRun> runs;
};

}  // namespace punctual::cli

#pragma once

#include "punctual/air/site.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/plant/complex.hpp"

namespace punctual::cli {

/// What `COMPLEX [NAME] [--record DIR]` means for one area.
struct AreaRun {
    std::string name;
    RunOptions options;  ///< With the area's folder, its scenarios/NAME.toml, and DIR/AREA.
    Plant plant;
    Scenario scenario;
};

/// Throws BadInput with the mistakes of all areas.
std::vector<AreaRun> load_area_runs(const RunOptions& options, const Complex& complex);

/// Throws BadInput if the areas can't share an air: they disagree on its settings, or have one PAN id in earshot.
Site site_of(const Complex& complex, const std::vector<Plant>& plants);

}  // namespace punctual::cli

#include "punctual/cli/area_runs.hpp"

#include <fmt/format.h>

#include "punctual/air/survey.hpp"
#include "punctual/plant/unreadable_file.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {

std::vector<AreaRun> load_area_runs(const RunOptions& options, const Complex& complex) {
    std::vector<AreaRun> runs;
    std::vector<std::string> mistakes;
    for (const Area& area : complex.areas) {
        AreaRun& run = runs.emplace_back(AreaRun{area.name, options});
        run.options.plant.folder = area.folder;
        if (options.scenario_file) run.options.scenario_file = area.scenario(*options.scenario_file);
        if (options.record) run.options.record = *options.record / area.name;
        try {
            run.plant = run.options.plant.load();
            run.scenario = run.options.load_scenario(run.plant);
        } catch (const UnreadableFile&) {
            throw;
        } catch (const BadInput& error) {
            mistakes.push_back(fmt::format("area {}:\n{}", shown(area.name), error.what()));
        }
    }
    if (!mistakes.empty()) throw BadInput(fmt::to_string(fmt::join(mistakes, "\n")));
    return runs;
}

Site site_of(const Complex& complex, const std::vector<Plant>& plants) {
    std::vector<Site::NamedPlant> named;
    for (std::size_t i = 0; i < plants.size(); ++i) named.push_back({complex.areas[i].name, &plants[i]});
    Site site(named);
    check_networks(site);
    return site;
}

}  // namespace punctual::cli

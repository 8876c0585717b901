#include <fmt/format.h>

#include "punctual/cli/area_runs.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/planner/borders.hpp"
#include "punctual/planner/split.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/plant/plant_copy.hpp"
#include "punctual/plant/plant_parts.hpp"

namespace punctual::cli {
namespace {

class SplitCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments);
        arguments.add("OUT", out_, "A new or empty folder for the complex").required();
        arguments.add("--areas", areas_, "How many areas to make. Default: one for about six gateways")
            .between(1, limits::areas)
            .called("N");
        arguments.footer("Every device, flow and scenario keeps its name. The plant itself is left as it is.");
    }

    ExitStatus run() override {
        const Plant plant = plant_.load();
        check_copy_target(plant_.folder, out_);
        std::optional<Busy> busy(std::in_place, "Splitting", plant);
        const planner::Split split = planner::split_plant(plant, areas_);
        std::vector<std::string> names;
        for (std::size_t area = 1; area <= split.areas; ++area) names.push_back(fmt::format("area-{}", area));
        const auto left_out = write_as_complex(plant_.folder, plant_.overrides, plant, names, split.area_of, out_);
        busy.reset();

        print_areas();
        if (split.areas == 1 && !areas_) fmt::print("It is one area, since two would need six gateways.\n");
        std::vector<std::string> unreached;
        for (const std::size_t device : split.unreached) unreached.push_back(plant.directory.devices[device].name);
        print_list("Loops across areas, whose controllers need a client of each", split.parted_loops);
        print_list("Devices with no good way to any gateway, put with the nearest that has one", unreached);
        print_list("Not copied", left_out);
        fmt::print("The complex is in {}\n", out_.string());
        return ExitStatus::ok;
    }

private:
    void print_areas() const {
        const Complex complex = read_complex(out_);
        const std::vector<Plant> plants = load_areas(complex);
        const Site site = site_of(complex, plants);
        const std::vector<planner::Border> borders = planner::borders_of(site);
        fmt::print("area      gateways  other devices   flows    links  crossing\n");
        for (std::size_t i = 0; i < plants.size(); ++i) {
            const Directory& lists = plants[i].directory;
            const auto gateways = std::ranges::count(lists.devices, Role::gateway, &DeviceEntry::role);
            fmt::print("{:<9} {:>8} {:>14} {:>7} {:>8} {:>9}\n", complex.areas[i].name, gateways,
                       std::ssize(lists.devices) - gateways, lists.flows.size(), borders[i].links, borders[i].crossing);
        }
        for (const Caution& caution : planner::border_cautions(site, borders))
            fmt::print(stderr, "Warning: {}.\n", caution.text);
    }

    static void print_list(std::string_view title, const std::vector<std::string>& names) {
        if (!names.empty()) fmt::print("{}: {}\n", title, fmt::join(names, ", "));
    }

    PlantOptions plant_;
    std::filesystem::path out_;
    std::optional<std::uint64_t> areas_;
};

const Registration<SplitCommand> split_command{"split", "Divide a large plant and its scenarios into a complex"};

}  // namespace
}  // namespace punctual::cli

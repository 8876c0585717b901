#include "punctual/planner/borders.hpp"

#include <fmt/format.h>

namespace punctual::planner {

std::vector<Border> borders_of(const Site& site) {
    std::vector<Border> borders(site.areas().size());
    for (const UsableLink& link : usable_links(site)) {
        const std::size_t one = site.devices()[link.one].area;
        const std::size_t other = site.devices()[link.other].area;
        ++borders[one].links;
        if (one == other) continue;
        ++borders[other].links;
        ++borders[one].crossing;
        ++borders[other].crossing;
    }
    return borders;
}

std::vector<Caution> border_cautions(const Site& site, const std::vector<Border>& borders) {
    // Beyond this share, a plant's own scheduler plans two cells together, which two areas can't do.
    constexpr double most_crossing = 0.03;
    std::vector<Caution> cautions;
    for (std::size_t i = 0; i < borders.size(); ++i) {
        if (borders[i].share() <= most_crossing) continue;
        const std::string& name = site.areas()[i].name;
        cautions.push_back({"busy_border",
                            {name},
                            fmt::format("{:.1f}% of the links of {} cross its border, and areas plan their slots "
                                        "blind to each other; see what that costs with `punctual sim`",
                                        100 * borders[i].share(), name)});
    }
    return cautions;
}

}  // namespace punctual::planner

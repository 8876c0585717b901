#include "punctual/gateway/change_lines.hpp"

#include <fmt/format.h>

#include <array>

#include "punctual/wire/difference.hpp"

namespace punctual {

std::vector<std::string> change_lines(const Directory& before, const Directory& after) {
    std::vector<std::string> lines;
    for (const Difference& difference : differences(before, after)) lines.push_back(to_text(difference));
    if (after.band.channels != before.band.channels)
        lines.push_back(fmt::format("channels {}", fmt::join(after.band.channels, ", ")));
    if (const auto& change = after.membership.change; change && change != before.membership.change) {
        constexpr std::array stages{"catching up", "joining", "leaving", "retiring", "released"};
        lines.push_back(fmt::format("{} is {}", change->gateway, stages.at(number(change->stage))));
    } else if (!change && before.membership.change) {
        lines.push_back(fmt::format("the change of {} has ended", before.membership.change->gateway));
    }
    if (lines.empty()) lines.emplace_back("no row differs");
    for (std::string& line : lines) line = fmt::format("version {}: {}", after.version, line);
    return lines;
}

}  // namespace punctual

#include "punctual/client/area_lists.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/client/flow_choice.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::client {
namespace {

std::vector<std::string_view> names_of(std::span<const AreaLists> areas) {
    std::vector<std::string_view> names;
    for (const AreaLists& area : areas) names.push_back(area.name);
    return names;
}

/// Empty if all lists are known.
std::string those_lacking(std::span<const AreaLists> areas) {
    std::vector<std::string_view> names;
    for (const AreaLists& area : areas) {
        if (area.directory->version == 0) names.push_back(area.name);
    }
    return fmt::format("{}", fmt::join(names, ", "));
}

std::string advice_for(std::span<const AreaLists> areas, std::string_view name) {
    if (const std::size_t colon = name.find(':'); colon != std::string_view::npos) {
        // No likeness is offered: a client may lack the area, and another area's valve would be the wrong one.
        const std::string_view area = name.substr(0, colon);
        return fmt::format(", and {} is not among the areas here: {}", shown(area), fmt::join(names_of(areas), ", "));
    }
    std::vector<std::string_view> flows;
    for (const AreaLists& area : areas) {
        for (const FlowEntry& flow : area.directory->flows) flows.emplace_back(flow.name);
    }
    return advice(name, flows);
}

}  // namespace

std::pair<std::size_t, std::string> locate(std::span<const AreaLists> areas, std::string_view name,
                                           const std::function<bool(const Directory&, std::string_view)>& has) {
    if (auto [area, rest] = split_name(names_of(areas), name); area) return {*area, std::move(rest)};
    std::size_t found = 0;
    std::vector<std::string> meanings;
    for (std::size_t place = 0; place < areas.size(); ++place) {
        if (!has(*areas[place].directory, name)) continue;
        found = place;
        meanings.push_back(full_name(areas[place].name, name));
    }
    if (meanings.size() == 1) return {found, std::string(name)};
    const std::string lacking = those_lacking(areas);
    if (!meanings.empty()) {
        throw BadInput(fmt::format("several areas have {}: write {}{}", shown(name), fmt::join(meanings, " or "),
                                   lacking.empty() ? "" : "; there is no answer from " + lacking));
    }
    if (!lacking.empty())
        throw AreasLacking(
            fmt::format("no area that answers has {}, and there is no answer from {}", shown(name), lacking));
    throw BadInput(fmt::format("no area has {}{}", shown(name), advice_for(areas, name)));
}

bool has_loop(const Directory& lists, std::string_view name, FlowChoice::Removed removed) {
    const auto is_it = [key = folded(name)](const std::string& loop) { return !key.empty() && folded(loop) == key; };
    return std::ranges::any_of(lists.flows, is_it, &FlowEntry::loop) ||
           (removed == FlowChoice::Removed::too && std::ranges::any_of(lists.last_rows, is_it, &LastRow::loop));
}

std::vector<std::pair<std::size_t, std::string>> locate_all(std::span<const AreaLists> areas, std::string_view name,
                                                            FlowChoice::Removed removed) {
    std::vector<std::pair<std::size_t, std::string>> found;
    for (std::size_t place = 0; place < areas.size(); ++place) {
        if (has_loop(*areas[place].directory, name, removed)) found.emplace_back(place, name);
    }
    if (!found.empty() && !split_name(names_of(areas), name).area) return found;
    return {locate(areas, name, [removed](const Directory& lists, std::string_view bare) {
        return FlowChoice::knows(lists, bare, removed);
    })};
}

std::pair<std::size_t, const FlowEntry*> flow_named(std::span<const AreaLists> areas, std::string_view name) {
    const auto [place, bare] = locate(areas, name, [](const Directory& directory, std::string_view flow) {
        return find_flow_named(directory, flow) != nullptr;
    });
    const AreaLists& area = areas[place];
    if (area.directory->version == 0) throw AreasLacking(fmt::format("there is no answer from {}", area.name));
    const FlowEntry& flow = flow_named(*area.directory, bare, fmt::format("area {}", shown(area.name)));
    if (const std::string lacking = those_lacking(areas);
        bare == name && flow.spec.direction == Direction::down && !lacking.empty()) {
        throw AreasLacking(fmt::format("there is no answer from {}, which may also have a valve {}: write {}", lacking,
                                       shown(name), full_name(area.name, name)));
    }
    return {place, &flow};
}

}  // namespace punctual::client

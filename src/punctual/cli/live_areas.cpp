#include "punctual/cli/live_areas.hpp"

#include <fmt/format.h>

#include "punctual/plant/words.hpp"

namespace punctual::cli {
namespace {

/// A short connection to every area, for their lists.
struct ListsNow {
    ListsNow(const std::vector<LiveArea>& areas, LivePlantOptions::Use use)
        : complex(loop, access_for(areas, {}, use), {.role = ControllerRole::observer}) {
        complex.connect();
    }

    net::Loop loop;
    client::ComplexClient complex;
};

}  // namespace

std::vector<LiveArea> chosen_areas(const LivePlantOptions& complex, LivePlantOptions::Use use) {
    std::vector<LiveArea> areas = complex.areas();
    if (complex.words().empty()) return areas;
    std::optional<ListsNow> now;
    std::map<std::size_t, std::vector<std::string>> names;
    for (const std::string& word : complex.words()) {
        if (const auto [area, name] = split_name(names_of_areas(areas), word); area) {
            names[*area].push_back(name);
            continue;
        }
        if (!now) now.emplace(areas, use);
        const auto found = locate_all(now->complex.lists(), word);
        if (found.size() > 1 && use == LivePlantOptions::Use::commanding)
            throw BadInput(
                fmt::format("several areas have a loop {}: write AREA:NAME for each that is meant", shown(word)));
        for (const auto& [area, name] : found) names[area].push_back(name);
    }
    if (now && !now->complex.lacking().empty()) {
        const std::string lack = fmt::format("there is no answer from {}, which may have those names too",
                                             fmt::join(now->complex.lacking(), ", "));
        if (use == LivePlantOptions::Use::commanding) throw client::AreasLacking(lack + ": write AREA:NAME");
        fmt::print(stderr, "Warning: {}.\n", lack);
    }
    std::vector<LiveArea> chosen;
    for (auto& [place, own] : names) {
        if (std::ranges::count(own, "") > 0) own.clear();
        chosen.push_back(areas[place]);
        chosen.back().plant.choose_words(std::move(own));
    }
    return chosen;
}

LivePlantOptions area_of_valve(const LivePlantOptions& options) {
    std::vector<LiveArea> areas = options.areas();
    std::vector<std::string> words = options.words();
    if (areas.empty() || words.empty()) return options;
    auto [area, name] = split_name(names_of_areas(areas), words.front());
    if (!area) area = flow_named(ListsNow(areas, LivePlantOptions::Use::commanding).complex.lists(), name).first;
    words.front() = name;
    areas[*area].plant.choose_words(std::move(words));
    return areas[*area].plant;
}

SideBySide on_each(const std::vector<LiveArea>& areas, std::function<ExitStatus(const LiveArea&)> work) {
    SideBySide task{.work = [&areas, work = std::move(work)](std::size_t area) { return work(areas[area]); }};
    for (const LiveArea& area : areas) task.areas.push_back(area.name);
    return task;
}

}  // namespace punctual::cli

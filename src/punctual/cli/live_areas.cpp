#include "punctual/cli/live_areas.hpp"

#include <fmt/format.h>

#include "punctual/client/flow_choice.hpp"
#include "punctual/core/names.hpp"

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

std::vector<std::size_t> areas_with_loop(std::span<const client::AreaLists> lists, std::string_view name) {
    std::vector<std::size_t> found;
    const auto is_it = [key = folded(name)](const FlowEntry& flow) { return !key.empty() && folded(flow.loop) == key; };
    for (std::size_t place = 0; place < lists.size(); ++place) {
        if (std::ranges::any_of(lists[place].directory->flows, is_it)) found.push_back(place);
    }
    return found;
}

std::vector<std::size_t> areas_of_bare_name(const client::ComplexClient& complex, const std::string& name,
                                            LivePlantOptions::Use use) {
    const std::vector<client::AreaLists> lists = complex.lists();
    if (std::vector<std::size_t> found = areas_with_loop(lists, name);
        !found.empty() && use == LivePlantOptions::Use::reading)
        return found;
    const auto has = [](const Directory& directory, std::string_view bare) {
        return client::FlowChoice::knows(directory, bare);
    };
    return {locate(lists, name, has).first};
}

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
        for (const std::size_t area : areas_of_bare_name(now->complex, word, use)) names[area].push_back(word);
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

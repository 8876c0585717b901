#include "punctual/cli/complex_options.hpp"

#include <fmt/format.h>

#include "punctual/client/area_lists.hpp"
#include "punctual/live/provisioning/complex_folder.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {

ComplexOptions::ComplexOptions(const RunOptions& options)
    : complex(read_complex(options.plant.folder)), runs(load_area_runs(options, complex)) {}

std::vector<std::filesystem::path> addresses_of_areas(const Complex& complex, const std::filesystem::path& folder) {
    if (std::error_code unreadable; !is_directory(folder, unreadable))
        throw BadInput(
            fmt::format("--addresses: {} is not a folder, with an AREA.toml for each area", folder.string()));
    std::vector<std::filesystem::path> files;
    std::map<std::string, std::filesystem::path> taken;
    for (const Area& area : complex.areas) {
        const std::filesystem::path& file = files.emplace_back(folder / (area.name + ".toml"));
        client::Addresses own = client::read_addresses(file);
        if (own.air) own.gateways.emplace("", *own.air);
        for (const auto& [part, endpoint] : own.gateways) {
            if (const auto [first, is_new] = taken.emplace(to_string(endpoint), file); first->second != file)
                throw BadInput(fmt::format("{}: {} is in {} too", file.string(), first->first, first->second.string()));
        }
    }
    return files;
}

std::vector<std::filesystem::path> ComplexOptions::states(const std::filesystem::path& folder) const {
    live::list_areas(folder, complex);
    std::vector<std::filesystem::path> folders;
    for (const Area& area : complex.areas) folders.push_back(folder_of_area(folder, area.name));
    return folders;
}

std::vector<std::vector<std::string>> ComplexOptions::devices(const std::vector<std::string>& names,
                                                              std::string_view for_all) const {
    std::vector<client::AreaLists> lists;
    lists.reserve(runs.size());
    for (const AreaRun& run : runs) lists.push_back({run.name, &run.plant.directory});
    const auto has = [](const Directory& directory, std::string_view name) {
        return std::ranges::any_of(directory.devices,
                                   [&](const DeviceEntry& device) { return folded(device.name) == folded(name); });
    };
    std::vector<std::vector<std::string>> parts(runs.size());
    for (const std::string& name : names) {
        if (name == for_all) {
            for (std::vector<std::string>& part : parts) part.push_back(name);
        } else {
            auto [area, bare] = locate(lists, name, has);
            parts[area].push_back(std::move(bare));
        }
    }
    return parts;
}

SideBySide ComplexOptions::on_each(std::function<ExitStatus(std::size_t area)> work) const {
    const std::vector<std::string_view> names = complex.area_names();
    return {{names.begin(), names.end()}, std::move(work)};
}

}  // namespace punctual::cli

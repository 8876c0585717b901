#include "punctual/live/provisioning/plant_numbers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/lineage.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/outside_records.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Releases up to this format shared one copy.
constexpr int last_shared_format = 4;

/// Each later format has its own, so that an earlier release can still start from its backup.
std::string extension_of(int format) { return format > last_shared_format ? fmt::format(".{}.json", format) : ".json"; }

/// Unlike the copy of the numbers, this is never written by a folder that may be a rehearsal.
Path own_numbering_in(const Path& notes) { return notes / ("numbering" + extension_of(numbering_format())); }

/// Provisioning writes them only after the files that they are made from.
bool has_parts(const StateFolder& state) {
    return std::ranges::any_of(std::array{state.air(), state.devices(), state.gateways(), state.clients()},
                               [](const Path& folder) { return fs::exists(folder) && !fs::is_empty(folder); });
}

void require_sources(const StateFolder& state) {
    std::vector<std::string> missing;
    for (const Path& file : {state.authority(), state.plant_key(), state.root / numbering_file}) {
        if (!fs::exists(file)) missing.push_back(file.filename());
    }
    if (missing.empty()) return;
    throw BadInput(
        fmt::format("{} lacks {}, without which its parts would get other keys or numbers than the plant has. Put "
                    "that back from a backup, or start a new plant in another --state folder",
                    state.root.string(), fmt::join(missing, " and ")));
}

}  // namespace

Numbering known_numbering(const StateFolder& state) {
    if (!has_parts(state)) return load_numbering(state.root / numbering_file);
    require_sources(state);
    Numbering numbering = load_numbering(state.root / numbering_file);
    for (int format = numbering_format(); format >= last_shared_format; --format) {
        if (const auto copy = record_to_read(state, "numbering", extension_of(format))) {
            Numbering outside = load_numbering(*copy);
            // One that clashes is of another copy of the folder, and not of a later time of this one.
            if (outside.directory.version > numbering.directory.version &&
                clash(numbering.directory, outside.directory).empty())
                numbering = std::move(outside);
        }
    }
    const auto gateway = std::ranges::find(numbering.directory.devices, Role::gateway, &DeviceEntry::role);
    if (gateway == numbering.directory.devices.end()) return numbering;
    try {
        const auto setup = host::read_setup<GatewaySetup>(state.gateway(gateway->name) / gateway_setup_file);
        if (setup.directory.version > numbering.directory.version) return catch_up(numbering, setup.directory);
    } catch (const std::runtime_error&) {
        return numbering;  // Provisioning writes that file again.
    }
    return numbering;
}

Directory plants_own_lists(const StateFolder& state) {
    Directory lists = load_numbering(state.root / numbering_file).directory;
    const auto notes = record_to_read(state, notes_kind, "");
    if (!notes || !fs::exists(own_numbering_in(*notes))) return lists;
    Directory outside = load_numbering(own_numbering_in(*notes)).directory;
    if (outside.version > lists.version && clash(lists, outside).empty()) return outside;
    return lists;
}

void save_numbering(const StateFolder& state, const Numbering& numbering) {
    const std::string text = to_text(numbering);
    net::write_private_file(state.root / numbering_file, text);
    // Every backup has the first version.
    if (numbering.directory.version <= 1) return;
    const auto copy = record_to_write(state, "numbering", extension_of(numbering_format()));
    if (!copy) return;
    try {
        net::make_private_folder(copy->parent_path());
        net::write_private_file(*copy, text);
        if (const auto notes = record_to_write(state, notes_kind, "")) {
            net::make_private_folder(*notes);
            net::write_private_file(own_numbering_in(*notes), text);
        }
    } catch (const std::system_error& error) {
        host::log_line(
            fmt::format("no copy is kept outside the state folder, so back that up again: {}", error.what()));
    }
}

}  // namespace punctual::live

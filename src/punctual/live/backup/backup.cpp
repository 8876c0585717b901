#include "punctual/live/backup/backup.hpp"

#include <fmt/format.h>

#include <array>
#include <boost/locale/encoding_utf.hpp>

#include "punctual/live/backup/fetch_stores.hpp"
#include "punctual/live/gateway/restored_file.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/live/provisioning/started_settings.hpp"
#include "punctual/plant/plant_copy.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Whether the file speaks of one run, or of the very folder that it is in, so that an old copy of it would mislead.
bool is_of_the_moment(const Path& file) {
    constexpr std::array extensions{".lock", ".mark",   ".note",    ".room",    ".draft",
                                    ".seen", ".unsure", ".outcome", ".obstacle"};
    constexpr std::array<std::string_view, 3> names{"place", "dialled", RestoredFile::name};
    return std::ranges::count(extensions, file.extension()) + std::ranges::count(names, file.filename().native()) > 0;
}

void copy_state(const StateFolder& state, const StateFolder& copy) {
    for (fs::recursive_directory_iterator entry(state.root, fs::directory_options::follow_directory_symlink), end;
         entry != end; ++entry) {
        const Path& path = entry->path();
        const bool is_disk = path.filename() == disk_folder && path.parent_path().parent_path() == state.gateways();
        if (is_disk || path == state.scratch() || path == state.root / "removed") entry.disable_recursion_pending();
        try {
            if (entry->is_regular_file() && !is_of_the_moment(path))
                copy_private_file(path, copy.root / path.lexically_relative(state.root));
        } catch (const fs::filesystem_error&) {
            // A running part's draft comes and goes.
            if (exists(path)) throw;
        }
    }
}

/// The manifest is JSON, which has only UTF-8. Other names are written as in a URL.
Path name_in_backup(const Path& file) {
    const std::string name = file.filename();
    if (boost::locale::conv::utf_to_utf<char>(name) == name) return file.filename();
    std::string escaped;
    for (const unsigned char byte : name) escaped += fmt::format(fmt::runtime(byte < 0x80 ? "{:c}" : "%{:02X}"), byte);
    return escaped;
}

/// Those at the top of the folder, its scenarios and its traces. Returns why the copy is not the plant, or nothing.
std::string copy_plant_files(const Path& from, const std::vector<std::string>& overrides, const Path& to) {
    for (const Path part : {"", "scenarios"}) {
        if (!is_directory(from / part)) continue;
        for (const fs::directory_entry& entry : fs::directory_iterator(from / part)) {
            if (entry.is_regular_file()) copy_private_file(entry, to / part / name_in_backup(entry));
        }
    }
    try {
        add_traces(from, overrides, to);
        return {};
    } catch (const BadInput& error) {
        return error.what();
    }
}

/// Also brings the gateways' revoked names, keys and lists into the state folder.
client::Addresses listed_gateways(const StateFolder& state) {
    net::Loop loop;
    const GatewayLists lists = Administrator(loop, state).read(known_numbering(state).directory);
    client::Addresses addresses;
    follow_lists(addresses, learn(state, lists).directory, state);
    return addresses;
}

}  // namespace

void mark_as_copy(const Path& gateway_folder) {
    net::make_private_folder(gateway_folder);
    write_folder_mark(gateway_folder, {.folder = wire::Folder::copied});
}

BackupReport back_up(const StateFolder& given, const Path& plant_folder, const Path& to, double bytes_per_s) {
    const StateFolder state{fs::canonical(given.root)};
    require_provisioned(state);
    require_new_folder(to);
    if (*weakly_canonical(absolute(to)).lexically_relative(state.root).begin() != "..")
        throw BadInput(fmt::format("{} is inside the state folder: name another", to.string()));
    if (!exists(plant_folder / "plant.toml")) {
        throw BadInput(fmt::format("the plant's files are no longer in {}: name their folder first, and give --state",
                                   plant_folder.string()));
    }
    const net::Descriptor lock = lock_for_change(state);
    Draft draft;
    draft.add(to);
    net::make_private_folder(to);
    const StateFolder copy{to / state_in_backup};
    Manifest manifest{net::utc_now()};
    BackupReport report{.flaw_in_files =
                            copy_plant_files(plant_folder, started_overrides(state), to / plant_in_backup)};

    const client::Addresses gateways = listed_gateways(state);
    report.missing = manifest.missing = fetch_stores(state, gateways, copy, bytes_per_s);
    report.stores = gateways.gateways.size() - report.missing.size();
    // The state folder comes last, so that it knows all that the stores do.
    if (report.stores > 0) learn_revoked(state);
    copy_state(state, copy);
    for (const auto& [name, endpoint] : gateways.gateways) mark_as_copy(copy.gateway(name));
    add_revoked(copy.root / revoked_file, revoked_clients(state));
    report.bytes = seal_backup(to, std::move(manifest));
    draft.keep();
    return report;
}

}  // namespace punctual::live

#include "punctual/live/provisioning/left_stores.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/membership.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/live/backup/backup.hpp"
#include "punctual/live/backup/restore.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/live/gateway/restored_file.hpp"
#include "punctual/live/gateway/unseen_backups.hpp"
#include "punctual/live/provisioning/disk_owner.hpp"
#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Has the gateway's boot counter as it then was. Each start changes that.
constexpr std::string_view left_file = "left.mark";

std::string boot_counter_in(const Path& folder) {
    std::string bytes;
    for (const Path& file : std::set<Path>(fs::directory_iterator(folder), {})) {
        if (file.extension() == ".boot") bytes += net::read_file(file);
    }
    return bytes;
}

fs::file_time_type last_written(const Path& disk) {
    auto last = fs::file_time_type::min();
    std::error_code gone;
    for (const Path& file : fs::directory_iterator(disk, gone)) {
        // A reader touches SQLite's index.
        if (!file.native().ends_with("-shm")) last = std::max(last, fs::last_write_time(file, gone));
    }
    return last;
}

}  // namespace

bool is_as_restored(const Path& folder) {
    // A gateway removes that file, and makes the mark its own, once it has met its peers.
    return exists(folder / RestoredFile::name) && read_folder_mark(folder, true).folder == wire::Folder::copied &&
           !gateway_runs(folder);
}

void note_stores_left(const StateFolder& state, const std::set<std::string>& gateways) try {
    for (const std::string& gateway : gateways) {
        const Path folder = state.gateway(gateway);
        if (exists(last_disk_of(folder)) && !may_have_left_store(state, gateway) && !gateway_runs(folder))
            net::write_private_file(folder / left_file, boot_counter_in(folder));
    }
} catch (const std::system_error& error) {
    host::log_line(fmt::format("the state folder keeps no note of where its gateways run: {}", error.what()));
}

bool may_have_left_store(const StateFolder& state, const std::string& gateway) {
    const Path folder = state.gateway(gateway);
    return is_as_restored(folder) ||
           (exists(folder / left_file) && net::read_file(folder / left_file) == boot_counter_in(folder));
}

void set_left_stores_aside(const StateFolder& state, const Directory& lists, const Answered& answered) {
    const std::set<std::string> listed = gateway_names(lists);
    std::set<std::string> left;
    std::ranges::copy_if(listed, std::inserter(left, left.end()), [&](const std::string& gateway) {
        const Path folder = state.gateway(gateway);
        // One that answered from here may have stopped since, or be in a container that hides its process.
        return answered.gateways.contains(gateway) && !gateway_runs(folder) &&
               last_written(folder / disk_folder) < answered.since - 1s;
    });
    if (left.empty() || left.size() + 1 < listed.size()) return;
    const auto has_store = [&](const std::string& gateway) { return exists(state.gateway(gateway) / disk_folder); };
    // The silent one has moved with the others, unless they had gone before it. If a backup lacked one of their
    // stores, the silent one's may have the only copies of some rows.
    const bool has_moved = std::ranges::all_of(left, has_store);
    for (const std::string& gateway : listed) {
        const Path folder = state.gateway(gateway);
        const bool is_left = left.contains(gateway) || (has_moved && may_have_left_store(state, gateway));
        if (!is_left || !has_store(gateway)) continue;
        const Path aside = state.root / "removed" / fmt::format("{}.disk.{}", gateway, to_the_second(net::utc_now()));
        net::make_private_folder(aside.parent_path());
        for (const std::string_view file : {RestoredFile::name, UnseenBackups::name}) fs::remove(folder / file);
        fs::rename(folder / disk_folder, aside);
        host::log_line(
            fmt::format("{} runs from a copy of its folder, so its old store is now in {}, and can be deleted", gateway,
                        aside.string()));
    }
}

void doubt_left_stores(const StateFolder& state, const Directory& lists, const Answered& answered) {
    for (const DeviceEntry& node : lists.devices) {
        if (node.role != Role::gateway || answered.gateways.contains(node.name)) continue;
        const Path folder = state.gateway(node.name);
        if (!exists(folder / disk_folder) || gateway_runs(folder) || is_as_restored(folder)) continue;
        if (const Path counter = host::boot_counter_path(folder, node.address); exists(counter)) {
            const auto age = std::chrono::floor<Duration>(answered.since - last_write_time(counter));
            host::BootCounterFile(counter).write(host::read_boot_count(counter) + boot_counts_used_in(age));
        }
        mark_as_copy(folder);
        vouch_for(state, node.name, "the state folder's own store, recovered");
    }
}

}  // namespace punctual::live

#include "punctual/live/backup/unfinished_restore.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/live/provisioning/folder_mark.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// A folder, with a file for each part that holds the part's path.
Path restore_mark(const Path& folder) { return folder / "restore.unfinished"; }

std::vector<Path> entries_of(const Path& folder) {
    std::error_code none;
    return {fs::directory_iterator(folder, none), {}};
}

bool is_lock(const Path& file) { return file.extension() == ".lock"; }

void refuse_used_stores(const StateFolder& state, const Path& part) {
    for (const Path& gateway : entries_of(state.gateways())) {
        const Path disk = gateway / disk_folder;
        if ((!part.empty() && state.root / part != disk) || is_absent_or_empty(disk)) continue;
        if (read_folder_mark(gateway, false).folder != wire::Folder::own) continue;
        throw BadInput(
            fmt::format("{} has been used since a restore that did not finish: move it away first", disk.string()));
    }
}

}  // namespace

void mark_unfinished(const Path& folder, const Path& part, Draft& draft) {
    const Path mark = restore_mark(folder);
    if (!exists(mark)) draft.add(mark);
    net::make_private_folder(mark);
    net::write_private_file(mark / fmt::format("{}.part", entries_of(mark).size()), part.native());
    net::sync_folder_of(mark);
}

void mark_finished(const Path& folder) {
    if (!exists(restore_mark(folder))) return;
    // In one step, so that no part stays marked alone.
    const Path done = folder / "restore.finished";
    fs::remove_all(done);
    fs::rename(restore_mark(folder), done);
    fs::remove_all(done);
    net::sync_folder_of(done);
}

void refuse_unfinished_restore(const Path& folder) {
    if (std::error_code unreadable; exists(restore_mark(folder), unreadable))
        throw BadInput(fmt::format("the restore of {} has not finished: run that command again", folder.string()));
}

void undo_unfinished_restore(const Path& folder) {
    const Path mark = restore_mark(folder);
    if (std::error_code unreadable; !exists(mark, unreadable)) return;
    for (const Path& file : entries_of(mark)) {
        if (file.extension() != ".part") continue;
        const Path part = net::read_file(file);
        refuse_used_stores({folder}, part);
        for (const Path& entry : entries_of(folder / part)) {
            if (entry.filename() != mark.filename() && !(part.empty() && is_lock(entry))) fs::remove_all(entry);
        }
    }
    mark_finished(folder);
}

bool is_vacant(const Path& folder) { return std::ranges::all_of(entries_of(folder), is_lock); }

}  // namespace punctual::live

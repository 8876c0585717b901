#include "punctual/live/provisioning/founding.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "punctual/live/provisioning/folder_mark.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

Path mark_file(const StateFolder& state) { return state.root / "new.mark"; }

std::string mark_text(const Path& file) {
    const FileIdentity identity = identity_of(file);
    return fmt::format("{} {}.{:09}\n", identity.inode, identity.born_s, identity.born_ns);
}

}  // namespace

void note_new_plant(const StateFolder& state) {
    net::write_private_file(mark_file(state), "");
    std::ofstream(mark_file(state)) << mark_text(mark_file(state));
    net::require_success(fsync(net::open_file(mark_file(state), O_WRONLY).number()) == 0, mark_file(state).native());
}

void note_founded(const StateFolder& state) {
    if (!exists(state.root / founded_file)) net::write_private_file(state.root / founded_file, "");
    fs::remove(mark_file(state));
}

bool is_founded(const StateFolder& state) {
    if (exists(state.root / founded_file)) return true;
    std::error_code no_folder;
    for (const Path& gateway : fs::directory_iterator(state.gateways(), no_folder)) {
        for (const Path& file : fs::directory_iterator(gateway, no_folder)) {
            if (file.extension() == ".boot" && fs::file_size(file) > 0) return true;
        }
    }
    return false;
}

bool is_new_plant(const StateFolder& state) {
    const Path mark = mark_file(state);
    return !is_founded(state) && exists(mark) && net::read_file(mark) == mark_text(mark);
}

}  // namespace punctual::live

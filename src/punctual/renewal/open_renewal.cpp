#include "punctual/renewal/open_renewal.hpp"

#include <fmt/format.h>

#include "punctual/live/provisioning/folder_mark.hpp"

namespace punctual::renewal {
namespace {

/// The note names the inode and the time of birth of its folder, which no copy has.
std::string note_text(const live::Path& file, std::uint32_t generation, OpenRenewal kind) {
    const live::FileIdentity folder = live::identity_of(file.parent_path());
    return fmt::format("punctual open renewal 1\n{} {} {} {}.{:09}\n", generation,
                       kind == OpenRenewal::after_theft ? "stolen" : "planned", folder.inode, folder.born_s,
                       folder.born_ns);
}

}  // namespace

OpenRenewal read_open_renewal(const live::StateFolder& state, std::uint32_t generation) {
    const live::Path file = state.open_renewal();
    for (const OpenRenewal kind : {OpenRenewal::planned, OpenRenewal::after_theft}) {
        if (exists(file) && net::read_file(file) == note_text(file, generation, kind)) return kind;
    }
    return OpenRenewal::none;
}

void write_open_renewal(const live::StateFolder& state, std::uint32_t generation, OpenRenewal kind) {
    const live::Path file = state.open_renewal();
    net::make_private_folder(file.parent_path());
    net::sync_folder_of(file.parent_path());
    net::write_private_file(file, note_text(file, generation, kind));
}

void close_renewal(const live::StateFolder& state) {
    const live::Path folder = state.open_renewal().parent_path();
    remove_all(folder);
    net::sync_folder_of(folder);
}

}  // namespace punctual::renewal

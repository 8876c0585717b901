#include "punctual/live/provisioning/folder_mark.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "punctual/host/setup_file.hpp"

namespace punctual::live {
namespace {

struct Mark {
    static constexpr std::string_view heading = "punctual folder mark 1\n";
    FileIdentity file;
    wire::Revoked revoked;
    static auto fields(auto& self) { return std::tie(self.file, self.revoked.folder, self.revoked.names); }
};

}  // namespace

FileIdentity identity_of(const Path& file) {
    struct statx found {};
    net::require_success(statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &found) == 0, file.native());
    return {found.stx_ino, static_cast<std::uint64_t>(found.stx_btime.tv_sec), found.stx_btime.tv_nsec};
}

wire::Revoked read_folder_mark(const Path& folder, bool has_run) {
    const Path file = folder / folder_mark_file;
    try {
        if (!exists(file)) return {.folder = has_run ? wire::Folder::own : wire::Folder::fresh};
        Mark mark = host::read_setup<Mark>(file);
        if (mark.file != identity_of(file)) mark.revoked.folder = wire::Folder::copied;
        return mark.revoked;
    } catch (const std::runtime_error&) {
        return {.folder = wire::Folder::copied};
    }
}

void write_folder_mark(const Path& folder, const wire::Revoked& revoked) {
    const Path file = folder / folder_mark_file;
    const Path draft = file.string() + ".draft";
    const net::Descriptor descriptor = net::open_file(draft, O_WRONLY | O_CREAT | O_TRUNC);
    const std::string text = host::setup_text(Mark{identity_of(draft), revoked});
    net::overwrite(descriptor, text, draft);
    rename(draft, file);
    net::sync_folder_of(file);
}

}  // namespace punctual::live

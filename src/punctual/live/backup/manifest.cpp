#include "punctual/live/backup/manifest.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>

#include <nlohmann/json.hpp>

#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view manifest_file = "backup.json";
constexpr int backup_format = 1;

std::uint32_t crc_of(const Path& path) {
    const net::Descriptor file = net::open_file(path, O_RDONLY);
    std::vector<Bytef> block(1 << 20);
    uLong crc = 0;
    while (const ssize_t size = read(file.number(), block.data(), block.size())) {
        net::require_success(size > 0, path.native());
        crc = crc32_z(crc, block.data(), static_cast<std::size_t>(size));
    }
    return static_cast<std::uint32_t>(crc);
}

void sync_file(const Path& path) {
    net::require_success(fsync(net::open_file(path, O_RDONLY).number()) == 0, path.native());
    net::sync_folder_of(path);
}

Manifest read_manifest(const Path& file) try {
    const auto json = nlohmann::json::parse(net::read_file(file));
    if (const int format = json.at("format"); format != backup_format) {
        throw BadInput(
            fmt::format("{} is in format {}, and this program reads format {}: use the release that wrote it",
                        file.string(), format, backup_format));
    }
    return {UtcTime{json.at("begun_unix_s").get<std::uint32_t>() * 1s}, json.at("missing"), json.at("files")};
} catch (const nlohmann::json::exception& error) {
    throw BadInput(fmt::format("{} is damaged: {}", file.string(), error.what()));
}

}  // namespace

std::uint64_t seal_backup(const Path& backup, Manifest manifest) {
    std::uint64_t bytes = 0;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(backup)) {
        if (!entry.is_regular_file()) continue;
        sync_file(entry);
        manifest.files[entry.path().lexically_relative(backup)] = crc_of(entry);
        bytes += entry.file_size();
    }
    const nlohmann::ordered_json json{{"format", backup_format},
                                      {"begun", to_the_second(manifest.begun)},
                                      {"begun_unix_s", manifest.begun.time_since_epoch() / 1s},
                                      {"missing", manifest.missing},
                                      {"files", manifest.files}};
    net::write_private_file(backup / manifest_file, json.dump(1) + '\n');
    return bytes;
}

Manifest open_backup(const Path& backup) {
    if (!is_regular_file(backup / manifest_file))
        throw BadInput(fmt::format("{} is no finished backup: it has no {}", backup.string(), manifest_file));
    Manifest manifest = read_manifest(backup / manifest_file);
    for (const auto& [name, crc] : manifest.files) {
        const Path path = Path(name).lexically_normal();
        const bool is_inside = path == name && (*path.begin() == plant_in_backup || *path.begin() == state_in_backup);
        if (is_inside && is_regular_file(backup / path) && crc_of(backup / path) == crc) continue;
        throw BadInput(fmt::format("{} is missing, or is not as it was saved: use another copy of the backup",
                                   (backup / path).string()));
    }
    return manifest;
}

void copy_private_file(const Path& from, const Path& to) {
    net::make_private_folder(to.parent_path());
    fs::copy_file(from, to);
    fs::permissions(to, fs::perms::owner_read | fs::perms::owner_write);
    sync_file(to);
}

Draft::~Draft() {
    std::error_code stays;
    for (const auto& [folder, was_there] : folders_) {
        for (const Path& entry : std::vector<Path>(fs::directory_iterator(folder, stays), {}))
            fs::remove_all(entry, stays);
        if (!was_there) fs::remove(folder, stays);
    }
}

void require_new_folder(const Path& folder) {
    if (!is_absent_or_empty(folder))
        throw BadInput(fmt::format("{} is there already: name a new or empty folder", folder.string()));
}

}  // namespace punctual::live

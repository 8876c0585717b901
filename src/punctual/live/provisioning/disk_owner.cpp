#include "punctual/live/provisioning/disk_owner.hpp"

#include <fmt/format.h>
#include <nettle/hmac.h>

#include "punctual/core/lineage.hpp"
#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/store_tracker.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/migration/kinship.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

constexpr const char* plant_note = "plant";
/// In the gateway's folder, once it has had a store that names the plant.
constexpr std::string_view named_file = "store.named";
/// Likewise, while its store is not in the folder. It has the store's path.
constexpr std::string_view elsewhere_file = "disk.note";

/// A disk may be thrown away, so this tells nothing of the key.
Buffer fingerprint(const Key& plant_key) {
    const Buffer purpose = encoded(std::string("punctual store"));
    hmac_sha256_ctx context{};
    hmac_sha256_set_key(&context, plant_key.size(), plant_key.data());
    hmac_sha256_update(&context, purpose.size(), purpose.data());
    Buffer digest(SHA256_DIGEST_SIZE);
    hmac_sha256_digest(&context, digest.size(), digest.data());
    return digest;
}

std::optional<StoreContents> readable_contents(const Path& disk) {
    try {
        return read_contents(disk);
    } catch (const std::runtime_error&) {
        return std::nullopt;
    }
}

bool is_blank(const StoreContents& contents) { return contents.end == 0 && contents.notes.empty(); }

}  // namespace

DiskOwner::DiskOwner(const GatewaySettings& settings, const GatewaySetup& setup)
    : folder_(settings.folder),
      disk_(settings.disk.value_or(folder_ / disk_folder)),
      directory_(setup.directory),
      plant_(fingerprint(setup.plant_key)),
      adopt_(settings.adopt_disk),
      has_run_(host::read_boot_count(host::boot_counter_path(folder_, setup.gateway.address)) > 0),
      upgrading_(has_run_ && !exists(folder_ / named_file)) {}

void DiskOwner::check() const {
    if (const auto contents = readable_contents(disk_)) judge(*contents);
}

void DiskOwner::prepare() const {
    if (has_run_) return;
    if (const auto contents = readable_contents(disk_); !contents || !is_blank(*contents)) return;
    StoreWrite first{.notes = StoreTracker::first_notes(exists(folder_ / founded_file))};
    first.notes[plant_note] = to_note(plant_);
    // If the disk is full, the gateway writes them when it can.
    std::ignore = DiskWriter(disk_).write(first);
}

Notes DiskOwner::take(DiskWriter& writer) const {
    const StoreContents contents = writer.contents();
    judge(contents);
    note_place();
    StoreWrite naming{.notes = adopt_ ? Kinship::vouching_notes() : Notes{}};
    if (find_note<Buffer>(contents.notes, plant_note) != plant_) naming.notes[plant_note] = to_note(plant_);
    naming.notes.merge(first_lists_notes(directory_, contents.notes));
    if (!naming.notes.empty() && writer.write(naming)) return naming.notes;
    try {
        if (!exists(folder_ / named_file)) net::write_private_file(folder_ / named_file, "");
    } catch (const std::system_error&) {
        return {};  // The next start tries again.
    }
    return {};
}

void DiskOwner::note_place() const try {
    const Path disk = absolute(disk_);
    if (disk == absolute(folder_ / disk_folder)) {
        std::filesystem::remove(folder_ / elsewhere_file);
    } else if (disk != last_disk_of(folder_)) {
        net::write_private_file(folder_ / elsewhere_file, disk.native());
    }
} catch (const std::system_error& error) {
    host::log_line(fmt::format("a backup while this gateway is off may not find its store: {}", error.what()));
}

Path last_disk_of(const Path& folder) {
    return exists(folder / elsewhere_file) ? Path(net::read_file(folder / elsewhere_file)) : folder / disk_folder;
}

void DiskOwner::judge(const StoreContents& contents) const {
    constexpr std::string_view cure = "Move it away, and the other gateways fill a new one";
    if (const auto plant = find_note<Buffer>(contents.notes, plant_note)) {
        if (*plant == plant_) return;
        throw BadInput(fmt::format("{} holds the store of another plant, or of this one under other keys. {}",
                                   disk_.string(), cure));
    }
    if (adopt_ || is_blank(contents)) return;
    std::string doubt = clash(directory_, lists_in(contents.notes));
    // A note that is there but damaged is written again.
    if (doubt.empty() && !upgrading_ && !contents.notes.contains(plant_note)) {
        doubt = "this gateway's folder did not last run under that release";
    }
    if (doubt.empty()) return;
    throw BadInput(
        fmt::format("{} holds a store of 0.1.0, which names no plant and may be another's: {}. {}. If you "
                    "know that it is this plant's, start `punctual gateway` once with {}",
                    disk_.string(), doubt, cure, adopt_option));
}

}  // namespace punctual::live

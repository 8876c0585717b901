#include "punctual/client/seen_file.hpp"

#include <unistd.h>

#include <boost/crc.hpp>

#include "punctual/client/plant_tag.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/net/files.hpp"

// The file is overwritten in place, so that a full disk takes it and a backup meets no draft that vanishes. Several
// processes may share it, and an earlier, longer text may leave its end behind.
namespace punctual::client {
namespace {

constexpr std::string_view heading = "punctual stores seen 1\n";

std::string text_of(const PlantTag& plant, const wire::StoresSeen& seen) {
    Buffer bytes = encoded(plant);
    encode(bytes, seen);
    boost::crc_32_type crc;
    crc.process_bytes(bytes.data(), bytes.size());
    encode(bytes, std::uint32_t{crc.checksum()});
    return std::string(heading).append(bytes.begin(), bytes.end());
}

wire::StoresSeen seen_in(const std::string& text, const PlantTag& own) {
    if (!text.starts_with(heading)) return {};
    const Buffer bytes(text.begin() + heading.size(), text.end());
    codec::Decoder decoder(bytes);
    PlantTag plant;
    wire::StoresSeen seen;
    decoder.take(plant);
    decoder.take(seen);
    return decoder.ok() && text.starts_with(text_of(plant, seen)) && plant.matches(own) ? seen : wire::StoresSeen{};
}

void overwrite(const std::filesystem::path& path, const std::string& text) {
    const bool is_new = !exists(path);
    const net::Descriptor file = net::open_file(path, O_WRONLY | O_CREAT);
    if (is_new) net::sync_folder_of(path);
    net::overwrite(file, text, path);
}

}  // namespace

SeenFile::SeenFile(const Access& access) : credential_(access.credential) {
    if (!access.credential.file || !net::identity_of(access.credential).may_command()) return;
    path_ = absolute(access.credential.file->path()).parent_path() / name;
    try {
        last_ = seen_in(net::read_file(path_), PlantTag::of(credential_));
    } catch (const std::system_error&) {
        last_ = {};
    }
}

void SeenFile::keep(const wire::StoresSeen& seen) {
    if (path_.empty() || !write_.is_done() || std::exchange(last_, seen) == seen) return;
    write_.start([path = path_, text = text_of(PlantTag::of(credential_), seen)] { overwrite(path, text); });
}

void SeenFile::finish(const wire::StoresSeen& seen) {
    if (!write_.is_done(BackgroundWrite::exit_patience)) return;
    keep(seen);
    write_.is_done(BackgroundWrite::exit_patience);
}

}  // namespace punctual::client

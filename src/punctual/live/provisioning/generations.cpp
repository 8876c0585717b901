#include "punctual/live/provisioning/generations.hpp"

#include <fmt/format.h>

#include <charconv>

#include "punctual/net/credential.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view authority_record = "oldest.authority";

Path file_of(const Path& record, std::uint64_t generation) { return fmt::format("{}-{}", record.string(), generation); }

}  // namespace

std::map<std::uint64_t, Path> generations_of(const Path& record) {
    std::map<std::uint64_t, Path> found;
    std::error_code no_folder;
    for (const Path& file : fs::directory_iterator(record.parent_path(), no_folder)) {
        const std::string name = file.filename();
        const std::string digits = name.substr(name.rfind('-') + 1);
        std::uint64_t generation = 0;
        std::from_chars(digits.data(), digits.data() + digits.size(), generation);
        if (name == file_of(record, generation).filename()) found[generation] = file;
    }
    return found;
}

void write_generation(const Path& record, std::uint64_t generation, std::string_view text) {
    net::write_private_file(file_of(record, generation), text);
    for (const auto& [other, file] : generations_of(record)) {
        if (other < generation) fs::remove(file);
    }
}

std::uint32_t read_oldest_authority(const Path& folder) {
    const auto files = generations_of(folder / authority_record);
    return files.empty() ? 0 : static_cast<std::uint32_t>(files.rbegin()->first);
}

void write_oldest_authority(const Path& folder, std::uint32_t generation) {
    if (read_oldest_authority(folder) < generation) write_generation(folder / authority_record, generation, "");
}

void refuse_retired(const Path& folder, const Path& credential, std::string_view remedy) {
    const std::uint32_t oldest = read_oldest_authority(folder);
    if (oldest == 0 || net::facts_of(net::Credential{net::read_file(credential)}).authority >= oldest) return;
    throw BadInput(fmt::format(
        "{} is from an authority that has been retired: {}. If no newer one is left, delete {}, start the plant, and "
        "run `punctual renew authority --stolen`",
        credential.string(), remedy, file_of(folder / authority_record, oldest).string()));
}

}  // namespace punctual::live

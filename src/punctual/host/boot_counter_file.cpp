#include "punctual/host/boot_counter_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <charconv>

#include "punctual/host/log_line.hpp"

namespace punctual::host {
namespace {

constexpr std::string_view heading = "punctual boot counter 1: ";
constexpr std::string_view fence_heading = "punctual fence 1: ";

std::string line_for(std::uint64_t value) { return fmt::format("{}{:010}\n", heading, value); }

std::filesystem::path note_path(std::filesystem::path counter) { return counter.replace_extension(".note"); }

std::filesystem::path fence_path(std::filesystem::path counter, FlowId flow) {
    return counter.replace_extension(fmt::format(".{}.fence", number(flow)));
}

/// A line that differs for each start of each machine.
std::string machine_start() { return net::read_file("/proc/sys/kernel/random/boot_id"); }

}  // namespace

std::filesystem::path boot_counter_path(const std::filesystem::path& folder, Address address) {
    return folder / fmt::format("{}.boot", number(address));
}

BootCounterFile::BootCounterFile(const std::filesystem::path& path)
    : path_(path), file_(net::open_file(path, O_RDWR | O_CREAT)) {
    if (!net::try_lock(file_)) {
        throw std::runtime_error(fmt::format("{} is in use: that node is running already", path.string()));
    }
    const std::string text = net::read_file(path);
    std::from_chars(text.data() + std::min(heading.size(), text.size()), text.data() + text.size(), value_);
    if (!text.empty() && text != line_for(value_)) {
        throw std::runtime_error(fmt::format("{} is damaged, or is not a boot counter of this version", path.string()));
    }
    store(value_ + 1);
    if (text.empty()) net::sync_folder_of(path);
}

void BootCounterFile::write(std::uint64_t value) {
    if (value != stored_) store(value);
    value_ = value;
}

std::uint64_t BootCounterFile::read_note() const {
    if (!std::filesystem::exists(note_path(path_))) return 0;
    const std::string text = net::read_file(note_path(path_));
    std::uint64_t value = 0;
    const char* rest = std::from_chars(text.data(), text.data() + text.size(), value).ptr;
    return rest == fmt::format(" {}", machine_start()) ? value : 0;
}

void BootCounterFile::write_note(std::uint64_t value) {
    // This works on a full disk too.
    std::filesystem::remove(note_path(path_));
    if (value != 0)
        net::write_private_file(note_path(path_), fmt::format("{} {}", value, machine_start()), net::Sync::no);
}

Serial BootCounterFile::read_fence(FlowId flow) const {
    if (!std::filesystem::exists(fence_path(path_, flow))) return 0;
    const std::string text = net::read_file(fence_path(path_, flow));
    // A loss of power may have left it empty.
    if (!text.starts_with(fence_heading)) return 0;
    Serial serial = 0;
    std::from_chars(text.data() + fence_heading.size(), text.data() + text.size(), serial);
    return serial;
}

void BootCounterFile::write_fence(FlowId flow, Serial serial) {
    try {
        net::write_private_file(fence_path(path_, flow), fmt::format("{}{}\n", fence_heading, serial), net::Sync::no);
    } catch (const std::system_error& error) {
        // A full disk must not stop the valve, whose fence holds for as long as it runs.
        log_line(fmt::format("a restart would lose this valve's fence: {}", error.what()));
    }
}

void BootCounterFile::let_go() {
    write(value_ + 1);
    file_ = net::Descriptor();
}

void BootCounterFile::store(std::uint64_t value) {
    const std::string line = line_for(value);
    const bool written = pwrite(file_.number(), line.data(), line.size(), 0) == std::ssize(line);
    net::require_success(written && fdatasync(file_.number()) == 0, path_.native());
    stored_ = value;
}

}  // namespace punctual::host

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

std::string fence_line(Serial serial) { return fmt::format("{}{:020}\n", fence_heading, serial); }

void overwrite(const net::Descriptor& file, const std::string& line, const std::filesystem::path& path) {
    net::require_success(pwrite(file.number(), line.data(), line.size(), 0) == std::ssize(line), path.native());
}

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

std::uint64_t read_boot_count(const std::filesystem::path& path) {
    const std::string text = std::filesystem::exists(path) ? net::read_file(path) : "";
    std::uint64_t value = 0;
    std::from_chars(text.data() + std::min(heading.size(), text.size()), text.data() + text.size(), value);
    if (!text.empty() && text != line_for(value)) {
        throw std::runtime_error(fmt::format("{} is damaged, or is not a boot counter of this version", path.string()));
    }
    return value;
}

BootCounterFile::BootCounterFile(const std::filesystem::path& path)
    : path_(path), file_(net::open_file(path, O_RDWR | O_CREAT)) {
    if (!net::try_lock(file_)) {
        throw std::runtime_error(fmt::format("{} is in use: that node is running already", path.string()));
    }
    value_ = read_boot_count(path);
    store(value_ + 1);
    if (value_ == 0) net::sync_folder_of(path);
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
    try {
        if (value != 0)
            net::write_private_file(note_path(path_), fmt::format("{} {}", value, machine_start()), net::Sync::no);
    } catch (const std::system_error&) {
        // With no note, the next start only spends more of its budget.
    }
}

Serial BootCounterFile::read_fence(FlowId flow) const {
    const std::filesystem::path path = fence_path(path_, flow);
    const std::string text = std::filesystem::exists(path) ? net::read_file(path) : "";
    // A loss of power before its first sync leaves it empty, or full of zeros.
    const bool blank = text.find_first_not_of('\0') == std::string::npos;
    try {
        if (blank) overwrite(net::open_file(path, O_WRONLY | O_CREAT | O_TRUNC), fence_line(0), path);
        if (blank || !named_.contains(flow)) net::sync_folder_of(path);
        named_.insert(flow);
    } catch (const std::system_error&) {
        // The first command tries again.
        named_.erase(flow);
    }
    if (blank) return 0;
    Serial serial = 0;
    std::from_chars(text.data() + std::min(fence_heading.size(), text.size()), text.data() + text.size(), serial);
    if (text != fence_line(serial) && text != fmt::format("{}{}\n", fence_heading, serial)) {
        throw std::runtime_error(
            fmt::format("{} is damaged: stop every controller but the one that is to have this valve, and delete it",
                        path.string()));
    }
    return serial;
}

void BootCounterFile::write_fence(FlowId flow, Serial serial) {
    const std::filesystem::path path = fence_path(path_, flow);
    try {
        if (!std::filesystem::exists(path)) named_.erase(flow);
        const net::Descriptor file = net::open_file(path, O_WRONLY | O_CREAT);
        overwrite(file, fence_line(serial), path);
        net::require_success(fdatasync(file.number()) == 0, path.native());
        if (!named_.contains(flow)) net::sync_folder_of(path);
        named_.insert(flow);
        fence_failed_ = false;
    } catch (const std::system_error& error) {
        if (!std::exchange(fence_failed_, true))
            log_line(fmt::format("this valve can't keep its fence, so it obeys no new controller: {}", error.what()));
        throw;
    }
}

void BootCounterFile::let_go() { file_ = net::Descriptor(); }

void BootCounterFile::store(std::uint64_t value) {
    overwrite(file_, line_for(value), path_);
    net::require_success(fdatasync(file_.number()) == 0, path_.native());
    stored_ = value;
}

}  // namespace punctual::host

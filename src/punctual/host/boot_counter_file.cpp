#include "punctual/host/boot_counter_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "punctual/host/log_line.hpp"
#include "punctual/migration/fence_files.hpp"

namespace punctual::host {
namespace {

using Fences = BootCounterFile::Fences;

/// The loop waits this long for a fence, so that a sound disk's costs a command no more than its sync.
constexpr Duration quick_sync = 10ms;
/// The device's other valves get no watchdog while a new one waits for its line.
constexpr Duration new_line_patience = 50ms;

/// With the count's line it takes 64 bytes, so that no line of 32 after it crosses a sector.
constexpr std::string_view fences_heading = "flow  next serial to accept\n";

/// A file without fences stays in the first format, which has only this line.
std::string count_line(std::uint64_t count, bool with_fences) {
    return fmt::format("punctual boot counter {}: {:010}\n", with_fences ? 2 : 1, count);
}

std::string fence_line(FlowId flow, Serial serial) { return fmt::format("{:<10} {:020}\n", number(flow), serial); }

std::string text_of(std::uint64_t count, const Fences& fences) {
    std::string text = count_line(count, !fences.empty());
    if (!fences.empty()) text += fences_heading;
    for (const auto& [flow, serial] : fences) text += fence_line(flow, serial);
    return text;
}

std::uint64_t number_at(std::string_view text, std::size_t place) {
    std::uint64_t value = 0;
    std::from_chars(text.data() + std::min(place, text.size()), text.data() + text.size(), value);
    return value;
}

std::pair<std::uint64_t, Fences> read_counter(const std::filesystem::path& path) {
    std::string text = std::filesystem::exists(path) ? net::read_file(path) : "";
    // A loss of power as a line is added, the first one too, can leave zeros in its place, or nothing.
    if (text.empty() || text == std::string(count_line(0, false).size(), '\0')) return {};
    text.erase(text.find_last_not_of('\0') + 1);
    const std::uint64_t count = number_at(text, text.find(": ") + 2);
    Fences fences;
    for (std::size_t place = count_line(0, true).size() + fences_heading.size(); place < text.size();
         place += fence_line({}, 0).size())
        fences.emplace_back(static_cast<FlowId>(number_at(text, place)), number_at(text, place + 11));
    if (text == text_of(count, fences) || text == count_line(count, true)) return {count, fences};
    throw std::runtime_error(fmt::format("{} is damaged, or is not a boot counter of this version", path.string()));
}

std::filesystem::path note_path(std::filesystem::path counter) { return counter.replace_extension(".note"); }

}  // namespace

std::string machine_start() { return net::read_file("/proc/sys/kernel/random/boot_id"); }

std::filesystem::path boot_counter_path(const std::filesystem::path& folder, Address address) {
    return folder / fmt::format("{}.boot", number(address));
}

std::uint64_t read_boot_count(const std::filesystem::path& path) { return read_counter(path).first; }

BootCounterFile::BootCounterFile(const std::filesystem::path& path)
    : path_(path), file_(net::open_file(path, O_RDWR | O_CREAT)) {
    if (!net::try_lock(file_)) {
        throw std::runtime_error(fmt::format("{} is in use: that node is running already", path.string()));
    }
    std::tie(value_, fences_) = read_counter(path);
    if (value_ == 0) net::sync_folder_of(path);
    store(value_ + 1);
}

void BootCounterFile::write(std::uint64_t value) {
    try {
        if (is_preparing()) throw std::runtime_error(path_.string() + ": the disk does not answer");
        await_prepared();
        if (value != stored_) store(value);
    } catch (const std::runtime_error& error) {
        if (!std::exchange(count_failed_, true))
            log_line(fmt::format("its boot counter can't be stored: {}", error.what()));
        throw;
    }
    count_failed_ = false;
    value_ = value;
}

void BootCounterFile::prepare(std::uint64_t value) {
    if (is_preparing()) return;
    await_prepared();
    if (value > stored_) store_in_background(value, fences_);
}

void BootCounterFile::store_in_background(std::uint64_t value, Fences fences) const {
    prepared_ = std::async(std::launch::async, [file = net::Descriptor(fcntl(file_.number(), F_DUPFD_CLOEXEC, 0)),
                                                fences = std::move(fences), path = path_, value] {
        net::overwrite(file, text_of(value, fences), path);
        return std::pair(value, fences);
    });
}

bool BootCounterFile::is_preparing() const {
    return prepared_.valid() && prepared_.wait_for(0s) != std::future_status::ready;
}

void BootCounterFile::await_prepared() const {
    try {
        if (prepared_.valid()) std::tie(stored_, fences_) = prepared_.get();
    } catch (const std::system_error& error) {
        last_failure_ = error.what();  // The next call tries again.
    }
}

std::uint64_t BootCounterFile::read_note() const {
    if (!std::filesystem::exists(note_path(path_))) return 0;
    const std::string text = net::read_file(note_path(path_));
    std::uint64_t value = 0;
    const char* rest = std::from_chars(text.data(), text.data() + text.size(), value).ptr;
    return rest == fmt::format(" {}", machine_start()) ? value : 0;
}

void BootCounterFile::clear_stale_note() {
    if (has_stale_note_) write_note(0);
}

void BootCounterFile::write_note(std::uint64_t value) {
    has_stale_note_ = true;
    try {
        // This works on a full disk too.
        std::filesystem::remove(note_path(path_));
        has_stale_note_ = false;
        if (value != 0)
            net::write_private_file(note_path(path_), fmt::format("{} {}", value, machine_start()), net::Sync::no);
    } catch (const std::system_error&) {
        // With no note, the next start only spends more of its budget.
    }
}

Serial BootCounterFile::read_fence(FlowId flow) const {
    if (!is_preparing()) await_prepared();
    const auto line = std::ranges::find(fences_, flow, &Fences::value_type::first);
    const std::filesystem::path old_file = fence_path(path_, flow);
    const Serial serial = std::max(line != fences_.end() ? line->second : 0, read_fence_file(old_file));
    if (line == fences_.end() && serial == 0) {
        // A line that is left out now comes with the valve's first fence.
        if (prepared_.valid()) return 0;
        store_in_background(stored_, fences_with(flow, 0));
        if (prepared_.wait_for(new_line_patience) == std::future_status::ready) await_prepared();
        return 0;
    }
    try {
        if (line == fences_.end() || line->second != serial) store_fence(flow, serial);
        std::filesystem::remove(old_file);
    } catch (const std::system_error&) {
        return serial;  // The next controller's first command tries again.
    }
    return serial;
}

void BootCounterFile::write_fence(FlowId flow, Serial serial) { store_fence(flow, serial); }

bool BootCounterFile::write_fence_soon(FlowId flow, Serial serial) {
    const auto begun = begun_fences_.find(flow);
    if (begun == begun_fences_.end() || begun->second != serial) waiting_fences_[flow] = serial;
    if (!is_preparing()) await_prepared();
    if (waiting_fences_.contains(flow)) {
        if (prepared_.valid()) return false;
        for (const auto& [valve, fence] : waiting_fences_) add_line(valve);
        Fences next = fences_;
        for (auto& [valve, fence] : next) {
            if (waiting_fences_.contains(valve)) fence = begun_fences_[valve] = waiting_fences_.at(valve);
        }
        waiting_fences_.clear();
        store_in_background(stored_, std::move(next));
        if (prepared_.wait_for(quick_sync) == std::future_status::ready) await_prepared();
    }
    const bool failed = std::ranges::count(fences_, std::pair(flow, serial)) == 0;
    // Once it is stored, it does not wait for the write of other valves' fences.
    if (failed && prepared_.valid()) return false;
    begun_fences_.erase(flow);
    if (!std::exchange(fence_failed_, failed) && failed)
        log_line(fmt::format("this valve can't keep its fence, so it obeys no new controller: {}", last_failure_));
    if (failed) throw std::runtime_error(last_failure_);
    return true;
}

std::size_t BootCounterFile::add_line(FlowId flow) const {
    auto line = std::ranges::find(fences_, flow, &Fences::value_type::first);
    // It stays even if the write fails: the file may have grown by it.
    if (line == fences_.end()) line = fences_.emplace(line, flow, 0);
    return static_cast<std::size_t>(line - fences_.begin());
}

Fences BootCounterFile::fences_with(FlowId flow, Serial serial) const {
    const std::size_t line = add_line(flow);
    Fences next = fences_;
    next[line].second = serial;
    return next;
}

void BootCounterFile::store_fence(FlowId flow, Serial serial) const {
    await_prepared();
    Fences next = fences_with(flow, serial);
    net::overwrite(file_, text_of(stored_, next), path_);
    fences_ = std::move(next);
}

void BootCounterFile::let_go() { file_ = net::Descriptor(); }

void BootCounterFile::store(std::uint64_t value) {
    net::overwrite(file_, text_of(value, fences_), path_);
    stored_ = value;
}

}  // namespace punctual::host

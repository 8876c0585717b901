#include "punctual/host/valve_note_files.hpp"

#include <fmt/core.h>

#include <condition_variable>
#include <cstdlib>
#include <map>
#include <mutex>

#include "punctual/host/log_line.hpp"
#include "punctual/net/background.hpp"
#include "punctual/net/files.hpp"

namespace punctual::host {
namespace {

constexpr std::string_view note_heading = "punctual valve note 1: ";
constexpr std::uint64_t unreported_of_any_date = 1;
constexpr std::chrono::seconds last_write_patience{1};

std::string note_line(std::uint64_t value) { return fmt::format("{}{:020}\n", note_heading, value); }

}  // namespace

struct ValveNoteFiles::Writer {
    [[nodiscard]] std::filesystem::path path_of(FlowId flow) const {
        return std::filesystem::path(counter).replace_extension(fmt::format(".{}.note", number(flow)));
    }

    void write_waiting() {
        std::unique_lock lock(mutex);
        while (!waiting.empty()) {
            const auto note = waiting.extract(waiting.begin());
            lock.unlock();
            store(path_of(note.key()), note_line(note.mapped()));
            lock.lock();
        }
        is_writing = false;
        idle.notify_all();
    }

    void store(const std::filesystem::path& path, const std::string& line) {
        try {
            // In place, it works on a full disk too.
            if (exists(path) && file_size(path) == line.size()) {
                net::overwrite(net::open_file(path, O_WRONLY), line, path);
            } else {
                net::write_private_file(path, line);
            }
            has_failed = false;
        } catch (const std::system_error& error) {
            if (!std::exchange(has_failed, true))
                log_line(fmt::format("this valve can't note its fail-safe actions: {}", error.what()));
        }
    }

    std::filesystem::path counter;
    std::mutex mutex;
    std::condition_variable idle;
    std::map<FlowId, std::uint64_t> waiting;
    bool is_writing = false;
    bool has_failed = false;
};

ValveNoteFiles::ValveNoteFiles(const std::filesystem::path& counter) : writer_(std::make_shared<Writer>()) {
    writer_->counter = counter;
}

ValveNoteFiles::~ValveNoteFiles() {
    if (!writer_) return;
    std::unique_lock lock(writer_->mutex);
    writer_->idle.wait_for(lock, last_write_patience, [this] { return !writer_->is_writing; });
}

std::uint64_t ValveNoteFiles::read(FlowId flow) const {
    const std::filesystem::path path = writer_->path_of(flow);
    try {
        if (!exists(path)) return 0;
        const std::string text = net::read_file(path);
        const std::uint64_t value = std::strtoull(&text[std::min(note_heading.size(), text.size())], nullptr, 10);
        return text == note_line(value) ? value : unreported_of_any_date;
    } catch (const std::system_error&) {
        return unreported_of_any_date;
    }
}

void ValveNoteFiles::write(FlowId flow, std::uint64_t value) {
    const std::scoped_lock lock(writer_->mutex);
    writer_->waiting[flow] = value;
    if (!writer_->is_writing) writer_->is_writing = net::in_background([writer = writer_] { writer->write_waiting(); });
}

}  // namespace punctual::host

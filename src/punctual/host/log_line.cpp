#include "punctual/host/log_line.hpp"

#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "punctual/net/background.hpp"

namespace punctual::host {
namespace {

constexpr std::size_t most_waiting_bytes = 256 << 10;
constexpr std::chrono::seconds flush_patience{1};

/// Its thread runs only while lines wait.
class Log {
public:
    void add(const std::string& text) {
        const std::scoped_lock lock(mutex_);
        if (bytes_ > most_waiting_bytes) {
            ++dropped_;
            return;
        }
        push(text);
        if (!writing_) writing_ = net::in_background([this] { write_all(); });
    }

    void flush() {
        std::unique_lock lock(mutex_);
        idle_.wait_for(lock, flush_patience, [this] { return !writing_; });
    }

private:
    void push(const std::string& text) { bytes_ += lines_.emplace_back(text + '\n').size(); }

    void write_all() {
        std::unique_lock lock(mutex_);
        while (!lines_.empty()) {
            const std::string line = std::move(lines_.front());
            lines_.pop_front();
            lock.unlock();
            // Not by stdio, whose lock `exit` would wait for.
            [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
            lock.lock();
            bytes_ -= line.size();
            if (dropped_ > 0) push(fmt::format("{} lines of this log were dropped", std::exchange(dropped_, 0)));
        }
        writing_ = false;
        idle_.notify_all();
    }

    std::mutex mutex_;
    std::condition_variable idle_;
    std::deque<std::string> lines_;
    std::size_t bytes_ = 0;
    std::size_t dropped_ = 0;
    bool writing_ = false;
};

/// Never destroyed, since its thread may be stuck. A forked child, which lacks that thread, begins with a new one.
Log& the_log() {
    static Log* log = [] {
        pthread_atfork(nullptr, nullptr, [] { log = new Log; });
        std::atexit(flush_log);
        return new Log;
    }();
    return *log;
}

}  // namespace

void log_line(const std::string& text) { the_log().add(text); }

void flush_log() { the_log().flush(); }

}  // namespace punctual::host

#pragma once

#include <functional>
#include <future>
#include <thread>
#include <utility>

#include "punctual/core/time.hpp"

namespace punctual::client {

/// One write at a time to a client's folder. A failure is ignored, and a disk that hangs holds only the write's thread.
class BackgroundWrite {
public:
    /// As long as a client that exits waits for its disk.
    static constexpr Duration exit_patience = 500ms;

    BackgroundWrite() = default;
    BackgroundWrite(const BackgroundWrite&) = delete;
    BackgroundWrite& operator=(const BackgroundWrite&) = delete;
    ~BackgroundWrite() {
        if (thread_.joinable()) thread_.detach();
    }

    /// Once this gives true, the write's thread has ended too, and so can't run on into the program's exit handlers.
    bool is_done(Duration patience = 0s) {
        if (done_.valid() && done_.wait_for(patience) != std::future_status::ready) return false;
        if (thread_.joinable()) thread_.join();
        return true;
    }
    /// The write follows any that is under way.
    void start(std::function<void()> write) {
        std::packaged_task<void()> task([before = std::move(thread_), write = std::move(write)]() mutable {
            if (before.joinable()) before.join();
            write();
        });
        done_ = task.get_future();
        thread_ = std::thread(std::move(task));
    }

private:
    std::future<void> done_;
    std::thread thread_;
};

}  // namespace punctual::client

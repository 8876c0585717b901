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

    bool is_done(Duration patience = 0s) {
        return !done_.valid() || done_.wait_for(patience) == std::future_status::ready;
    }
    /// It follows any write that is under way.
    void start(std::function<void()> write) {
        std::packaged_task<void()> task([before = std::move(done_), write = std::move(write)]() mutable {
            if (before.valid()) std::exchange(before, {}).wait();
            write();
        });
        done_ = task.get_future();
        std::thread(std::move(task)).detach();
    }

private:
    std::future<void> done_;
};

}  // namespace punctual::client

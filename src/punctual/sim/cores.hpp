#pragma once

#include <boost/interprocess/mapped_region.hpp>
#include <boost/interprocess/sync/interprocess_semaphore.hpp>
#include <cstddef>

namespace punctual::sim {

/// How many cores the process may run on.
std::size_t usable_cores();

/// The cores that are free for work. The threads of this process and its branches all draw on the one count. It is
/// locked like a mutex, once for each core, and a thread that waits for one sleeps.
class Cores {
public:
    explicit Cores(std::size_t count);

    void lock() { free_->wait(); }
    bool try_lock() { return free_->try_wait(); }
    void unlock() { free_->post(); }

private:
    boost::interprocess::mapped_region memory_;
    boost::interprocess::interprocess_semaphore* free_;
};

}  // namespace punctual::sim

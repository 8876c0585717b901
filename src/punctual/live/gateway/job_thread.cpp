#include "punctual/live/gateway/job_thread.hpp"

#include <unistd.h>

#include <boost/scope_exit.hpp>

namespace punctual::live {
namespace {

/// On a core that it shares with the loop, a job then gets a quarter of the time that both want.
constexpr int niceness = 5;

}  // namespace

void JobThread::start(Job job) {
    waiting_.push_back(std::move(job));
    begin_next();
}

void JobThread::hold(bool held) {
    held_ = held;
    begin_next();
}

void JobThread::begin_next() {
    if (held_ || !idle() || waiting_.empty()) return;
    running_ = std::async(std::launch::async, [this, job = std::move(waiting_.front())] {
        BOOST_SCOPE_EXIT_ALL(this) {
            loop_.post([this] { finish(); });
        };
        // On Linux this changes only the calling thread.
        std::ignore = nice(niceness);
        job([](Duration /*least*/) {});
    });
    waiting_.pop_front();
}

void JobThread::finish() {
    running_.get();
    begin_next();
    on_done_();
}

}  // namespace punctual::live

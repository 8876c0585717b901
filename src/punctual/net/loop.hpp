#pragma once

#include <sys/types.h>

#include <functional>
#include <initializer_list>
#include <memory>

#include "punctual/net/machine_clock.hpp"

namespace asio {
class io_context;
}

namespace punctual::net {

/// One thread's event loop. It must outlive its timers and links. Only `post` and `stop` are for other threads.
class Loop {
public:
    Loop();
    ~Loop();

    /// Until `stop`. An exception from a handler leaves through here.
    void run();
    /// Runs until `done` holds, which it returns, or `patience` is over, or `stop`.
    bool run_until(const std::function<bool()>& done, Duration patience);
    /// As `run_until`, for work that must finish before an exit. A `stop`, and the first exception from a handler, take
    /// effect only afterwards. Called from a handler, it returns at once, and the enclosing `run` or `run_until` does
    /// the waiting.
    void see_through(const std::function<bool()>& done, Duration patience);
    /// Runs what is ready, without waiting.
    void poll();
    void stop();
    [[nodiscard]] bool stopped() const;
    void post(std::function<void()> work);
    /// Does a few milliseconds of `work` on one of the loop's worker threads, and then calls `then` on the loop. A
    /// signal that the work raises, as SIGPIPE, only makes its call fail.
    void offload(std::function<void()> work, std::function<void()> then);
    /// Calls `handler` each time that one of these signals arrives. A SIGHUP that is ignored, as by nohup, stays so.
    void on_signals(std::initializer_list<int> signals, std::function<void()> handler);
    /// Makes SIGINT, SIGTERM and SIGHUP stop the loop.
    void stop_on_signals();
    /// As fork(2). The child has the loop with its timers and links, and the parent must use it no more.
    /// No other thread of the caller's may be running. Offloaded work is finished first.
    pid_t fork();

    asio::io_context& context();

private:
    /// Finishes the work that handlers have asked for meanwhile, even if one throws.
    void then_duties(const std::function<void()>& running);

    struct Parts;
    std::unique_ptr<Parts> parts_;
};

/// Calls its handler once for each time that it is set, never early, and never after it is destroyed.
class Timer {
public:
    Timer(Loop& loop, std::function<void()> handler);
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer();

    /// Replaces the time set before. `MachineTime::max()` means never.
    void set(MachineTime when);
    void set_after(Duration delay) { set(machine_now() + delay); }
    void cancel() { set(MachineTime::max()); }

private:
    class State;
    std::shared_ptr<State> state_;
};

/// Calls its handler every `period`, first after one period.
class Ticker {
public:
    Ticker(Loop& loop, Duration period, std::function<void()> handler);

private:
    Timer timer_;
};

}  // namespace punctual::net

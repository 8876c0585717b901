#pragma once

#include <deque>

#include "punctual/gateway/worker.hpp"
#include "punctual/sim/process.hpp"

namespace punctual::sim {

/// The core on which a gateway runs its jobs. Each is computed at once, and ends when the time that it charges has
/// passed.
class Processor final : public Worker {
public:
    Processor(Agenda& agenda, Process& process);

    void attach(WorkerHost& host) { host_ = &host; }
    /// Forgets every job.
    void lose_power();
    /// A job gets no further during a pause.
    void on_paused(bool paused);

    void start(Job job) override;

private:
    void begin_first();
    void finish();

    Agenda& agenda_;
    Process& process_;
    WorkerHost* host_ = nullptr;
    std::deque<Duration> time_left_;  ///< Of each job. The first's is as of when the timer was set.
    Timer timer_;
};

}  // namespace punctual::sim

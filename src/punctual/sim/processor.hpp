#pragma once

#include <list>

#include "punctual/gateway/worker.hpp"
#include "punctual/sim/process.hpp"

namespace punctual::sim {

class Cores;

/// The core on which a gateway runs its jobs. Each ends when the time that it charges has passed.
///
/// If a real core is spare, the job is computed there, and virtual time goes on for as long as the job has said that it
/// will take. Otherwise it is computed at once. The run is the same either way.
class Processor final : public Worker {
public:
    /// `spare` may be null.
    Processor(Agenda& agenda, Process& process, Cores* spare);
    ~Processor() override;

    void attach(WorkerHost& host) { host_ = &host; }
    /// Forgets every job.
    void lose_power();
    /// A job gets no further during a pause.
    void on_paused(bool paused);
    /// Waits until no job has a thread any more. Virtual time stays where it is.
    void join_threads();

    void start(Job job) override;

private:
    class Computation;

    void follow_first();
    void on_timer();

    Agenda& agenda_;
    Process& process_;
    Cores* spare_;
    WorkerHost* host_ = nullptr;
    std::list<Computation> jobs_;
    TrueTime first_began_;  ///< Put off by each pause.
    TrueTime paused_at_;
    Timer timer_;
};

}  // namespace punctual::sim

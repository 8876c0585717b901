#pragma once

#include <deque>

#include "punctual/core/worker.hpp"
#include "punctual/sim/process.hpp"

namespace punctual::sim {

/// A process's second core in virtual time: each job takes as long as its count of steps says.
class ChargedWorker final : public Worker {
public:
    ChargedWorker(Agenda& agenda, Process& owner);

    void start(Job job, Done done) override;
    /// No work gets done while the process is frozen.
    void set_paused(bool paused);
    /// The process has stopped, and its jobs with it.
    void forget();

private:
    struct Charge {
        Duration left;
        Done done;
    };

    void carry_on();
    void finish_first();

    Agenda& agenda_;
    Process& owner_;
    std::deque<Charge> charges_;
    Timer timer_;  ///< Set while the first is being worked on.
};

}  // namespace punctual::sim

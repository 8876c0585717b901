#pragma once

#include <string>

#include "punctual/air/drifting_clock.hpp"
#include "punctual/sim/agenda.hpp"

namespace punctual::sim {

/// Computing takes no simulated time, so tests count the work of each call into a process's logic.
class TurnWatcher {
public:
    virtual ~TurnWatcher() = default;
    virtual void before_turn() = 0;
    virtual void after_turn() = 0;
};

/// What devices, gateways and controllers have in common: a clock, a wake-up, and power that may go.
/// Faults overlap, so a process runs again only when the last of those that stopped it has ended.
class Process {
public:
    Process(Agenda& agenda, const DriftingClock& clock, std::string name);
    virtual ~Process() = default;

    [[nodiscard]] const std::string& name() const { return name_; }
    [[nodiscard]] const DriftingClock& clock() const { return clock_; }
    [[nodiscard]] Instant now() const { return clock_.local(agenda_.now()); }
    [[nodiscard]] bool started() const { return started_; }
    [[nodiscard]] bool paused() const { return pauses_ > 0; }
    [[nodiscard]] bool running() const { return started_ && !paused(); }

    /// A new process is off, so this is also what first starts it.
    void power_on();
    void power_off();
    void pause();
    void resume();
    /// See `Simulation::go_on_with`.
    virtual void follow_scenario() {}

    /// Makes a call into the logic, which may change when it wants to wake.
    template <class Call>
    void call(const Call& into_logic) {
        if (watcher_ != nullptr) watcher_->before_turn();
        into_logic(now());
        follow_wakeup();
        if (watcher_ != nullptr) watcher_->after_turn();
    }
    void watch_turns(TurnWatcher& watcher) { watcher_ = &watcher; }

protected:
    virtual void start() = 0;
    virtual void stop() = 0;
    virtual void on_paused(bool paused) = 0;
    virtual void wake(Instant now) = 0;
    [[nodiscard]] virtual Instant next_wakeup() const = 0;

    [[nodiscard]] Agenda& agenda() const { return agenda_; }
    void label_wakeups(std::size_t label) { timer_.label(label); }

private:
    void start_if_able();
    void on_timer();
    void follow_wakeup() {
        const Instant wanted = running() ? next_wakeup() : never;
        if (wanted == wakeup_) return;
        wakeup_ = wanted;
        timer_.set(clock_.when(wanted));
    }

    Agenda& agenda_;
    DriftingClock clock_;
    TurnWatcher* watcher_ = nullptr;
    Instant wakeup_ = never;
    bool started_ = false;
    int outages_ = 1;
    int pauses_ = 0;
    int idle_wakeups_ = 0;
    Timer timer_;
    std::string name_;
};

}  // namespace punctual::sim

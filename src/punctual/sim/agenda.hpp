#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "punctual/air/true_time.hpp"

namespace punctual::sim {

class Agenda;

/// A call that is due at most once at a time. It must not be destroyed from within its own action.
class Timer {
public:
    Timer(Agenda& agenda, std::function<void()> action) : agenda_(agenda), action_(std::move(action)) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer();

    /// Replaces the time that was set before. A time that has passed means now, and `end_of_time` means never.
    void set(TrueTime at);
    [[nodiscard]] TrueTime due() const { return due_; }
    /// What `Agenda::upcoming` calls it.
    void label(std::size_t label) { label_ = label; }
    /// Makes it run before the other timers of the same time, whenever they were set. Call it before `set`.
    void go_first();

private:
    friend class Agenda;
    static constexpr std::size_t unlisted = std::numeric_limits<std::size_t>::max();

    Agenda& agenda_;
    TrueTime due_ = end_of_time;
    /// Where the agenda has it, which is never after `due_`. A host puts its wake-up off far more often than it
    /// wakes, so the agenda is not told of that until the earlier time comes.
    TrueTime listed_for_ = end_of_time;
    std::int64_t turn_ = 0;  ///< Of those listed for one time, the lowest runs first. One under 0 is kept.
    std::size_t place_ = unlisted;
    std::optional<std::size_t> label_;
    std::function<void()> action_;
};

/// Virtual time: runs timers in the order of their times, and those of one time in the order of their listing.
/// So a timer that keeps asking for now starves no other, and one that only looks on changes nothing.
class Agenda {
public:
    Agenda();

    [[nodiscard]] TrueTime now() const { return now_; }
    /// Nothing is due before this.
    [[nodiscard]] TrueTime next() const { return heap_.empty() ? end_of_time : heap_.front().at; }
    /// The label of the timer that runs at `next()`, if one does.
    [[nodiscard]] std::optional<std::size_t> upcoming() const {
        return heap_.empty() || heap_.front().timer->due_ != next() ? std::nullopt : heap_.front().timer->label_;
    }
    /// Moves to `next()`, and runs what is due then, if anything still is.
    void step();
    /// Moves to a time no later than `next()`.
    void move_to(TrueTime time) { now_ = time; }
    void run_until(TrueTime time);

    /// For what happens once, and seldom. Actions for one time run in the order of these calls.
    void at(TrueTime time, std::function<void()> action);

private:
    friend class Timer;
    struct Entry {
        TrueTime at;
        Timer* timer;

        bool operator<(const Entry& other) const {
            return at != other.at ? at < other.at : timer->turn_ < other.timer->turn_;
        }
    };

    void list(Timer& timer);
    void remove(Timer& timer);
    void settle(std::size_t place, Entry entry);
    void put(std::size_t place, Entry entry);
    void run_first_action();

    TrueTime now_{};
    std::int64_t turns_ = 0;
    std::vector<Entry> heap_;  ///< Four children to a node, which share a cache line.
    std::multimap<TrueTime, std::function<void()>> actions_;
    Timer actions_timer_;
};

inline void Timer::go_first() { turn_ = -++agenda_.turns_; }

inline void Timer::set(TrueTime at) {
    due_ = std::max(at, agenda_.now());
    if (due_ < listed_for_) agenda_.list(*this);
}

}  // namespace punctual::sim

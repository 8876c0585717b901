#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "punctual/core/flow.hpp"

namespace punctual::control {

/// Promised messages and their misses, leaving aside the misses that a mark followed within 2 s + D.
struct Tally {
    std::int64_t messages = 0;
    std::int64_t misses = 0;
};

/// Flows that are alike, which have to reach q together.
struct FlowClass {
    Tally all;
    /// An alarm may yet take any of its flows into a class of their own.
    bool may_split = false;
    bool of_valves = false;
    std::set<const Tally*> members;
    std::int64_t members_over = 0;  ///< Those that have themselves missed more than 1 - q.
};

class ClassTallies {
public:
    /// The reference stays valid.
    FlowClass& of(const FlowSpec& spec, bool alarmed) {
        FlowClass& found = classes_[{spec.deadline, spec.q, spec.period, spec.priority, alarmed}];
        found.may_split = !alarmed;
        found.of_valves = spec.direction == Direction::down;
        return found;
    }

private:
    std::map<std::tuple<Duration, double, Duration, std::uint8_t, bool>, FlowClass> classes_;
};

/// What bears on whether some misses show a worse path.
struct Circumstances {
    int misses_in_window = 0;
    Duration pace = Duration::max();
    bool just_hurried = false;  ///< Its alarm began moments ago, and routes are settling to the load.
};

/// Tells when an admitted flow misses more often than 1 - q, long before a slow flow's window would.
class MissRate {
public:
    MissRate() = default;
    ~MissRate();
    MissRate(const MissRate&) = delete;
    MissRate& operator=(const MissRate&) = delete;

    /// Moves this flow's counts to another class. Call it first.
    void join(FlowClass& alike);
    /// Takes the flow's counts out of its class, and starts again for a new <D, q>.
    void reset(double q);
    /// Takes on the record that an earlier controller kept, unless its own has as many misses.
    void restore(Tally saved);
    [[nodiscard]] Tally tally() const { return own_; }

    void on_time();
    /// This many promised messages in a row missed, none of them sent before `sent`.
    void missed(Instant sent, std::int64_t misses, const Circumstances& flow = {});
    /// The flow was marked, which leaves aside the misses sent since `since`.
    void marked(Instant since);
    [[nodiscard]] bool too_high() const { return too_high_; }

    /// Whether so many more misses would bring its record near the limit of `overpromised`.
    [[nodiscard]] bool overpromised_by(std::int64_t misses) const;
    /// Too little to mark it for, unless something else agrees.
    [[nodiscard]] bool suspect() const;

private:
    struct Run {
        Instant sent;
        std::int64_t count = 0;
    };

    void leave();
    void forget_runs();
    void count(std::int64_t messages, std::int64_t misses);
    [[nodiscard]] bool class_at_risk() const;
    [[nodiscard]] bool worst_part_at_risk() const;

    double allowed_ = 0;
    double miss_weight_ = 0;
    double on_time_weight_ = 0;
    double change_score_ = 0;
    Instant changing_since_;  ///< The first miss of that score.
    double patience_ = 0;     ///< What the misses before that one add to its threshold.
    std::int64_t run_ = 0;
    bool too_high_ = false;
    Tally own_;
    FlowClass* alike_ = nullptr;
    std::vector<Run> recent_;
};

}  // namespace punctual::control

#pragma once

#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/mesh/ends/valve_note.hpp"
#include "punctual/mesh/frame/fail_safe_report.hpp"

namespace punctual::mesh {

/// A valve's fail-safe actions that are not yet known to be on two disks. It says when to report them, which is again
/// and again until a gateway answers. The actions are in memory. Of those that it has forgotten, in a loss of power or
/// for lack of room, it reports the span of time.
class FailSafeLog {
public:
    /// When it is full, the oldest action is forgotten.
    static constexpr std::size_t capacity = 64;

    /// `start` tells this start of the device from its others.
    FailSafeLog(Instant now, FlowId flow, BootCounter& flash, const BootReport& start);

    void on_command(Instant now);
    /// `value` is empty if the valve has none.
    void add(Instant now, Serial next_serial, const Payload& value);
    void on_answer(Instant now, const FailSafeAnswer& answer);
    /// Makes a write to the flash that has had to wait.
    void on_wakeup(Instant now) { note_.on_wakeup(now); }
    [[nodiscard]] Instant next_wakeup() const { return std::min(due(), note_.next_wakeup()); }

    /// Of the next report. With no actions, that is a call for the date.
    [[nodiscard]] Instant due() const;
    [[nodiscard]] bool is_empty() const { return entries_.empty(); }
    /// There is no way to a gateway just now.
    void put_off(Instant until) { earliest_ = until; }
    /// Whether the last reports have had no answer for so long that the next is as late as any.
    [[nodiscard]] bool is_unanswered() const;
    /// Leaves out the report that is due, and its repeats.
    void give_up(Instant now);
    /// The oldest actions, to be sent now. Where air is short, the next report keeps a longer distance.
    FailSafeReport report(Instant now, Serial next_serial, bool is_crowded);

private:
    struct Entry {
        Instant at;
        Serial next_serial = 0;
        Payload value;
        /// Set if it stands for forgotten actions, from then until `at`. Only the first entry can.
        std::optional<RoughDate> lost_since;
    };

    void repeat_soon();
    [[nodiscard]] RoughDate oldest_date() const;

    ValveNote note_;
    std::vector<Entry> entries_;
    std::uint64_t first_id_;             ///< Of the first entry.
    bool awaits_command_ = false;        ///< The valve has obeyed none since the last action.
    Instant earliest_ = Instant::min();  ///< Of the next report, whatever happens.
    Instant repeat_at_ = Instant::min();
    Duration repeat_gap_{};
    Instant call_at_;
};

}  // namespace punctual::mesh

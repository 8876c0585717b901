#pragma once

#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/mesh/ends/valve_note.hpp"
#include "punctual/mesh/frame/fail_safe_report.hpp"

namespace punctual::mesh {

/// A valve's fail-safe actions that are not yet known to be on two disks. It says when to report them, which is again
/// and again until a gateway answers. The actions are in memory, and an orderly stop leaves them to the next start. Of
/// those that it has forgotten, in a loss of power or for lack of room, it reports the span of time. A restart ends the
/// last command as an action does, so that is reported too, until a command or an action has made it old news.
class FailSafeLog {
public:
    /// When it is full, the oldest action is forgotten.
    static constexpr std::size_t capacity = 64;
    /// The note of an action is begun this long before it, since the power may go as the valve moves.
    static constexpr Duration note_lead = 50ms;

    struct Entry {
        FailSafeId id{};
        Instant at;
        Serial next_serial = 0;
        Payload value;
        Duration since_start{};  ///< As in `FailSafeEvidence`.
        /// Set if it stands for forgotten actions, from then until `at`. Only the first entry can.
        std::optional<ValveNote::Unreported> lost;

        static auto fields(auto& self) {
            return std::tie(self.id, self.at, self.next_serial, self.value, self.value.label.meaning, self.since_start,
                            self.lost);
        }
    };

    /// `start` tells this start of the device from its others.
    FailSafeLog(Instant now, FlowId flow, BootCounter& flash, const BootReport& start);

    /// What a start that found only the flash would not know. Nothing if the flash says all.
    [[nodiscard]] std::optional<std::vector<Entry>> bequest() const;
    /// Takes the last start's `bequest` in the place of what the flash says. Call it before all else.
    void inherit(Instant now, std::vector<Entry> entries);

    void on_command(Instant now);
    /// Whether an action is due within `note_lead`, or is being taken.
    void set_imminent(Instant now, bool is_imminent);
    /// `value` is empty if the valve has none.
    void add(Instant now, Serial next_serial, const Payload& value);
    void on_answer(Instant now, const FailSafeAnswer& answer);
    /// Makes a write to the flash that has had to wait.
    void on_wakeup(Instant now) { note_.on_wakeup(now); }
    [[nodiscard]] Instant next_wakeup() const { return std::min(due(), note_.next_wakeup()); }

    /// Of the next report. With no actions, that is a call for the date.
    [[nodiscard]] Instant due() const;
    [[nodiscard]] bool is_empty() const { return entries_.empty(); }
    [[nodiscard]] bool is_imminent() const { return imminent_since_.has_value(); }
    /// There is no way to a gateway just now.
    void put_off(Instant until) { earliest_ = until; }
    /// Leaves out the call for the date that is due.
    void skip_call(Instant now);
    /// The oldest actions, to be sent now. Where air is short, the next report keeps a longer distance.
    FailSafeReport report(Instant now, bool is_crowded);

private:
    void repeat_soon();
    void repeat_later(Instant now);
    [[nodiscard]] Duration since_start(Instant now) const;
    [[nodiscard]] RoughDate oldest_date() const;
    void update_note(Instant now);

    ValveNote note_;
    std::vector<Entry> entries_;
    std::uint64_t next_id_;
    std::optional<Instant> started_at_;  ///< Until the valve obeys its first command.
    std::optional<FailSafeId> untold_start_;
    std::optional<Instant> imminent_since_;
    bool awaits_command_ = false;        ///< The valve has obeyed none since the last action.
    Instant earliest_ = Instant::min();  ///< Of the next report, whatever happens.
    Instant repeat_at_ = Instant::min();
    Duration repeat_gap_{};
    bool tries_short_ = false;
    Instant call_at_;
};

}  // namespace punctual::mesh

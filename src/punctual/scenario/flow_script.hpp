#pragma once

#include <optional>

#include "punctual/core/random.hpp"
#include "punctual/scenario/payloads.hpp"
#include "punctual/scenario/setting.hpp"
#include "punctual/scenario/timetable.hpp"

namespace punctual {

/// Tells one end of a flow when to open it, to close it and, at the sending end, to send. All on that end's clock.
class FlowScript {
public:
    enum class End : std::uint8_t { device, controller };

    /// What to do now, in this order.
    struct Cue {
        bool open = false;
        bool close = false;
        std::optional<Payload> message;  ///< Its row has been written already, so that a kill can't lose it.
    };

    FlowScript(Instant now, const ApplicationSetting& setting, std::size_t flow_index, End end);

    [[nodiscard]] const FlowSpec& flow() const { return flow_; }
    [[nodiscard]] Instant next_wakeup() const { return std::min(next_change_, next_message_); }
    Cue on_wakeup(Instant now);
    /// The setting's scenario has got other alarms or another end, all after `now`.
    void follow_scenario(Instant now);

private:
    [[nodiscard]] Timetable make_timetable() const;
    void follow_lives(Instant now, Cue& cue);
    /// Moves on to the first beat that is not before `earliest`, in a stretch that has not ended at `now`.
    void seek(Instant earliest, Instant now);
    [[nodiscard]] Instant local(TrueTime time) const;

    ApplicationSetting setting_;
    std::size_t flow_index_;
    FlowSpec flow_;
    bool sends_;
    Timetable timetable_;
    Payloads payloads_;
    bool open_ = false;
    Instant next_change_;
    std::size_t stretch_ = 0;
    Instant beat_ = never;          ///< When the next message should be sent.
    Instant next_message_ = never;  ///< When it will be: later than that after a late wake-up.
};

}  // namespace punctual

#pragma once

#include <vector>

#include "punctual/air/span.hpp"
#include "punctual/plant/scenario.hpp"

namespace punctual {

/// Makes one span of those that touch or overlap, and puts them in order.
Spans joined(Spans spans);

/// Applications stop sending this long before the end, so that every message's fate is known.
inline constexpr Duration closing_silence = 3s;
inline TrueTime end_of_sending(const Scenario& scenario) { return TrueTime{scenario.duration - closing_silence}; }

/// A device or gateway behind this much extra loss is cut off.
inline constexpr double cut_off_db = 100;

struct Pace {
    Span span;
    Duration period{};
};

/// The events that name one flow or its device, in the scenario's order.
struct FlowEvents {
    Spans opens;
    std::vector<Pace> alarms;
    Spans stops;        ///< Its device is off or paused.
    Spans cut_offs;     ///< Its device is behind 100 dB or more.
    Spans deaf_spells;  ///< Its device loses every frame that it would receive.

    /// A flow that no event opens is open throughout.
    [[nodiscard]] Spans lives() const { return opens.empty() ? Spans{{TrueTime{}, end_of_time}} : opens; }
};

FlowEvents events_of(const Directory& directory, const Scenario& scenario, std::size_t flow_index);

}  // namespace punctual

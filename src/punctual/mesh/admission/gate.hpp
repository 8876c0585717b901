#pragma once

#include "punctual/mesh/admission/home.hpp"
#include "punctual/mesh/admission/listening_reserve.hpp"
#include "punctual/mesh/admission/shedding.hpp"
#include "punctual/mesh/admission/strain.hpp"
#include "punctual/mesh/routers/router.hpp"

namespace punctual::mesh {

/// Decides which of a node's own flows may have the air, from how its path copes, and tells its children the same.
class Gate {
public:
    void on_message(Instant now, const Message& message);
    void on_late(std::size_t readings) { strain_.on_late(readings); }
    void on_wasted(Instant now, Duration time) { wasted_ms_.add(now, to_ms(time)); }
    ListeningReserve& reserve() { return reserve_; }

    /// Takes in the state of the path, and adds its own word to the node's.
    void advertise(const Outlook& outlook, RouterState& state);
    bool is_shed(Instant now, const FlowSpec& flow, Offered offered, Duration bound);

    /// Whether there is air for spare messages.
    [[nodiscard]] bool has_room() const { return congestion_.has_room(); }
    /// Whether air matters more than time.
    [[nodiscard]] bool is_crowded() const;
    [[nodiscard]] bool in_alarm(Instant now) const { return congestion_.in_alarm(now); }
    /// Whether other traffic is what makes the path slow.
    [[nodiscard]] bool is_busy() const;

private:
    Home home_;
    Congestion congestion_;
    Shedding shedding_;
    Strain strain_;
    ListeningReserve reserve_;
    FadingRate wasted_ms_{250ms};
    double usual_waste_ = 0;  ///< Over seconds.
    Instant own_alarm_until_ = Instant::min();
};

}  // namespace punctual::mesh

#pragma once

#include "punctual/mesh/old/admission/intake.hpp"
#include "punctual/mesh/old/admission/level.hpp"
#include "punctual/mesh/old/admission/listening_reserve.hpp"
#include "punctual/mesh/old/admission/recent_low.hpp"
#include "punctual/mesh/old/admission/shedding.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {

/// Decides which of the flows that start at a node may have the air. A path's level is the highest of its nodes', and
/// each node tells its children that of its own.
class Gate {
public:
    void on_message(Instant now, const Message& message);
    void on_late(Late messages) { late_.add(messages); }
    void on_wasted(Instant now, Duration time) { wasted_ms_.add(now, to_ms(time)); }
    /// A frame that goes up has been tried.
    void on_sent(Instant now, Duration time) {
        tried_ms_.add(now, to_ms(time));
        reserve_.on_sent(now, time);
    }
    ListeningReserve& reserve() { return reserve_; }
    [[nodiscard]] const ListeningReserve& reserve() const { return reserve_; }

    /// Takes in the parent's word, of which a gateway has none, and adds the path's to `state`.
    void advertise(Instant now, const Neighbour* parent, RouterState& state);
    /// What the node's appointments can take, for the next `advertise`. While it `grows`, no more flows are stopped.
    void set_outlet(Intake::Outlet outlet, bool grows) {
        outlet_ = outlet;
        grows_ = grows;
    }
    /// Whether its flow is being shed, and its source may not have heard yet.
    [[nodiscard]] bool yields(const Message& message) const;
    bool is_shed(Instant now, const FlowSpec& flow, Offered offered);

    /// Whether this node itself has room for a spare message of the flow.
    [[nodiscard]] bool has_room(FlowId flow) const;
    /// Whether air matters more than time.
    [[nodiscard]] bool is_crowded() const { return crowded_; }
    /// Whether other traffic is what makes the path slow.
    [[nodiscard]] bool is_busy() const { return path_level() > 0; }
    [[nodiscard]] const Intake& intake() const { return intake_; }
    /// Whether there is recent news of a gateway's death.
    void on_news(Instant now, bool gateway_died);
    /// For a router whose frames all contend.
    void heed_jams() { heeds_jams_ = true; }
    /// A gateway's, whose failed tries add up.
    void set_radios(std::size_t radios) { radios_ = radios; }

private:
    [[nodiscard]] double reserve_strain(Instant now) const;
    [[nodiscard]] double jam_strain(Instant now) const;
    [[nodiscard]] bool is_loaded(Instant now, const Neighbour* parent) const;
    void note_lateness(Instant now);
    [[nodiscard]] double ceiling(Instant now, const Neighbour* parent) const;
    [[nodiscard]] double path_level() const;

    Intake::Outlet outlet_;
    Intake intake_;
    Level level_;
    Level spare_level_;  ///< Of spare readings among themselves, as if they had the lowest priority.
    /// With appointments, `level_` rises only once a controller would have marked the late flows. This one rises
    /// sooner, and sheds only the lowest priority.
    Level lowest_level_;
    Instant lowest_until_ = Instant::min();
    Shedding shedding_;
    ListeningReserve reserve_;
    double ahead_ = 0;
    double told_intake_ = 0;
    RecentLow heeded_{2s};  ///< The level that every source behind this node has had time to hear of.
    bool grows_ = false;
    Late late_;
    FlowId last_flow_{};
    FadingRate rivals_{250ms};  ///< Promised messages that follow one of another flow.
    FadingRate wasted_ms_{1s};
    FadingRate tried_ms_{1s};
    Instant alarm_until_ = Instant::min();
    Instant advertised_at_;
    Instant late_at_ = Instant::min();
    std::uint8_t late_priority_ = lowest_priority;  ///< The highest of the last messages that were late.
    Instant late_priority_at_ = Instant::min();
    std::size_t radios_ = 1;
    bool heeds_jams_ = false;
    bool gateway_died_ = false;
    Instant failing_over_until_ = Instant::min();
    bool crowded_ = false;
    bool appointed_ = false;
    FadingRate spare_{1s};
};

}  // namespace punctual::mesh::old

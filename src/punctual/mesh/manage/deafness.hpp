#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Finds that this gateway hears no device, although its wire and its program work: its antenna has failed, or it is
/// jammed. Silence alone shows little, since the devices may be off (journal/mesh-trusting-gateways.md).
class Deafness {
public:
    struct Situation {
        bool has_heirs = false;  ///< Enough other gateways are ready to plan without this one.
        bool a_peer_hears_devices = false;
        bool flaps = false;  ///< As `FlapDamping::holds_off`. A suspicion is then enough.
    };

    Deafness(Instant now, const PlantView& view, const Joining& joining)
        : view_(view), joining_(joining), heard_at_(now) {}

    /// A device's frame or acknowledgement has come.
    void on_heard(Instant now);
    /// A device is on, and its report has reached another gateway.
    void on_report_through_a_peer(Instant now, Address device, const DeviceReport& report);
    /// Call it several times a second.
    void review(Instant now, Situation situation);
    /// True once for each silence that shows a fault: one in which a link has failed or, if the gateway `flaps`, any
    /// that is too long for chance. Without a cell it still hears beacons, and so can tell that its trouble keeps
    /// coming back.
    bool take_dropout(Instant now, bool flaps);

    [[nodiscard]] bool hears_devices(Instant now) const;
    /// Whether a link of its plan has failed, and nothing has been heard since. Until something is, no way down from
    /// here is to be offered. A new plan would otherwise try the gateway's other links with promised commands.
    [[nodiscard]] bool is_suspected(Instant now) const;
    /// Whether the others are to take its cell, as if it were dead.
    [[nodiscard]] bool is_deaf(Instant now) const { return now >= deaf_at_; }

private:
    [[nodiscard]] bool standby_plan_would_help() const;

    const PlantView& view_;
    const Joining& joining_;
    Instant heard_at_;
    Instant deaf_at_ = never;
    FadingRate hearings_{8s};  ///< Of the steps of time in which something was heard.
    Instant dropout_at_ = never;
    bool has_told_dropout_ = false;
};

}  // namespace punctual::mesh

#include "punctual/mesh/join/beacon_watch.hpp"

namespace punctual::mesh {
namespace {

/// Of the beacons of a neighbour that is not the parent, one in this many is heard. At 40 ppm its clock is then known
/// within 1.4 ms.
constexpr int others_share = 4;
/// In beacon periods. A device that has heard nothing from upstream for this long listens to them all.
constexpr int hunger = 2;
/// A window is ordered this long before its turn, since a host may be late.
constexpr Duration order_lead = 3ms;

}  // namespace

std::optional<BeaconWatch::Watched> BeaconWatch::next_of(Instant now, Address neighbour, Instant until,
                                                         const WantedClock* wanted) const {
    const Timing& timing = state_.timing;
    const JoinState::Synced& synced = *state_.synced;
    const bool is_parent = neighbour == state_.parent();
    const Link* link = state_.planned_link(neighbour);
    const bool leads_up = link != nullptr && link->use != Link::Use::down;
    NetworkTime from = state_.network(now + timing.turn);
    for (;;) {
        const Timetable::BeaconSlot slot = synced.timetable.next_beacon(neighbour, from);
        const Instant at = state_.local(slot.at);
        if (at > until) return std::nullopt;
        from = slot.at + timing.tick;
        const bool is_overdue =
            !state_.is_gateway && at > synced.upstream_heard_at + hunger * Timetable::beacon_period(timing);
        const bool is_hungry = is_overdue || state_.runner.cut_off_since() != never;
        if (!is_parent && wanted == nullptr && slot.number % (is_hungry ? 1 : others_share) != 0) continue;

        const Duration margin = std::min(timing.guard + synced.clock.doubt(at), Duration(2ms));
        const Instant turn = at - margin - timing.turn;
        const Duration length = 2 * (timing.turn + margin) + timing.frame_time(most_beacon_bytes);
        for (std::size_t radio = 0; radio < state_.radios.count(); ++radio) {
            const bool insists = radio + 1 == state_.radios.count() && slot.is_firm() &&
                                 (is_parent || (is_overdue && leads_up) || (wanted != nullptr && wanted->is_unknown));
            if (insists || state_.next_gap(radio, turn, length) == turn)
                return Watched{neighbour, radio, {slot.channel, at - margin, 2 * margin}};
        }
    }
}

Instant BeaconWatch::run(Instant now) {
    if (!state_.synced) return never;
    if (now < rests_until_) return rests_until_;
    if (state_.is_surveying(now)) return state_.local(state_.synced->timetable.survey_end());
    if (next_ && now < next_->window.from - state_.timing.turn) state_.open_window(now, next_->radio, next_->window);

    // A new parent or plan is noticed by then.
    const Instant horizon = now + Timetable::beacon_period(state_.timing);
    const Instant after = std::max(now, next_ ? next_->window.from + next_->window.length : now);
    next_.reset();
    const auto consider = [&](Address neighbour, const WantedClock* wanted = nullptr) {
        if (const auto next = next_of(after, neighbour, next_ ? next_->window.from : horizon, wanted)) next_ = next;
    };
    if (const NodePlan* plan = state_.runner.active()) {
        for (const Link& link : plan->links) consider(link.neighbour);
        for (const LinkLoss& loss : state_.lost.losses()) {
            // Each of its beacons may show that the link has mended.
            const WantedClock wanted{loss.neighbour, true};
            consider(loss.neighbour, &wanted);
        }
        for (const WantedClock& wanted : state_.runner.wanted_clocks(now)) consider(wanted.neighbour, &wanted);
    } else if (const std::optional<Address> parent = state_.parent()) {
        consider(*parent);
    }
    return rests_until_ = next_ ? next_->window.from - state_.timing.turn - order_lead : horizon;
}

}  // namespace punctual::mesh

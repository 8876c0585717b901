#include "punctual/mesh/join/beacon_watch.hpp"

namespace punctual::mesh {
namespace {

/// Of the beacons of a neighbour that is not the parent, one in this many is heard. At 40 ppm its clock is then known
/// within 1.4 ms.
constexpr int others_share = 4;
/// In beacon periods. A device that has heard nothing from upstream for this long listens to them all.
constexpr int hunger = 2;

}  // namespace

void BeaconWatch::on_beacon(Instant now, Address sender) {
    if (ordered_ && ordered_->neighbour == sender && now >= ordered_->window.from) rests_until_ = now;
}

std::optional<BeaconWatch::Watched> BeaconWatch::next_of(Instant now, Address neighbour, Instant until) const {
    const Timing& timing = state_.timing;
    const JoinState::Synced& synced = *state_.synced;
    const bool is_parent = neighbour == state_.parent();
    // A window must be ordered before its turn, by a host that may be late.
    NetworkTime from = state_.network(now + timing.turn + 3ms);
    for (;;) {
        const Timetable::BeaconSlot slot = synced.timetable.next_beacon(neighbour, from);
        const Instant at = state_.local(slot.at);
        if (at > until) return std::nullopt;
        from = slot.at + timing.tick;
        const bool is_hungry =
            !state_.is_gateway && at > synced.upstream_heard_at + hunger * Timetable::beacon_period(timing);
        if (!is_parent && slot.number % (is_hungry ? 1 : others_share) != 0) continue;

        const Duration margin = std::min(timing.guard + synced.clock.doubt(at), Duration(2ms));
        const Instant turn = at - margin - timing.turn;
        const Duration length = 2 * (timing.turn + margin) + timing.frame_time(most_beacon_bytes);
        for (std::size_t radio = 0; radio < state_.radios.count(); ++radio) {
            if ((is_parent && slot.is_firm()) || state_.next_gap(radio, turn, length) == turn)
                return Watched{neighbour, radio, {slot.channel, at - margin, 2 * margin}};
        }
    }
}

Instant BeaconWatch::run(Instant now) {
    if (!state_.synced) return never;
    if (now < rests_until_) return rests_until_;
    if (state_.is_surveying(now)) return state_.local(state_.synced->timetable.survey_end());

    // A window can't be taken back, so this is how long a new parent or plan may wait.
    rests_until_ = now + Timetable::beacon_period(state_.timing);
    ordered_.reset();
    const auto consider = [&](Address neighbour) {
        if (const auto next = next_of(now, neighbour, ordered_ ? ordered_->window.from : rests_until_)) ordered_ = next;
    };
    if (const NodePlan* plan = state_.runner.active()) {
        for (const Link& link : plan->links) consider(link.neighbour);
    } else if (const std::optional<Address> parent = state_.parent()) {
        consider(*parent);
    }
    if (!ordered_) return rests_until_;
    const ReceiveWindow& window = ordered_->window;
    state_.radios[ordered_->radio].open_window(window);
    return rests_until_ = window.from + window.length + 2 * state_.timing.frame_time(most_beacon_bytes);
}

}  // namespace punctual::mesh

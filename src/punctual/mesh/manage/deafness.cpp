#include "punctual/mesh/manage/deafness.hpp"

#include <algorithm>

#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

/// A cell of idle repeaters is silent for up to a beacon period.
constexpr Duration longest_idle_silence = 5s;
/// When an outage of all the air ends, a peer may hear this gateway's devices a moment before it does.
constexpr Duration time_to_hear = 1s;
/// Over a weak way out, no report may leave the cell for minutes. So after this long, silence alone counts, in a plant
/// so small that a needless change of plan costs little.
constexpr Duration longest_unproven_deafness = 15s;
constexpr std::size_t most_devices_on_suspicion = 200;
/// The frames of one burst count as one hearing.
constexpr Duration hearing_step = 100ms;
/// In mean gaps between hearings. Chance makes one gap in 150 as long, and fewer among beacons, which come in turn.
constexpr double gaps_for_a_dropout = 5;

/// Whether a plan's link has failed `since` then. A node also lists links that it lost long ago, and that no plan has
/// tried since. Those say nothing of a silence, which is common at an idle gateway that hears only some channels.
bool has_failed(const PlantView& view, const LinkHealth::Ends& ends, const LinkLosses& losses, Instant since) {
    const auto loss = std::ranges::find(losses, ends.lost, &LinkLoss::neighbour);
    const auto link = view.health.links().find(ends);
    return loss != losses.end() &&
           (loss->is_used || (link != view.health.links().end() && link->second.told_at > since));
}

}  // namespace

void Deafness::on_heard(Instant now) {
    deaf_at_ = never;
    has_told_dropout_ = false;
    const Instant before = std::exchange(heard_at_, now);
    if (before.time_since_epoch() / hearing_step == now.time_since_epoch() / hearing_step) return;
    hearings_.add(now, 1);
    dropout_at_ = now + std::max(timing::missed_heartbeat, scaled(1ms, gaps_for_a_dropout / hearings_.at(now)));
}

bool Deafness::take_dropout(Instant now, bool flaps) {
    return (is_suspected(now) || (flaps && now >= dropout_at_)) && !std::exchange(has_told_dropout_, true);
}

void Deafness::on_report_through_a_peer(Instant now, Address device, const DeviceReport& report) {
    if (now < heard_at_ + timing::missed_heartbeat) return;
    const bool has_lost_the_link = has_failed(view_, {device, view_.self}, joining_.losses(), heard_at_) ||
                                   has_failed(view_, {view_.self, device}, report.losses, heard_at_);
    const std::vector<Address> way = view_.way_in_force(now, device);
    if (has_lost_the_link || (!hears_devices(now) && !way.empty() && way.back() == view_.self))
        deaf_at_ = std::min(deaf_at_, now + time_to_hear);
}

void Deafness::review(Instant now, Situation situation) {
    if (situation.flaps && is_suspected(now)) deaf_at_ = std::min(deaf_at_, now);
    if (now >= heard_at_ + longest_unproven_deafness && view_.lists.devices.size() <= most_devices_on_suspicion &&
        situation.a_peer_hears_devices && standby_plan_would_help())
        deaf_at_ = std::min(deaf_at_, now + time_to_hear);
    if (!situation.has_heirs) deaf_at_ = never;
}

bool Deafness::hears_devices(Instant now) const { return now < heard_at_ + longest_idle_silence; }

bool Deafness::is_suspected(Instant now) const {
    return now >= heard_at_ + timing::missed_heartbeat && joining_.losses_changed_at() > heard_at_;
}

bool Deafness::standby_plan_would_help() const {
    const auto is_child = [&](Address device) {
        const Part* part = view_.deployment.find(device);
        return part != nullptr && part->parent == view_.self;
    };
    const auto takes_a_child = [&](const Region& region) {
        return std::ranges::any_of(region.members.devices, is_child);
    };
    return std::ranges::any_of(view_.deployment.layout().changes, [&](const Change& change) {
        return change.absent == view_.self && std::ranges::any_of(change.regions, takes_a_child);
    });
}

}  // namespace punctual::mesh
